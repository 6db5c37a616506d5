#include "query/field_index.h"

#include <algorithm>
#include <array>
#include <deque>

#include "event/json_text.h"
#include "part/column_scanner.h"
#include "part/day_histogram.h"
#include "query/json_cell.h"
#include "query/row_filter.h"

namespace waybill {
namespace {

// A value has the shipment's hash, and as its group the last day on which the shipment had the key.
constexpr size_t kValueSize = sizeof(uint64_t) + sizeof(uint32_t);
// Stands for all shipments. A shipment that has this hash only makes a query scan.
constexpr uint64_t kAnyShipment = 0;
// A source with more postings reads its parts again for the higher keys.
constexpr size_t kMaxBufferedPostingCount = 2'000'000;
// Reading a field of a row takes about as long as a sequential read of this many bytes.
constexpr uint64_t kCostPerRow = 32;

uint32_t MakeDayGroup(int64_t time_us) { return uint32_t(GetDay(time_us) + (int64_t{1} << 31)); }

// A string that spells a number has the hash of that number, which a condition may match it with.
uint64_t HashCell(FieldKind kind, std::string_view cell, std::string& buffer) {
  return ComputeChecksum(kind == FieldKind::kExtra ? ConvertNumericString(cell, buffer) : cell);
}

// Keeps the last day of each shipment, or of all if they are too many.
void CombineValues(std::vector<IndexValue>& values) {
  if (values.size() < 2) return;
  const uint32_t last_day = std::max_element(values.begin(), values.end())->group;
  std::sort(values.begin(), values.end(), [](const IndexValue& left, const IndexValue& right) {
    return left.hash != right.hash ? left.hash < right.hash : left.group > right.group;
  });
  const auto has_same_hash = [](const IndexValue& left, const IndexValue& right) {
    return left.hash == right.hash;
  };
  values.erase(std::unique(values.begin(), values.end(), has_same_hash), values.end());
  if (values.front().hash == kAnyShipment || values.size() > kMaxShipmentsPerValue) {
    values = {{kAnyShipment, last_day}};
  }
}

// Finds every value of a field that a condition could match, as RowFilter does.
class ValueHasher {
 public:
  explicit ValueHasher(std::string_view field) : reader_(MakeField(field, FieldScope::kEvent)) {
    if (reader_.GetKind() != FieldKind::kExtra) return;
    // "match" resolves the rest of the name in each element, which can select further values.
    for (size_t dot = field.find('.', 1); dot < field.size() - 1; dot = field.find('.', dot + 1)) {
      element_paths_.push_back(
          {FieldReader(MakeField(field.substr(0, dot), FieldScope::kEvent)),
           MakeField(field.substr(dot + 1), FieldScope::kElement).quoted_name});
    }
  }

  // Selects only the last of a shipment's adjacent rows with equal extra fields, which has the
  // latest time. rows has every row of batch.
  void SkipRepeatedRows(ColumnBatch& batch, RowSelection& rows) const {
    if (reader_.GetKind() != FieldKind::kExtra) return;
    KeepRows(rows, [members = batch.ReadExtraFields().codes, ids = batch.ReadShipmentIds().codes,
                    last_index = rows.back()](size_t index) {
      return index == last_index || members[index] != members[index + 1] ||
             ids[index] != ids[index + 1];
    });
  }

  // Calls visit(row_index, hash), possibly several times with the same arguments.
  template <typename Visitor>
  void VisitHashes(ColumnBatch& batch, const RowSelection& rows, Visitor visit) {
    const StringColumn column = reader_.ReadCells(batch, rows);
    for (const uint16_t row_index : rows) {
      VisitCell(column.GetValue(row_index), [&](uint64_t hash) { visit(row_index, hash); });
    }
    for (ElementPath& path : element_paths_) {
      if (path.array_reader.GetKind() != FieldKind::kExtra) continue;
      const StringColumn arrays = path.array_reader.ReadCells(batch, rows);
      for (const uint16_t row_index : rows) {
        VisitElements(arrays.GetValue(row_index), path.quoted_name,
                      [&](uint64_t hash) { visit(row_index, hash); });
      }
    }
  }

 private:
  struct ElementPath {
    FieldReader array_reader;
    std::string quoted_name;
  };

  static Field MakeField(std::string_view name, FieldScope scope) {
    return Field::FromName(name, proto::FIELD_MATCHING_FLEXIBLE, scope).value();
  }

  void VisitCell(std::string_view cell, absl::FunctionRef<void(uint64_t)> visit) {
    if (IsAbsent(cell)) return;
    if (reader_.GetKind() != FieldKind::kExtra) return visit(ComputeChecksum(cell));
    HasAcceptedValue(cell, [&](std::string_view value) {
      if (value.starts_with('[')) return false;
      visit(HashCell(FieldKind::kExtra, value, buffer_));
      // The query fails if such a string may be the number that it asks for.
      for (const char decimal_mark : IsLocalizedNumber(value) ? kDecimalMarks : "") {
        if (const auto number = ConvertLocalizedNumber(value, decimal_mark)) {
          visit(ComputeChecksum(*number));
        }
      }
      return false;
    });
  }

  void VisitElements(std::string_view cell, std::string_view quoted_name,
                     absl::FunctionRef<void(uint64_t)> visit) {
    HasAcceptedValue(cell, [&](std::string_view element) {
      if (!element.starts_with('{')) return false;
      const std::string_view members = GetJsonContents(element);
      if (FindPathValues(members, quoted_name, LetterCase::kExact, values_) ||
          FindPathValues(members, quoted_name, LetterCase::kAny, values_)) {
        for (const std::string_view value : values_.cells) VisitCell(value, visit);
      }
      return false;
    });
  }

  FieldReader reader_;
  std::deque<ElementPath> element_paths_;
  PathValues values_;
  std::string buffer_;
};

// Collects the postings of some parts in memory, in buckets of keys, and yields one bucket at a
// time.
class FieldSource final : public PostingSource, private ColumnVisitor {
 public:
  FieldSource(std::string_view field, std::vector<NumberedPart> parts,
              std::optional<PartId>& failed_part)
      : hasher_(field), parts_(std::move(parts)), failed_part_(failed_part) {}

  StatusOr<bool> PreparePostings(uint64_t& cost) override {
    if (part_index_ < parts_.size()) {
      RETURN_IF_ERROR(ScanNextBlock(cost));
      return false;
    }
    while (first_bucket_ < end_bucket_ && buckets_[first_bucket_].empty()) ++first_bucket_;
    if (first_bucket_ < end_bucket_ || end_bucket_ == buckets_.size()) return true;
    end_bucket_ = buckets_.size();
    part_index_ = posting_count_ = 0;
    return false;
  }

  Status ReadPostings(std::vector<Posting>& postings, uint64_t& cost) override {
    for (bool is_prepared = false; !is_prepared;) {
      ASSIGN_OR_RETURN(is_prepared, PreparePostings(cost));
    }
    postings.clear();
    if (first_bucket_ < end_bucket_) postings = std::exchange(buckets_[first_bucket_], {});
    CombinePostings(postings);
    return OkStatus();
  }

 private:
  // Few enough postings share a bucket that its sort stays in the CPU's cache.
  static constexpr int kBucketBits = 8;

  Status ScanNextBlock(uint64_t& cost) {
    const Part& part = *parts_[part_index_].part;
    if (!scanner_) scanner_ = ColumnScanner::Create(part, {.should_bypass_page_cache = true});
    const uint64_t start_cost = scanner_->GetCost();
    const StatusOr<bool> has_more = scanner_->ScanNextRows(*this);
    cost += kCostPerRow * (scanner_->GetCost() - start_cost);
    if (!has_more.ok()) failed_part_ = part.GetInfo().id;
    if (has_more.ok() && !*has_more) {
      scanner_.reset();
      ++part_index_;
    }
    return has_more.status();
  }

  void AddBatch(ColumnBatch& batch, RowSelection& rows) override {
    const std::span<const int64_t> times = batch.ReadTimes();
    const StringColumn shipment_ids = batch.ReadShipmentIds();
    hasher_.SkipRepeatedRows(batch, rows);
    hasher_.VisitHashes(batch, rows, [&](uint16_t row_index, uint64_t value_hash) {
      const uint64_t key = MakeIndexKey(value_hash);
      const size_t bucket_index = key >> (kIndexKeyBits - kBucketBits);
      if (bucket_index < first_bucket_ || bucket_index >= end_bucket_) return;
      const IndexValue value{HashShipmentId(shipment_ids.GetValue(row_index)),
                             MakeDayGroup(times[row_index])};
      std::vector<Posting>& bucket = buckets_[bucket_index];
      // A shipment's rows are adjacent, and mostly repeat their values.
      if (!bucket.empty() && bucket.back().key == key && bucket.back().value == value) return;
      bucket.push_back({key, value});
      if (++posting_count_ == kMaxBufferedPostingCount) ShrinkBuckets();
    });
  }

  // Combines the largest bucket. Unless that halves it, the last one is left to the next scan.
  void ShrinkBuckets() {
    auto& largest = *std::ranges::max_element(buckets_, {}, &std::vector<Posting>::size);
    const size_t initial_size = largest.size();
    CombinePostings(largest);
    largest.shrink_to_fit();
    posting_count_ -= initial_size - largest.size();
    if (2 * largest.size() <= initial_size) return;
    for (size_t dropped_count = 0; dropped_count == 0 && end_bucket_ > first_bucket_ + 1;) {
      dropped_count = std::exchange(buckets_[--end_bucket_], {}).size();
      posting_count_ -= dropped_count;
    }
  }

  static void CombinePostings(std::vector<Posting>& postings) {
    std::sort(postings.begin(), postings.end(),
              [](const Posting& left, const Posting& right) { return left.key < right.key; });
    std::vector<IndexValue> values;
    size_t kept_count = 0;
    for (size_t index = 0; index < postings.size();) {
      const uint64_t key = postings[index].key;
      for (values.clear(); index < postings.size() && postings[index].key == key; ++index) {
        values.push_back(postings[index].value);
      }
      CombineValues(values);
      for (const IndexValue& value : values) postings[kept_count++] = {key, value};
    }
    postings.resize(kept_count);
  }

  ValueHasher hasher_;
  const std::vector<NumberedPart> parts_;
  std::optional<PartId>& failed_part_;
  size_t part_index_ = 0;
  std::unique_ptr<ColumnScanner> scanner_;  // Of that part.
  std::array<std::vector<Posting>, 1 << kBucketBits> buckets_;
  // The buckets that the current scan fills, and that have not been read yet.
  size_t first_bucket_ = 0;
  size_t end_bucket_ = buckets_.size();
  size_t posting_count_ = 0;  // Of the current scan.
};

class FieldIndexKind final : public IndexKind {
 public:
  explicit FieldIndexKind(std::string field) : field_(std::move(field)) {}

  std::string GetDefinition() const override { return "field index 1: " + field_; }
  size_t GetValueSize() const override { return kValueSize; }

  std::vector<std::unique_ptr<PostingSource>> CreateSources(
      std::vector<NumberedPart> parts, std::optional<PartId>& failed_part) const override {
    std::vector<std::unique_ptr<PostingSource>> sources;
    sources.push_back(std::make_unique<FieldSource>(field_, std::move(parts), failed_part));
    return sources;
  }

  // Drops the days that have expired, and the shipments that have moved to other nodes.
  ValueFilter CreateFilter(std::span<const IndexedPart> parts) const override {
    uint32_t first_day = UINT32_MAX;
    std::vector<HashRange> part_ranges;
    for (const IndexedPart& part : parts) {
      first_day = std::min(first_day, MakeDayGroup(part.first_time_us));
      part_ranges.push_back(part.hash_range);
    }
    std::sort(part_ranges.begin(), part_ranges.end());
    std::vector<HashRange> ranges;
    for (const HashRange range : part_ranges) {
      if (ranges.empty() || !ranges.back().Overlaps(range)) ranges.push_back(range);
      ranges.back().last = std::max(ranges.back().last, range.last);
    }
    return [first_day, ranges = std::move(ranges)](std::vector<IndexValue>& values) {
      std::erase_if(values, [&](const IndexValue& value) {
        const auto range = std::ranges::lower_bound(ranges, +value.hash, {}, &HashRange::last);
        const bool is_local = range != ranges.end() && range->Contains(value.hash);
        return value.group < first_day || (!is_local && value.hash != kAnyShipment);
      });
      CombineValues(values);
    };
  }

 private:
  const std::string field_;
};

void AddCondition(std::string field, const proto::Condition& condition,
                  std::vector<IndexCondition>& conditions) {
  if (!IsValueList(condition) || condition.accepts_absent() || condition.has_extra_condition()) {
    return;
  }
  const StatusOr<Field> parsed_field = Field::FromName(field, proto::FIELD_MATCHING_FLEXIBLE);
  if (!parsed_field.ok()) return;
  IndexCondition result{std::move(field)};
  std::string buffer;
  for (const std::string& cell : condition.cells()) {
    if (parsed_field->kind == FieldKind::kExtra && cell.starts_with('[')) return;
    result.value_hashes.push_back(HashCell(parsed_field->kind, cell, buffer));
  }
  std::ranges::sort(result.value_hashes);
  conditions.push_back(std::move(result));
}

}  // namespace

Status CheckIndexedField(std::string_view field) {
  ASSIGN_OR_RETURN(const Field parsed_field,
                   Field::FromName(field, proto::FIELD_MATCHING_FLEXIBLE));
  std::string cause;
  if (parsed_field.known_name) {
    cause = fmt::format("the known field is spelled {}", QuoteText(*parsed_field.known_name));
  } else if (parsed_field.kind == FieldKind::kShipmentId || parsed_field.kind == FieldKind::kTime) {
    cause = "conditions on it need none";
  } else if (parsed_field.kind == FieldKind::kNumber) {
    cause = "it is a measurement, and an index serves only equality";
  } else if (HasUnsupportedPathSyntax(field)) {
    cause = "a path has the form a.b, a[0].b or a[].b";
  } else {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument, "field {} cannot have an index: {}",
                   QuoteText(field), cause);
}

std::shared_ptr<const IndexKind> CreateFieldIndexKind(std::string field) {
  return std::make_shared<FieldIndexKind>(std::move(field));
}

std::vector<IndexCondition> ListIndexConditions(const proto::Filter& filter) {
  std::vector<IndexCondition> conditions;
  if (filter.matching() == proto::FIELD_MATCHING_LITERAL) return conditions;
  for (const proto::Condition& condition : filter.conditions()) {
    AddCondition(condition.field(), condition, conditions);
    if (condition.is_negated() || condition.has_extra_condition()) continue;
    for (const proto::Condition& member : condition.element().conditions()) {
      AddCondition(fmt::format("{}.{}", condition.field(), member.field()), member, conditions);
    }
  }
  return conditions;
}

std::optional<std::vector<uint64_t>> ListMatchingShipments(std::span<const KeyMatch> matches,
                                                           HashRange hash_range, size_t max_count) {
  std::vector<uint64_t> hashes;
  for (const KeyMatch& match : matches) {
    if (!match) return std::nullopt;
    for (const IndexValue& value : *match) {
      if (value.hash == kAnyShipment) return std::nullopt;
      if (hash_range.Contains(value.hash)) hashes.push_back(+value.hash);
    }
    if (hashes.size() > max_count) return std::nullopt;
  }
  std::ranges::sort(hashes);
  hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
  return hashes;
}

}  // namespace waybill
