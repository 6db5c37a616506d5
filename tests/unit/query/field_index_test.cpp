#include "query/field_index.h"

#include <gmock/gmock.h>

#include <map>
#include <numeric>

#include "common/hash.h"
#include "part/part_writer.h"
#include "query/row_columns.h"
#include "query/row_filter.h"
#include "simulation/world/random.h"

namespace waybill {
namespace {

using testing::HasSubstr;

constexpr auto kScalars = std::to_array<std::string_view>(
    {"1", "1.5", "1250", R"("1")", R"("1.50")", R"("1,5")", R"("1,250")", R"("007")", "7", R"("a")",
     R"("A")", "true", R"("")"});
constexpr auto kKeys = std::to_array<std::string_view>({"A", "B", "Status", "a", "a.b", "b"});

std::string GenerateValue(Random& random, int depth);

std::string GenerateMembers(Random& random, int depth) {
  std::vector<std::string> members;
  for (const std::string_view key : kKeys) {
    if (random.DrawBool(0.35)) {
      members.push_back(fmt::format(R"("{}":{})", key, GenerateValue(random, depth)));
    }
  }
  return fmt::to_string(fmt::join(members, ","));
}

std::string GenerateValue(Random& random, int depth) {
  if (depth == 0 || random.DrawBool(0.3)) return std::string(random.DrawElement(kScalars));
  if (random.DrawBool(0.5)) return "{" + GenerateMembers(random, depth - 1) + "}";
  std::vector<std::string> elements(random.DrawIndex(3));
  for (std::string& element : elements) element = GenerateValue(random, depth - 1);
  return fmt::format("[{}]", fmt::join(elements, ","));
}

// The postings of one part, as a merge of runs leaves them.
class IndexModel {
 public:
  IndexModel(const std::string& field, std::vector<RowView> rows, int64_t first_time_us = 0) {
    std::ranges::sort(rows, std::less());
    const auto part =
        Part::OpenFromMemory(EncodePart({1, {1, 1}, {}, PartFormat::MakeForTesting(2)}, rows))
            .value();
    const auto kind = CreateFieldIndexKind(field);
    std::optional<PartId> failed_part;
    const auto sources = kind->CreateSources({{part, 1}}, failed_part);
    uint64_t cost = 0;
    for (std::vector<Posting> postings(1); !postings.empty();) {
      EXPECT_EQ(sources.at(0)->ReadPostings(postings, cost), OkStatus());
      for (const Posting& posting : postings) {
        EXPECT_TRUE(values_.empty() || posting.key >= values_.rbegin()->first);
        values_[posting.key].push_back(posting.value);
      }
    }
    const IndexedPart indexed{.first_time_us = first_time_us};
    const ValueFilter filter = kind->CreateFilter({&indexed, 1});
    for (auto& [key, values] : values_) filter(values);
  }

  std::optional<std::vector<uint64_t>> FindShipments(std::span<const uint64_t> value_hashes) {
    std::vector<KeyMatch> matches;
    for (const uint64_t hash : value_hashes) matches.emplace_back(values_[MakeIndexKey(hash)]);
    return ListMatchingShipments(matches, {}, SIZE_MAX);
  }
  std::optional<std::vector<uint64_t>> FindShipments(std::string_view cell) {
    return FindShipments(std::array{ComputeChecksum(cell)});
  }

 private:
  std::map<uint64_t, std::vector<IndexValue>> values_;
};

void AppendEvent(size_t index, std::string_view members, std::string& rows, int64_t time_us = 0) {
  AppendRow({.shipment_id = std::to_string(index),
             .time_us = time_us,
             .presence_mask = uint16_t(members.empty() ? 0 : kExtraFieldsBit),
             .extra_fields = members},
            rows);
}

proto::Filter MakeFilter(const std::string& field, const std::string& element_field,
                         std::string_view cell) {
  proto::Filter filter;
  filter.set_matching(proto::FIELD_MATCHING_VALUE_ORDER);
  proto::Condition* condition = filter.add_conditions();
  condition->set_field(field);
  if (!element_field.empty()) {
    condition = condition->mutable_element()->add_conditions();
    condition->set_field(element_field);
  }
  condition->add_cells(std::string(cell));
  return filter;
}

TEST(FieldIndexTest, HasEveryRowThatAConditionAcceptsOrFailsOn) {
  Random random(1);
  std::string bytes;
  for (size_t index = 0; index < 1500; ++index)
    AppendEvent(index, GenerateMembers(random, 3), bytes);
  const std::vector<RowView> rows = ParseRows(bytes).value();
  const std::pair<std::string, std::string> names[] = {
      {"a", ""},  {"a.b", ""},  {"A.b", ""},  {"a[0].b", ""}, {"b[].a", ""},
      {"a", "b"}, {"a.b", "a"}, {"a", "b.a"}, {"status", ""}};
  for (const auto& [field, element_field] : names) {
    IndexModel index(element_field.empty() ? field : fmt::format("{}.{}", field, element_field),
                     rows);
    size_t match_count = 0;
    for (const std::string_view cell : kScalars) {
      const proto::Filter message = MakeFilter(field, element_field, cell);
      const std::vector<uint64_t> hashes =
          index.FindShipments(ListIndexConditions(message).at(0).value_hashes).value();
      EXPECT_LT(hashes.size(), rows.size() / 4);
      RowFilter filter = RowFilter::Create(message).value();
      for (const RowView row : rows) {
        RowColumns columns;
        columns.AddRow(row.DecodeFields());
        RowSelection selection = columns.SelectAllRows();
        if (filter.FilterRows(columns, selection).ok() && selection.empty()) continue;
        ++match_count;
        ASSERT_TRUE(std::ranges::binary_search(hashes, row.GetHash()))
            << message.ShortDebugString() << row.DecodeFields().extra_fields;
      }
    }
    EXPECT_GT(match_count, 0) << field << " " << element_field;
  }
}

TEST(FieldIndexTest, ServesOnlyListsOfPresentValues) {
  const std::function<void(proto::Condition&)> changes[] = {
      [](auto& condition) { condition.set_is_negated(true); },
      [](auto& condition) { condition.set_accepts_absent(true); },
      [](auto& condition) { condition.mutable_lower()->set_cell("1"); },
      [](auto& condition) { condition.add_cells("[1]"); }};
  for (const auto& change : changes) {
    proto::Filter filter = MakeFilter("a", "", "1");
    change(*filter.mutable_conditions(0));
    EXPECT_TRUE(ListIndexConditions(filter).empty());
  }
  proto::Filter filter = MakeFilter("a", "b", "1");
  filter.mutable_conditions(0)->set_is_negated(true);
  EXPECT_TRUE(ListIndexConditions(filter).empty());
}

TEST(FieldIndexTest, FrequentValueIsLeftToAScan) {
  std::string bytes;
  for (size_t index = 0; index <= 2 * kMaxShipmentsPerValue; ++index) {
    AppendEvent(index, index < kMaxShipmentsPerValue ? R"("a":1)" : R"("a":2)", bytes);
  }
  IndexModel index("a", ParseRows(bytes).value());
  EXPECT_THAT(index.FindShipments("1"), testing::Optional(testing::SizeIs(kMaxShipmentsPerValue)));
  EXPECT_EQ(index.FindShipments("2"), std::nullopt);
}

TEST(FieldIndexTest, ShipmentStaysUntilItsLastDayHasNoPart) {
  std::string bytes;
  AppendEvent(1, R"("a":1)", bytes);
  AppendEvent(2, R"("a":1)", bytes);
  AppendEvent(2, R"("a":1)", bytes, kMicrosecondsPerDay);
  IndexModel index("a", ParseRows(bytes).value(), kMicrosecondsPerDay);
  EXPECT_EQ(index.FindShipments("1"), std::vector{HashShipmentId("2")});
}

TEST(FieldIndexTest, PartWithMillionsOfValuesTakesSeveralPasses) {
  constexpr size_t kValuesPerRow = 1000;
  constexpr size_t kRowCount = 2100;
  std::string bytes;
  for (size_t index = 0; index < kRowCount; ++index) {
    std::vector<size_t> values(kValuesPerRow);
    std::iota(values.begin(), values.end(), index * kValuesPerRow);
    AppendEvent(index, fmt::format(R"("a":[{}])", fmt::join(values, ",")), bytes);
  }
  IndexModel index("a", ParseRows(bytes).value());
  for (size_t value = 0; value < kRowCount * kValuesPerRow; value += 997) {
    ASSERT_EQ(index.FindShipments(std::to_string(value)),
              std::vector{HashShipmentId(std::to_string(value / kValuesPerRow))});
  }
}

TEST(FieldIndexTest, FrequentValuesThatFillTheBufferDisplaceNoOther) {
  std::vector<size_t> frequent_values(100);
  std::iota(frequent_values.begin(), frequent_values.end(), 0);
  constexpr size_t kRowCount = 60'000;
  std::string bytes;
  for (size_t index = 0; index < kRowCount; ++index) {
    AppendEvent(index, fmt::format(R"("a":["v{}",{}])", index, fmt::join(frequent_values, ",")),
                bytes);
  }
  IndexModel index("a", ParseRows(bytes).value());
  for (const size_t value : frequent_values) {
    ASSERT_EQ(index.FindShipments(std::to_string(value)), std::nullopt);
  }
  for (size_t row_index = 0; row_index < kRowCount; ++row_index) {
    ASSERT_EQ(index.FindShipments(fmt::format(R"("v{}")", row_index)),
              std::vector{HashShipmentId(std::to_string(row_index))});
  }
}

TEST(FieldIndexTest, RefusalNamesItsCause) {
  EXPECT_EQ(CheckIndexedField("references[].value"), OkStatus());
  EXPECT_EQ(CheckIndexedField("event_id"), OkStatus());
  EXPECT_THAT(GetMessage(CheckIndexedField("Customer_ID")), HasSubstr(R"(spelled "customer_id")"));
  EXPECT_THAT(GetMessage(CheckIndexedField("shipment_id")), HasSubstr("need none"));
  EXPECT_THAT(GetMessage(CheckIndexedField("weight_kg")), HasSubstr("only equality"));
  EXPECT_THAT(GetMessage(CheckIndexedField("$.a")), HasSubstr("a path has the form"));
  EXPECT_THAT(GetMessage(CheckIndexedField("")), HasSubstr("a field name has 1 to"));
}

}  // namespace
}  // namespace waybill
