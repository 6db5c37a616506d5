// The parts of a shard's past days, in the shape that merges leave them: one part for each UTC day
// and power-of-two hash slice. Each has a few rows instead of millions.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/status.h"
#include "part/part_writer.h"

namespace waybill {

struct DayPlan {
  // Its id is that of the insert. The parts take the following sequence numbers.
  PartIdentity insert_identity;
  int64_t day = 0;
  size_t max_part_count = 0;
  // Each part is written to the first two. The rest get hard links to the second copy.
  std::vector<std::string> part_directories;
};

struct GeneratedDay {
  // An insert part with all of the day's rows. It is never stored, because parts replaces it.
  PartInfo insert;
  std::vector<PartInfo> parts;
  // The events of one shipment, as a JSON array.
  std::string sample_timeline;
};

// A day of 10,417 events a second fills about 180 parts of 128 MiB.
inline constexpr uint64_t kMinSlicesPerDay = 128;
inline constexpr uint64_t kMaxPartsPerDay = 2 * kMinSlicesPerDay + 1;

// Both write the day's part files, without syncing them, and block.
StatusOr<GeneratedDay> GenerateDay(const DayPlan& plan);
// Unlike GenerateDay, it writes plan.max_part_count parts of realistic size, which each span the
// shard's range with rows_per_part events of `waybill bench`. It has no sample timeline.
StatusOr<GeneratedDay> GenerateLargeDay(const DayPlan& plan, uint64_t rows_per_part);

// Consecutive days whose shipments each have 12 events in a week, and a unique order_number.
struct ShipmentHistory {
  int64_t first_day = 0;
  uint64_t day_count = 0;
  uint64_t rows_per_day = 0;  // Of all shards.
};

// Writes one day of history as merges leave it: in hash slices of up to 128 MiB.
StatusOr<GeneratedDay> GenerateHistoryDay(const DayPlan& plan, const ShipmentHistory& history);
// Of sample_count evenly spaced shipments, returns the events of those in hash_range, each as a
// JSON array.
std::vector<std::string> SampleTimelines(const ShipmentHistory& history, uint64_t sample_count,
                                         HashRange hash_range);

}  // namespace waybill
