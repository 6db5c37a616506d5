// Blocks, the part reader and the salvager. The fuzzer links mutation_unchecked_pages, so a changed
// page reaches its decoder.
#include <algorithm>

#include "fuzz/fuzz_target.h"
#include "part/format1/block_columns.h"
#include "part/format2/block_columns.h"
#include "part/format2/block_header.h"
#include "part/part_builder.h"
#include "part/part_merger.h"
#include "part/part_salvager.h"
#include "part/row_order.h"

namespace waybill {
namespace {

constexpr const char* kPartPath = "/part";
constexpr size_t kMaxProbeRowCount = 8;

// Each returns false at a read error. Even a part that fails VerifyRows yields well-formed rows.
bool ScanAllRows(const std::shared_ptr<const Part>& part, std::string& rows) {
  const VisiblePart visible_part{part, HashRange{}};
  const auto append_row = [&](RowView row) {
    rows += row.GetBytes();
    return true;
  };
  PartId failed_part;
  const Status status = ScanParts({&visible_part, 1}, {}, std::nullopt, append_row, failed_part);
  WAYBILL_CHECK(ParseRows(rows).ok());
  return status.ok();
}

bool ScanTimeline(const Part& part, RowView row, bool is_descending, std::string& rows) {
  const ShipmentScan scan{row.GetShipmentId(), row.GetHash(), {}, is_descending};
  const Status status = part.ScanShipment(scan, ReadMode::kBlocking, [&](RowView visited_row) {
    rows.insert(is_descending ? 0 : rows.size(), visited_row.GetBytes());
    return true;
  });
  WAYBILL_CHECK(ParseRows(rows).ok());
  return status.ok();
}

// Returns whether each indexed read that concerns probe_row agrees with rows, a full scan.
bool AreReadsConsistent(const Part& part, const std::vector<RowView>& rows, RowView probe_row) {
  const HashRange hash_range{.last = probe_row.GetHash()};
  const TimeRange time_range{.first = probe_row.GetTime()};
  std::string expected_timeline;
  RowSummary expected_summary;
  uint64_t expected_count = 0;
  for (const RowView row : rows) {
    if (row.GetShipmentId() == probe_row.GetShipmentId()) expected_timeline += row.GetBytes();
    if (!hash_range.Contains(row.GetHash())) continue;
    expected_summary += {1, row.ComputeDigest()};
    expected_count += time_range.Contains(row.GetTime()) ? 1 : 0;
  }

  bool is_consistent = true;
  for (const bool is_descending : {false, true}) {
    std::string timeline;
    is_consistent &=
        ScanTimeline(part, probe_row, is_descending, timeline) && timeline == expected_timeline;
  }
  const uint64_t digest = probe_row.ComputeDigest();
  std::vector<uint32_t> indexes;
  const Status status = part.FindRows({&probe_row, 1}, {&digest, 1}, ReadMode::kBlocking, indexes);
  is_consistent &= status.ok() && indexes.size() == size_t(std::ranges::count(rows, probe_row));
  is_consistent &= part.CountRows(hash_range, time_range) == StatusOr<uint64_t>(expected_count);
  is_consistent &= part.SummarizeRows(hash_range) == StatusOr<RowSummary>(expected_summary);
  return is_consistent;
}

void CheckMerge(const std::shared_ptr<const Part>& part) {
  FuzzDisk disk;
  uint64_t output_count = 0;
  const MergeOptions options{
      .cluster_id = kFuzzClusterId,
      .format_version = PartFormat::MakeForTesting(part->GetInfo().format_version),
      .target_part_bytes = kKiB,
      .min_day_row_count = 2,
      .create_output = [&]() -> StatusOr<MergeOutputFile> {
        const std::string path = fmt::format("/{}", ++output_count);
        return MergeOutputFile{{2, output_count},
                               disk.GetFileSystem().OpenFile(path, OpenMode::kTruncate).value()};
      }};
  const VisiblePart input{part, part->GetInfo().hash_range};
  PartId failed_part;
  const std::vector<PartInfo> outputs = MergeParts({&input, 1}, options, failed_part).value();
  RowSummary summary;
  for (const PartInfo& output : outputs) summary += {output.row_count, output.row_digest};
  WAYBILL_CHECK(summary == part->SummarizeRows({}).value());
}

StatusOr<std::shared_ptr<const Part>> OpenPartFile(FileSystem& file_system) {
  ASSIGN_OR_RETURN(const PartDescription description, Part::DescribeFile(file_system, kPartPath));
  return Part::OpenFromFile(file_system, std::make_shared<PartCache>(PartCacheLimits{}), kPartPath,
                            description.cluster_id, description.info);
}

// No read may crash, and every read of a part that passes VerifyRows must be right.
bool FuzzPart(std::string_view input) {
  static const std::string kAbsentRow = MakeSampleRows(1).replace(RowView::kTimeOffset, 1, "!");
  const bool is_file = ConsumeModeByte(input) & 1;
  FuzzDisk disk({.files = {{kPartPath, std::string(input)}}});
  const auto part =
      is_file ? OpenPartFile(disk.GetFileSystem()) : Part::OpenFromMemory(std::string(input));
  if (!part.ok()) return false;

  std::string row_bytes;
  bool is_consistent = ScanAllRows(*part, row_bytes);
  const std::vector<RowView> rows = SplitRows(row_bytes);
  is_consistent &= AreReadsConsistent(**part, rows, RowView(kAbsentRow.data()));
  for (size_t index = 0; index < rows.size(); index += 1 + rows.size() / kMaxProbeRowCount) {
    is_consistent &= AreReadsConsistent(**part, rows, rows[index]);
  }
  if (!(*part)->VerifyRows().ok()) return false;
  WAYBILL_CHECK(is_consistent && rows == SortDistinctRows(rows));
  WAYBILL_CHECK(rows.size() == (*part)->GetInfo().row_count);
  CheckMerge(*part);
  return true;
}

bool FuzzSalvage(std::string_view input) {
  ConsumeModeByte(input);  // So that the two targets can share inputs.
  FuzzDisk disk({.files = {{kPartPath, std::string(input)}}});
  const auto salvager = PartSalvager::Open(disk.GetFileSystem(), kPartPath);
  if (!salvager.ok()) return false;
  std::string salvaged_rows;
  for (std::string rows; !(rows = (*salvager)->ReadRows(kKiB).value()).empty();) {
    salvaged_rows += rows;
  }
  WAYBILL_CHECK(ParseRows(salvaged_rows).value().size() == (*salvager)->GetReadRowCount());

  const auto part = OpenPartFile(disk.GetFileSystem());
  if (!part.ok() || !(*part)->VerifyRows().ok()) return false;
  std::string expected_rows;
  WAYBILL_CHECK(ScanAllRows(*part, expected_rows) && salvaged_rows == expected_rows);
  WAYBILL_CHECK((*salvager)->GetUnreadableRowCount() == 0);
  return true;
}

std::vector<std::string> MakePartSeeds() {
  const std::pair<size_t, PartEncoding> shapes[] = {
      {1, {}},
      {8, {.target_block_rows = 2, .dictionary_sample_bytes = kKiB}},
      {60, {.dictionary_sample_bytes = 64 * kKiB}},  // Enough rows for curves.
      {12, {.compression = Compression::kLz4}},
      {12, {.compression = Compression::kZstd, .has_row_filter = false}},
      {3 * (kMaxSectionBlocks + 1), {.target_block_rows = 1}}};  // Two sections.
  std::vector<std::string> seeds;
  for (const auto& [row_count, encoding] : shapes) {
    const std::string rows = MakeSampleRows(row_count);
    for (const uint16_t format_version : {1, 2, 3}) {
      PartBuilder builder(
          {kFuzzClusterId, {1, 1}, HashRange{}, PartFormat::MakeForTesting(format_version)},
          encoding);
      for (const RowView row : SortDistinctRows(SplitRows(rows))) {
        const uint64_t commit_version = uint64_t(row.GetTime()) + row.ComputeDigest() % 4;
        builder.AddRow(row, {commit_version, commit_version << kOrderTickBits});
      }
      builder.FinishPart();
      for (const char mode : {'\0', '\1'}) seeds.push_back(mode + builder.GetOutput());
    }
  }
  return seeds;
}

std::string ConcatenateRows(std::span<const StampedRow> rows) {
  std::string bytes;
  for (const RowView row : rows) bytes += row.GetBytes();
  return bytes;
}

struct WholeBlock final : BlockBytes {
  explicit WholeBlock(std::string_view block_bytes) : bytes(block_bytes) {}
  StatusOr<std::string_view> LoadPrefix(size_t /*prefix_index*/) override { return bytes; }

  std::string_view bytes;
};

// Returns each row's shipment id and time, up to the first error.
std::vector<std::pair<std::string, int64_t>> ReadKeys(BlockDecoder& decoder, size_t row_count) {
  std::vector<std::pair<std::string, int64_t>> keys;
  for (size_t run_index = 0; run_index < decoder.GetRunCount(); ++run_index) {
    const StatusOr<ShipmentRun> run = decoder.ReadRun(run_index);
    if (!run.ok()) break;
    WAYBILL_CHECK(run->begin == keys.size() && run->end <= row_count);
    const std::string shipment_id(run->shipment_id);
    const auto times = decoder.ReadTimes(run->begin, run->end);
    if (!times.ok()) break;
    for (const int64_t time_us : *times) keys.emplace_back(shipment_id, time_us);
  }
  return keys;
}

// One block, whose row count is the mode. In a whole part, few mutations would hit its header, and
// a read past its end would land in the next page.
bool FuzzBlock(std::string_view input) {
  const uint8_t row_count = ConsumeModeByte(input);
  const RowBounds bounds{.time_range = {0, 0}, .row_count = row_count};
  const bool is_format2 = Format2BlockHeader::Parse(input).marker == Format2BlockHeader::kMarker;
  BlockScratch scratch;
  BlockDecoder& decoder = scratch.GetDecoder(is_format2 ? 2 : 1);
  if (!decoder.OpenBlock(input, bounds, /*dictionary=*/nullptr).ok()) return false;
  const auto keys = ReadKeys(decoder, row_count);

  Format1Columns format1_columns;
  Format2Columns format2_columns;
  BlockColumns& columns =
      is_format2 ? static_cast<BlockColumns&>(format2_columns) : format1_columns;
  WholeBlock block(input);
  WAYBILL_CHECK(columns.OpenBlock(block, bounds, /*dictionary=*/nullptr).ok());
  std::vector<RowFields> column_rows(row_count);
  for (size_t row_index = 0; row_index < row_count; ++row_index) {
    RowFields& fields = column_rows[row_index];
    for (size_t index = 0; index < fields.strings.size(); ++index) {
      fields.strings[index] = columns.ReadStrings(index).GetValue(row_index);
    }
    for (size_t index = 0; index < fields.numbers.size(); ++index) {
      fields.numbers[index] = columns.ReadNumbers(index)[row_index];
    }
    fields.extra_fields = columns.ReadExtraFields().GetValue(row_index);
  }

  const size_t begin = row_count / 2;
  DecodedRows suffix;
  const Status suffix_status = decoder.DecodeRows(begin, row_count, suffix);
  DecodedRows decoded;
  if (!decoder.DecodeRows(0, row_count, decoded).ok()) return false;
  WAYBILL_CHECK(ParseRows(ConcatenateRows(decoded.rows)).ok());
  WAYBILL_CHECK(columns.GetStatus().ok() &&
                std::ranges::equal(column_rows, decoded.rows, {}, &RowFields::strings,
                                   [](RowView row) { return row.DecodeFields().strings; }));
  WAYBILL_CHECK(suffix_status.ok() &&
                std::ranges::equal(suffix.rows, std::span(decoded.rows).subspan(begin)));
  WAYBILL_CHECK(std::ranges::equal(keys, decoded.rows, {}, {}, [](RowView row) {
    return std::pair(std::string(row.GetShipmentId()), row.GetTime());
  }));
  return true;
}

std::vector<std::string> MakeBlockSeeds() {
  std::vector<std::string> seeds;
  for (const auto compression : {Compression::kNone, Compression::kLz4, Compression::kZstd}) {
    for (const size_t row_count : {2, 12, 200}) {
      const std::string rows = MakeSampleRows(row_count);
      Format1Encoder format1_encoder;
      Format2Encoder format2_encoder;
      for (BlockEncoder* encoder :
           std::array<BlockEncoder*, 2>{&format1_encoder, &format2_encoder}) {
        for (const RowView row : SortDistinctRows(SplitRows(rows))) encoder->AddRow(row, {});
        seeds.push_back(char(row_count) + std::string(encoder->FinishBlock(compression).bytes));
      }
    }
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> ListPartTargets() {
  return {{"block", FuzzBlock, MakeBlockSeeds},
          {"part", FuzzPart, MakePartSeeds},
          {"salvage", FuzzSalvage, MakePartSeeds}};
}

}  // namespace waybill
