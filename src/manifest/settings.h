#pragma once

#include <chrono>

#include "common/bytes.h"
#include "common/status.h"
#include "common/version.h"
#include "proto/topology.pb.h"

namespace waybill {

inline constexpr uint32_t kHighestSeedCount = 1000;
inline constexpr size_t kMaxIndexedFieldCount = 16;
// Release 3 would drop the list of indexed fields from the settings.
inline constexpr Feature kFieldIndexFeature{"an index on a field", 4};

// proto::Settings, with the defaults filled in.
struct Settings {
  uint64_t max_transfer_bytes_per_second = 400 * kMiB;
  // A ceiling below it takes precedence.
  uint64_t min_transfer_bytes_per_second = 16 * kMiB;
  uint32_t max_concurrent_seeds = 4;
  std::chrono::milliseconds rebuild_delay = std::chrono::minutes(30);
  bool is_maintenance_mode = false;
};

Settings FromProto(const proto::Settings& settings);
// Sets every field.
void ToProto(const Settings& settings, proto::Settings* output);

// Fails with kInvalidArgument if a present field is outside its limits.
Status CheckSettings(const proto::Settings& settings);

}  // namespace waybill
