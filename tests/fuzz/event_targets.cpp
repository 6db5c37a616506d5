// Rows, JSON batches and timestamps.
#include <algorithm>

#include "event/event_parser.h"
#include "event/event_renderer.h"
#include "event/input/batch_parser.h"
#include "fuzz/fuzz_target.h"
#include "part/part_builder.h"
#include "part/part_merger.h"

namespace waybill {
namespace {

absl::TimeZone GetSampleTimeZone() {
  static const absl::TimeZone kTimeZone = LoadTimeZone("Europe/Berlin").value();
  return kTimeZone;
}

void RepairShipmentHashes(std::string& rows) {
  for (size_t offset = 0; offset + RowView::kHeaderSize <= rows.size();) {
    const size_t size = LoadValue<uint32_t>(&rows[offset]);
    if (size < RowView::kHeaderSize || size > rows.size() - offset) return;
    StoreValue(&rows[offset + RowView::kHashOffset],
               HashShipmentId(RowView(&rows[offset]).GetShipmentId()));
    offset += size;
  }
}

void CheckPartRoundTrip(const std::vector<RowView>& rows, uint16_t format_version,
                        const PartEncoding& encoding) {
  PartBuilder builder(
      {kFuzzClusterId, {1, 1}, HashRange{}, PartFormat::MakeForTesting(format_version)}, encoding);
  for (const RowView row : rows) builder.AddRow(row);
  builder.FinishPart();
  const VisiblePart part{Part::OpenFromMemory(builder.GetOutput()).value(), HashRange{}};
  WAYBILL_CHECK(part.part->VerifyRows().ok());
  size_t row_count = 0;
  const auto compare_row = [&](RowView row) { return row == rows.at(row_count++); };
  PartId failed_part;
  WAYBILL_CHECK(ScanParts({&part, 1}, {}, std::nullopt, compare_row, failed_part).ok());
  WAYBILL_CHECK(row_count == rows.size());
}

// Whatever ParseRows accepts from another process must be safe to store and to render.
bool FuzzRows(std::string_view input) {
  constexpr std::array kCompressions = {Compression::kNone, Compression::kLz4, Compression::kZstd};
  const uint8_t mode = ConsumeModeByte(input);
  std::string bytes(input);
  if (mode != 0) RepairShipmentHashes(bytes);
  const auto rows = ParseRows(bytes);
  if (!rows.ok() || rows->empty()) return false;

  std::string encoded_rows;
  for (const RowView row : *rows) {
    AppendRow(row.DecodeFields(), encoded_rows);
    std::string json;
    AppendEventJson(row, json);
  }
  WAYBILL_CHECK(encoded_rows == bytes);
  for (const uint16_t format_version : {1, 2, 3}) {
    CheckPartRoundTrip(SortDistinctRows(*rows), format_version,
                       {.compression = kCompressions[mode % 3],
                        .target_block_rows = size_t{1} + mode / 32,
                        .dictionary_sample_bytes = mode % 2 * kKiB});
  }
  return true;
}

std::vector<std::string> MakeRowSeeds() {
  return {'\1' + MakeSampleRows(1), '\2' + MakeSampleRows(4), '\x63' + MakeSampleRows(12)};
}

void CheckRenderingRoundTrip(RowView row) {
  std::string json;
  AppendEventJson(row, json);
  std::string parsed_row;
  WAYBILL_CHECK(EventParser().ParseEvent(json, parsed_row).ok());
  WAYBILL_CHECK(parsed_row == row.GetBytes());
}

bool FuzzJsonBatch(std::string_view input) {
  const uint8_t mode = ConsumeModeByte(input);
  BatchOptions options{.format = mode & 1 ? BatchFormat::kJson : BatchFormat::kNdjson};
  if (mode & 2) options.time_zone = GetSampleTimeZone();
  const auto strict_batch = ParseBatch(input, options);
  options.should_report_invalid = true;
  const auto batch = ParseBatch(input, options);
  WAYBILL_CHECK(strict_batch.ok() == (batch.ok() && batch->rejected.empty()));
  if (!batch.ok()) return false;

  const std::vector<RowView> rows = ParseRows(batch->rows).value();
  WAYBILL_CHECK(rows.size() == batch->row_count);
  std::ranges::for_each(rows, CheckRenderingRoundTrip);
  WAYBILL_CHECK(!strict_batch.ok() || strict_batch->rows == batch->rows);
  return strict_batch.ok();
}

std::vector<std::string> MakeJsonBatchSeeds() {
  std::string array = MakeSampleLines(4);
  array.pop_back();
  std::ranges::replace(array, '\n', ',');
  return {'\0' + MakeSampleLines(4), '\1' + MakeSampleLines(1), "\1[" + array + "]",
          "\2{\"shipment_id\": 17, \"event_time\": \"2026-10-25T01:30:00\"}\r\n\n"};
}

bool FuzzTimestamp(std::string_view input) {
  const auto absolute_time_us = ParseTimestamp(input);
  const auto time_us = ParseInputTime(input, GetSampleTimeZone());
  WAYBILL_CHECK(!absolute_time_us.ok() || absolute_time_us == time_us);
  if (!time_us.ok()) return false;
  const std::string text = FormatTimestamp(*time_us);
  WAYBILL_CHECK(ParseTimestamp(text) == time_us);
  absl::Time reference_time;
  WAYBILL_CHECK(absl::ParseTime(absl::RFC3339_full, text, &reference_time, nullptr));
  WAYBILL_CHECK(absl::ToUnixMicros(reference_time) == *time_us);
  return true;
}

std::vector<std::string> MakeTimestampSeeds() {
  return {FormatTimestamp(0),    "2024-02-29T23:59:59.123456789-08:30",
          "2026-03-29T01:30:00", "2026-10-25T03:30:00",
          "1772716680000",       "2026-03-05 13:18 UTC"};
}

}  // namespace

std::vector<FuzzTarget> ListEventTargets() {
  return {{"rows", FuzzRows, MakeRowSeeds},
          {"json_batch", FuzzJsonBatch, MakeJsonBatchSeeds},
          {"timestamp", FuzzTimestamp, MakeTimestampSeeds}};
}

}  // namespace waybill
