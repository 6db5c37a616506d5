#include "part_generator/day_generator.h"

#include <unistd.h>

#include <algorithm>
#include <bit>
#include <map>
#include <set>

#include "cli/bench/event_generator.h"
#include "event/event_renderer.h"
#include "part/part.h"
#include "part/part_builder.h"
#include "part/row_order.h"
#include "process/system.h"
#include "runtime/posix_file_system.h"
#include "storage/layout.h"

namespace waybill {
namespace {

// These keep a part within one disk block, and leave few slices empty.
constexpr uint64_t kMeanShipmentsPerPart = 6;
constexpr size_t kMaxShipmentsPerPart = 8;
constexpr std::array<std::string_view, 2> kStatuses = {"picked_up", "delivered"};
constexpr size_t kStatusFieldIndex = 1;
static_assert(kStringFieldNames[kStatusFieldIndex] == "status");

// Returns the shipment ids of each slice that has any.
std::map<HashRange, std::vector<std::string>> ChooseShipments(HashRange shard_range, int64_t day) {
  const uint64_t slice_width =
      std::bit_floor((shard_range.last - shard_range.first) / kMinSlicesPerDay);
  const uint64_t candidate_count = UINT64_MAX / slice_width * kMeanShipmentsPerPart;
  std::map<HashRange, std::vector<std::string>> shipments;
  const std::string prefix = fmt::format("history-{}-", day);
  std::string shipment_id = prefix;
  for (uint64_t number = 0; number < candidate_count; ++number) {
    shipment_id.replace(prefix.size(), std::string::npos, fmt::format_int(number).c_str());
    const uint64_t hash = HashShipmentId(shipment_id);
    if (!shard_range.Contains(hash)) continue;
    const uint64_t offset_mask = slice_width - 1;
    auto& slice = shipments[shard_range.Intersect({hash & ~offset_mask, hash | offset_mask})];
    if (slice.size() < kMaxShipmentsPerPart) slice.push_back(shipment_id);
  }
  return shipments;
}

// The events lie near both ends of the day, so a part's time range spans the day as a full one's.
std::string EncodeRows(const std::vector<std::string>& shipment_ids, int64_t day) {
  std::string rows;
  for (const std::string& shipment_id : shipment_ids) {
    for (size_t index = 0; index < kStatuses.size(); ++index) {
      RowFields fields{
          .shipment_id = shipment_id,
          .time_us = day * kMicrosecondsPerDay + int64_t(index) * (kMicrosecondsPerDay - 1),
          .presence_mask = GetStringFieldBit(kStatusFieldIndex)};
      fields.strings[kStatusFieldIndex] = kStatuses[index];
      AppendRow(fields, rows);
    }
  }
  return rows;
}

void AppendBenchRow(const GeneratedEvent& event, std::string_view extra_fields, std::string& rows) {
  RowFields fields{.shipment_id = event.texts.front(),
                   .time_us = event.time_us,
                   .presence_mask = uint16_t((extra_fields.empty() ? 0 : kExtraFieldsBit) |
                                             (kExtraFieldsBit - 1)),
                   .numbers = event.numbers,
                   .extra_fields = extra_fields};
  std::ranges::copy(std::span(event.texts).last(fields.strings.size()), fields.strings.begin());
  AppendRow(fields, rows);
}

std::string EncodeBenchRows(const PartIdentity& identity, int64_t day, uint64_t row_count) {
  const BenchEventGenerator generator(
      {.seed = identity.id.serial,
       .live_shipment_count = 1 + row_count / BenchEventGenerator::kEventsPerShipment});
  std::string rows;
  GeneratedEvent event;
  for (uint64_t index = 0, row_index = 0; row_index < row_count; ++index) {
    generator.GenerateEvent(index, event);
    if (!identity.hash_range.Contains(HashShipmentId(event.texts.front()))) continue;
    event.time_us =
        day * kMicrosecondsPerDay + int64_t(row_index++ * (kMicrosecondsPerDay / row_count));
    AppendBenchRow(event, {}, rows);
  }
  return rows;
}

BenchEventGenerator MakeHistoryGenerator(const ShipmentHistory& history) {
  constexpr uint64_t kShipmentDayCount = 7;
  // The offset keeps the rounding of a day's first time within that day.
  return BenchEventGenerator(
      {.seed = 1,
       .first_time_us = history.first_day * kMicrosecondsPerDay + 1,
       .events_per_second = 1e6 * double(history.rows_per_day) / kMicrosecondsPerDay,
       .live_shipment_count =
           1 + kShipmentDayCount * history.rows_per_day / BenchEventGenerator::kEventsPerShipment});
}

void AppendHistoryRow(const BenchEventGenerator& generator, uint64_t index, GeneratedEvent& event,
                      std::string& rows) {
  // The factor has no divisor in common with the modulus, so no two shipments share a number.
  const uint64_t order_number = generator.GetShipment(index) * 2'654'435'761 % 1'000'000'000'000;
  generator.GenerateEvent(index, event);
  AppendBenchRow(event, fmt::format(R"("order_number":"PO-{:012}")", order_number), rows);
}

// The coordinator only compares the insert's totals with those of the parts.
PartInfo SummarizeParts(const DayPlan& plan, std::span<const PartInfo> parts) {
  PartInfo insert = parts.front();
  insert.id = plan.insert_identity.id;
  insert.hash_range = plan.insert_identity.hash_range;
  for (const PartInfo& part : parts.subspan(1)) {
    insert.time_range.Include(part.time_range);
    insert.row_count += part.row_count;
    insert.row_digest += part.row_digest;
  }
  return insert;
}

std::vector<RowView> SortRows(std::string_view encoded_rows) {
  std::vector<RowView> rows = SplitRows(encoded_rows);
  std::ranges::sort(rows);
  return rows;
}

StatusOr<std::shared_ptr<const Part>> BuildPart(const PartIdentity& identity,
                                                std::string_view encoded_rows) {
  return Part::OpenFromMemory(EncodePart(identity, SortRows(encoded_rows)));
}

Status WritePartFiles(const Part& part, const std::vector<std::string>& directories) {
  constexpr size_t kCopyCount = 2;
  const std::string name = FormatPartFileName(part.GetInfo().id);
  for (size_t index = 0; index < directories.size(); ++index) {
    const std::string path = JoinPath(directories[index], name);
    if (index < kCopyCount) {
      ASSIGN_OR_RETURN(const auto file, PosixFileSystem().OpenFile(path, OpenMode::kTruncate));
      RETURN_IF_ERROR(file->WriteAt(0, part.GetMemoryBytes()));
    } else if (link(JoinPath(directories[kCopyCount - 1], name).c_str(), path.c_str()) != 0) {
      return MakeSystemError("link", path);
    }
  }
  return OkStatus();
}

std::string FormatTimeline(std::string_view rows) {
  std::string json;
  for (const RowView row : SplitRows(rows)) {
    json += json.empty() ? '[' : ',';
    AppendEventJson(row, json);
  }
  return json + ']';
}

}  // namespace

StatusOr<GeneratedDay> GenerateDay(const DayPlan& plan) {
  GeneratedDay generated;
  PartIdentity identity = plan.insert_identity;
  identity.id.serial |= uint64_t(PartOrigin::kMerge);
  std::string all_rows;
  std::vector<std::string> first_shipment_ids;
  for (const auto& [slice, shipment_ids] : ChooseShipments(identity.hash_range, plan.day)) {
    if (generated.parts.size() == plan.max_part_count) break;
    identity.id.serial += 2;  // The next sequence number.
    identity.hash_range = slice;
    const std::string rows = EncodeRows(shipment_ids, plan.day);
    ASSIGN_OR_RETURN(const auto part, BuildPart(identity, rows));
    RETURN_IF_ERROR(WritePartFiles(*part, plan.part_directories));
    generated.parts.push_back(part->GetInfo());
    first_shipment_ids.push_back(shipment_ids.front());
    all_rows += rows;
  }
  ASSIGN_OR_RETURN(const auto insert, BuildPart(plan.insert_identity, all_rows));
  generated.insert = insert->GetInfo();
  generated.sample_timeline = FormatTimeline(
      EncodeRows({first_shipment_ids[uint64_t(plan.day) % first_shipment_ids.size()]}, plan.day));
  return generated;
}

StatusOr<GeneratedDay> GenerateLargeDay(const DayPlan& plan, uint64_t rows_per_part) {
  GeneratedDay generated;
  PartIdentity identity = plan.insert_identity;
  identity.id.serial |= uint64_t(PartOrigin::kMerge);
  while (generated.parts.size() < plan.max_part_count) {
    identity.id.serial += 2;  // The next sequence number.
    const std::string encoded_rows = EncodeBenchRows(identity, plan.day, rows_per_part);
    PartBuilder builder(identity, {.compression = Compression::kLz4});
    for (const RowView row : SortRows(encoded_rows)) builder.AddRow(row);
    builder.FinishPart();
    ASSIGN_OR_RETURN(const auto part, Part::OpenFromMemory(std::move(builder.GetOutput())));
    RETURN_IF_ERROR(WritePartFiles(*part, plan.part_directories));
    generated.parts.push_back(part->GetInfo());
  }
  generated.insert = SummarizeParts(plan, generated.parts);
  return generated;
}

StatusOr<GeneratedDay> GenerateHistoryDay(const DayPlan& plan, const ShipmentHistory& history) {
  constexpr uint64_t kMaxPartRowCount = 3'300'000;
  constexpr double kBytesPerRow = 40;
  const BenchEventGenerator generator = MakeHistoryGenerator(history);
  const uint64_t first_index = (plan.day - history.first_day) * history.rows_per_day;
  const uint64_t slice_count = std::bit_ceil(1 + history.rows_per_day / kMaxPartRowCount);
  const HashRange shard_range = plan.insert_identity.hash_range;
  const auto count_rows = [&](HashRange range) {
    return double(history.rows_per_day) * double(range.last - range.first) / double(UINT64_MAX);
  };
  const double day_row_count = count_rows(shard_range);
  GeneratedDay generated;
  PartIdentity identity = plan.insert_identity;
  identity.id.serial |= uint64_t(PartOrigin::kMerge);
  GeneratedEvent event;
  for (uint64_t slice_index = 0; slice_index < slice_count; ++slice_index) {
    const uint64_t offset_mask = UINT64_MAX / slice_count;
    const uint64_t first_hash = slice_index * (offset_mask + 1);
    identity.id.serial += 2;  // The next sequence number.
    identity.hash_range = shard_range.Intersect({first_hash, first_hash | offset_mask});
    if (identity.hash_range.IsEmpty()) continue;
    std::string rows;
    for (uint64_t index = first_index; index < first_index + history.rows_per_day; ++index) {
      const std::string shipment_id = generator.FormatShipmentId(generator.GetShipment(index));
      if (identity.hash_range.Contains(HashShipmentId(shipment_id))) {
        AppendHistoryRow(generator, index, event, rows);
      }
    }
    PartBuilder builder(identity,
                        ChooseMergeEncoding(identity.format_version,
                                            {count_rows(identity.hash_range), day_row_count,
                                             kBytesPerRow * day_row_count, day_row_count}));
    const bool has_clock_order = HasOrderRange(identity.format_version);
    for (const RowView row : SortRows(rows)) {
      builder.AddRow(row, {1, has_clock_order ? ComputeClockOrder(row.GetTime()) : 1});
    }
    builder.FinishPart();
    ASSIGN_OR_RETURN(const auto part, Part::OpenFromMemory(std::move(builder.GetOutput())));
    RETURN_IF_ERROR(WritePartFiles(*part, plan.part_directories));
    generated.parts.push_back(part->GetInfo());
  }
  generated.insert = SummarizeParts(plan, generated.parts);
  return generated;
}

std::vector<std::string> SampleTimelines(const ShipmentHistory& history, uint64_t sample_count,
                                         HashRange hash_range) {
  const BenchEventGenerator generator = MakeHistoryGenerator(history);
  const uint64_t row_count = history.day_count * history.rows_per_day;
  std::set<uint64_t> shipments;
  for (uint64_t index = 0; index < sample_count; ++index) {
    shipments.insert(generator.GetShipment(row_count * index / sample_count));
  }
  std::vector<std::string> timelines;
  GeneratedEvent event;
  for (const uint64_t shipment : shipments) {
    if (!hash_range.Contains(HashShipmentId(generator.FormatShipmentId(shipment)))) continue;
    std::string rows;
    for (const uint64_t index : generator.ListEventIndexes(shipment)) {
      if (index < row_count) AppendHistoryRow(generator, index, event, rows);
    }
    timelines.push_back(FormatTimeline(rows));
  }
  return timelines;
}

}  // namespace waybill
