// What is specific to part format 2. The other tests of this directory cover both formats.
#include <algorithm>
#include <bit>

#include "part/column_scanner.h"
#include "part/part_salvager.h"
#include "unit/part/part_test_support.h"

namespace waybill {
namespace {

constexpr size_t kRowsPerShipment = 20;
constexpr PartLayout kLargeLayout = {2, {Compression::kZstd, 1024, false, 256 * kKiB}};

// Tracking events with a random UUID. They depend on no random generator's implementation.
RowList MakeTrackingRows(size_t shipment_count) {
  RowList rows;
  for (uint64_t index = 0; index < shipment_count * kRowsPerShipment; ++index) {
    const auto [high, low] = ComputeFingerprint(GetValueBytes(index));
    const uint64_t shipment = index / kRowsPerShipment;
    const uint64_t facility = index / 3 * 7919 % 200;
    const std::string shipment_id = fmt::format("JJD{:015}", shipment * 982'451'653);
    const std::array<std::string, kStringFieldNames.size()> strings = {
        fmt::format("{:08x}-{:04x}-4{:03x}-a{:03x}-{:012x}", high >> 32, high & 0xffff,
                    high >> 16 & 0xfff, low & 0xfff, low >> 16),
        std::array{"arrived", "sorted", "departed"}[index % 3],
        "DHL",
        fmt::format("C{:05}", shipment % 977),
        fmt::format("US-{:04}", facility),
        fmt::format("City {}", facility / 4),
        "US",
        fmt::format("Sorted to lane {:02}", low % 100)};
    RowFields fields{
        .shipment_id = shipment_id,
        .time_us =
            int64_t(1'750'000'000'000 + index % kRowsPerShipment * 5000 + high % 4000) * 1000,
        .presence_mask = kExtraFieldsBit - 1,
        .numbers = {double(facility * 4001) / 1e4, double(facility * 8009) / -1e4,
                    double(shipment % 5000) / 100}};
    std::ranges::copy(strings, fields.strings.begin());
    AppendRow(fields, rows.emplace_back());
  }
  return SortRows(std::move(rows));
}

TEST(PackedIntegersTest, EveryRangeOfEveryWidthRoundTrips) {
  Random random(1);
  for (size_t width = 0; width <= 64; ++width) {
    for (const double outlier_probability : {0.0, 0.03}) {
      const uint64_t base = random.DrawChoice<uint64_t>({0, 1000, UINT64_MAX - 5});
      std::vector<uint64_t> values(1 + random.DrawIndex(300));
      for (uint64_t& value : values) {
        value = base + (random.DrawBits() &
                        MakeBitMask(random.DrawBool(outlier_probability) ? 64 : width));
      }
      std::string bytes;
      AppendPackedIntegers(values, bytes);
      ByteReader reader(bytes.append(kPaddingSize, '\xff'));
      PackedIntegers packed;
      ASSERT_TRUE(packed.Parse(reader, values.size()));
      ASSERT_EQ(reader.GetRemaining().size(), kPaddingSize);
      for (size_t begin = 0; begin < values.size(); ++begin) {
        std::vector<uint64_t> decoded(1 + random.DrawIndex(values.size() - begin));
        packed.DecodeRange(begin, begin + decoded.size(), decoded.data());
        ASSERT_THAT(decoded, testing::ElementsAreArray(&values[begin], decoded.size())) << width;
      }
    }
  }
}

TEST(StringSuffixTest, RecognizesAndRestoresEachKind) {
  const std::pair<std::string_view, size_t> values_and_bit_counts[] = {
      {"", 0},
      {"arrived", 0},
      {"0", 4},
      {"lane 007", 10},
      {"99999999", 27},
      {"100000000", 30},
      {"9400111999999999999999", 54},
      {"d997d138-d7f0-4c2d-b890-276b6e0d4722", 122},
      {"urn:d997d138-d7f0-7c2d-b890-276b6e0d4722", 128},
      {"D997D138-D7F0-4C2D-B890-276B6E0D4722", 128},
      {"D997d138-d7f0-4c2d-b890-276b6e0d4722", 14},
      {"evt_0123456789abcdef0123456789012345", 128}};
  for (const auto& [value, bit_count] : values_and_bit_counts) {
    // The digits before the value must not count.
    const std::string padded = std::string(kLeadingPaddingSize, '1').append(value);
    PackedSuffix suffix{};
    const Pattern pattern =
        SplitSuffix(std::string_view(padded).substr(kLeadingPaddingSize), suffix);
    std::array<char, 128> bits{};
    BitWriter writer;
    writer.StoreBits(bits.data(), 1, 7);
    StoreSuffixBits({&pattern, 1}, &suffix, writer, bits.data());
    EXPECT_EQ(writer.GetBitCount(), 7 + bit_count) << value;

    std::array<char, 128> text{};
    if (bit_count > 0) StoreSuffix(pattern.suffix_kind, bits.data(), 7, text.data());
    EXPECT_EQ(std::string(pattern.prefix)
                  .append(text.data(), kSuffixSizes[pattern.suffix_kind].character_count),
              value);
  }
}

// The root checksum covers every byte. If it changes, stored parts may have become unreadable.
TEST(Format2Test, BytesAreStable) {
  const RowList rows = MakeTrackingRows(200);
  EXPECT_EQ(OpenMemoryPart(rows, {2})->GetInfo().checksum, 0xe79e58fe96b5cad5);
  EXPECT_EQ(
      OpenMemoryPart(rows, {2, {Compression::kNone, 1024, false, 16 * kKiB}})->GetInfo().checksum,
      0x0996c379aa498909);
}

TEST(Format2Test, TrackingEventTakesLittleMoreThanItsUuid) {
  const RowList rows = MakeTrackingRows(3000);
  const auto part = OpenMemoryPart(rows, kLargeLayout);
  EXPECT_LT(part->GetInfo().byte_count, 24 * rows.size());
  EXPECT_TRUE(ReadAllRows(part).value() == rows);
}

TEST(Format2Test, UniqueTextEndsBlocksEarlyAndStaysOutOfTheDictionary) {
  Random random(1);
  RowList rows;
  std::string text(200, ' ');
  for (int index = 0; index < 5000; ++index) {
    std::ranges::generate(text, [&] { return char(random.DrawBits()); });
    rows.push_back(MakeRow(std::to_string(index), 0, text));
  }
  PartFiles files;
  const auto part = files.StorePart(SortRows(std::move(rows)), kLargeLayout);
  EXPECT_EQ(ReadShipment(*part, "77").value().size(), 1);
  EXPECT_LT(files.GetStatistics().read_byte_count, 48 * kKiB);
}

TEST(Format2Test, ShipmentFiltersOfADirectoryAreContiguous) {
  const auto part = OpenMemoryPart(MakeShipmentRows(1000), {2, kTinyBlockEncoding});
  const PageSource& source = part->GetPageSource();
  const auto footer = source.LoadFooter(ReadMode::kBlocking).value();
  const auto sections = source.LoadSections(footer->directories[0], ReadMode::kBlocking).value();
  ASSERT_GT(sections->size(), 10);
  for (size_t index = 1; index < sections->size(); ++index) {
    EXPECT_EQ((*sections)[index].shipment_filter.offset,
              (*sections)[index - 1].shipment_filter.GetEndOffset());
  }
}

TEST(Format2Test, LookupMakesOneReadWithACacheOfAFiftiethOfThePart) {
  const RowList rows = MakeTrackingRows(6000);
  PartFiles files({.byte_count = BuildPart(rows, kLargeLayout).size() / 50});
  const auto part = files.StorePart(rows, kLargeLayout);
  ASSERT_TRUE(FindRowIndexes(*part, rows).ok());  // Fills the cache.
  for (size_t index = 0; index < rows.size(); index += 500) {
    files.ResetStatistics();
    ASSERT_EQ(ReadShipment(*part, GetView(rows[index]).GetShipmentId()).value().size(),
              kRowsPerShipment);
    ASSERT_EQ(files.GetStatistics().read_count, 1);
  }
}

struct FieldCollector final : ColumnVisitor {
  void AddBatch(ColumnBatch& batch, RowSelection& rows) override {
    const StringColumn column = batch.ReadStrings(field_index);
    // Loading further prefixes must leave column valid.
    if (random.DrawBool(extension_probability)) batch.ReadShipmentIds();
    if (random.DrawBool(extension_probability)) batch.ReadExtraFields();
    for (const size_t row : rows) values.emplace_back(column.GetValue(row));
  }

  size_t field_index = 0;
  double extension_probability = 0;
  Random random{1};
  std::vector<std::string> values;
};

TEST(Format2Test, ScanReadsOnlyThePrefixThatHoldsItsColumn) {
  const RowList rows = MakeTrackingRows(3000);
  PartFiles files;
  const auto part = files.StorePart(rows, kLargeLayout);
  // By field: the most that a scan may read, in percent of the part.
  constexpr std::array<size_t, kStringFieldNames.size()> kMaxPercents = {115, 30, 5,  5,
                                                                         30,  30, 30, 115};
  for (size_t field_index = 0; field_index < kMaxPercents.size(); ++field_index) {
    std::vector<std::string> expected;
    for (const RowView row : GetViews(rows))
      expected.emplace_back(row.DecodeFields().strings[field_index]);
    for (const double probability : {0.4, 0.0}) {
      files.ResetStatistics();
      files.GetDisk().GetOptions().would_block_probability = probability;
      FieldCollector collector;
      collector.field_index = field_index;
      collector.extension_probability = probability;
      for (const auto scanner = ColumnScanner::Create(*part, {});
           scanner->ScanNextRows(collector).value();)
        continue;
      ASSERT_TRUE(collector.values == expected) << field_index;
    }
    EXPECT_LT(100 * files.GetStatistics().read_byte_count,
              kMaxPercents[field_index] * part->GetInfo().byte_count)
        << field_index;
  }
}

TEST(Format2Test, BatchExcludesExactlyTheCustomersThatItLacks) {
  struct CustomerChecker final : ColumnVisitor {
    void AddBatch(ColumnBatch& batch, RowSelection& /*rows*/) override {
      constexpr size_t kCustomerIndex = 3;
      std::vector<std::string_view> expected = {"C00042", "C0042", "C000042", "D00042", "C", ""};
      std::vector<std::string_view> actual = expected;
      std::erase_if(actual, [&](auto id) { return !batch.MayContainString(kCustomerIndex, id); });
      const auto customers = batch.ReadStrings(kCustomerIndex).dictionary;
      std::erase_if(expected, [&](auto id) { return std::ranges::count(customers, id) == 0; });
      EXPECT_EQ(actual, expected);
      match_count += actual.size();
    }
    size_t match_count = 0;
  } checker;
  const auto part = OpenMemoryPart(MakeTrackingRows(500), kLargeLayout);
  const auto scanner = ColumnScanner::Create(*part, {});
  while (scanner->ScanNextRows(checker).value()) continue;
  EXPECT_EQ(checker.match_count, 1);
}

TEST(Format2Test, SalvagerNeedsOneIntactCopyOfTheDictionary) {
  const RowList rows = MakeTrackingRows(200);
  for (const int damage_mask : {1, 2, 3}) {
    PartFiles files;
    const auto part = files.StorePart(rows, kLargeLayout);
    const auto footer = part->GetPageSource().LoadFooter(ReadMode::kBlocking).value();
    const std::string path = PartFiles::GetPath(part->GetInfo().id);
    if (damage_mask & 1) files.GetDisk().CorruptByte(path, 100);
    if (damage_mask & 2)
      files.GetDisk().CorruptByte(path, footer->GetDictionaryCopy().offset + 100);
    EXPECT_EQ(part->VerifyChecksums().code(), StatusCode::kDataLoss);
    const auto salvager = PartSalvager::Open(files, path).value();
    EXPECT_EQ(SplitRows(salvager->ReadRows(SIZE_MAX).value()).size(),
              damage_mask == 3 ? 0 : rows.size());
    EXPECT_EQ(salvager->GetUnreadableRowCount(), damage_mask == 3 ? rows.size() : 0);
  }
}

TEST(Format2Test, AbandonedBuilderLeavesNoRowsInTheReusedEncoder) {
  const RowList rows = MakeTrackingRows(20);
  const std::string expected = BuildPart(rows, {2});
  {
    PartBuilder builder({.format_version = PartFormat::MakeForTesting(2)},
                        {.target_block_rows = 1024, .dictionary_sample_bytes = 8 * kKiB});
    for (const RowView row : GetViews(rows)) builder.AddRow(row);
  }
  EXPECT_TRUE(BuildPart(rows, {2}) == expected);
}

}  // namespace
}  // namespace waybill
