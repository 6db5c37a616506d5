#include "manifest/settings.h"

namespace waybill {
namespace {

constexpr uint64_t kLowestTransferRate = kKiB;
constexpr uint64_t kHighestTransferRate = 100'000 * kMiB;
// Longer than it takes a new appender to hear from every running node.
constexpr uint64_t kLowestRebuildDelayMs = 3000;
constexpr uint64_t kHighestRebuildDelayMs = uint64_t{365} * 24 * 3600 * 1000;

Status CheckLimits(std::string_view name, uint64_t value, uint64_t lowest, uint64_t highest,
                   std::string_view unit) {
  if (value >= lowest && value <= highest) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "{} is {}{}, but must be from {} to {}", name,
                   value, unit, lowest, highest);
}

}  // namespace

Settings FromProto(const proto::Settings& settings) {
  proto::Settings merged;
  ToProto(Settings(), &merged);
  merged.MergeFrom(settings);
  return {merged.max_transfer_bytes_per_second(), merged.min_transfer_bytes_per_second(),
          merged.max_concurrent_seeds(), std::chrono::milliseconds(merged.rebuild_delay_ms()),
          merged.is_maintenance_mode()};
}

void ToProto(const Settings& settings, proto::Settings* output) {
  output->set_max_transfer_bytes_per_second(settings.max_transfer_bytes_per_second);
  output->set_min_transfer_bytes_per_second(settings.min_transfer_bytes_per_second);
  output->set_max_concurrent_seeds(settings.max_concurrent_seeds);
  output->set_rebuild_delay_ms(settings.rebuild_delay.count());
  output->set_is_maintenance_mode(settings.is_maintenance_mode);
}

Status CheckSettings(const proto::Settings& settings) {
  const Settings values = FromProto(settings);
  RETURN_IF_ERROR(CheckLimits("max_transfer_rate", values.max_transfer_bytes_per_second,
                              kLowestTransferRate, kHighestTransferRate, " bytes/s"));
  RETURN_IF_ERROR(CheckLimits("min_transfer_rate", values.min_transfer_bytes_per_second,
                              kLowestTransferRate, kHighestTransferRate, " bytes/s"));
  RETURN_IF_ERROR(
      CheckLimits("max_concurrent_seeds", values.max_concurrent_seeds, 1, kHighestSeedCount, ""));
  RETURN_IF_ERROR(CheckLimits("the number of indexed fields",
                              settings.indexed_fields().names_size(), 0, kMaxIndexedFieldCount,
                              ""));
  return CheckLimits("rebuild_delay", values.rebuild_delay.count(), kLowestRebuildDelayMs,
                     kHighestRebuildDelayMs, " ms");
}

}  // namespace waybill
