#include "storage/disk_space_monitor.h"

#include <algorithm>

#include "common/disk_reserve.h"
#include "common/log.h"

namespace waybill {
namespace {

// This fraction of the reserve is left to journals, segments and the quarantine. It is also the
// hysteresis.
constexpr uint64_t kMarginDivisor = 8;

constexpr Duration kPollInterval = 1s;
constexpr Duration kLowSpacePollInterval = 100ms;
// More than all nodes of a machine write in kPollInterval.
constexpr uint64_t kLowSpaceBytes = ComputeReserveBytes(UINT64_MAX) + 4096 * kMiB;

}  // namespace

DiskSpaceMonitor::DiskSpaceMonitor(Runtime& runtime, std::string directory,
                                   const uint64_t& stored_bytes)
    : runtime_(runtime), directory_(std::move(directory)), stored_bytes_(stored_bytes) {}

void DiskSpaceMonitor::StartPolling() { tasks_.Spawn(RunPolling()); }

Status DiskSpaceMonitor::CheckNotFull() const {
  if (!is_full_) return OkStatus();
  return MakeError(StatusCode::kResourceExhausted,
                   "the disk is full: {} has {} bytes available, and {} are reserved for merges",
                   directory_, available_bytes_, ComputeReserveBytes(stored_bytes_));
}

StatusOr<DiskSpaceMonitor::Reservation> DiskSpaceMonitor::ReserveBytes(uint64_t byte_count) {
  const uint64_t used_bytes =
      *reserved_bytes_ + ComputeReserveBytes(stored_bytes_) / kMarginDivisor;
  if (byte_count > available_bytes_ - std::min(available_bytes_, used_bytes)) {
    return MakeError(StatusCode::kResourceExhausted,
                     "the disk is full: {} has {} bytes available, too few for {} more", directory_,
                     available_bytes_, byte_count);
  }
  *reserved_bytes_ += byte_count;
  return Reservation(nullptr, [reserved_bytes = reserved_bytes_, byte_count](const void*) {
    *reserved_bytes -= byte_count;
  });
}

Status DiskSpaceMonitor::CheckDerivedDataFits(uint64_t byte_count, int margin_count) const {
  const uint64_t required_bytes = byte_count + *reserved_bytes_ +
                                  ComputeReserveBytes(stored_bytes_) +
                                  margin_count * ComputeMarginBytes(stored_bytes_);
  if (available_bytes_ >= required_bytes) return OkStatus();
  return MakeError(StatusCode::kResourceExhausted,
                   "too little disk space: {} has {} bytes available, and the index needs {}",
                   directory_, available_bytes_, required_bytes);
}

Task<> DiskSpaceMonitor::RunPolling() {
  while (true) {
    const auto [available_bytes, capacity_bytes] =
        co_await RunOnWorker(runtime_.workers, Lane::kSync,
                             [&file_system = runtime_.file_system, directory = directory_] {
                               return std::pair{file_system.GetAvailableBytes(directory),
                                                file_system.GetCapacityBytes(directory)};
                             });
    if (available_bytes.ok()) {
      SetAvailableBytes(*available_bytes);
      capacity_bytes_ = capacity_bytes.value_or(capacity_bytes_);
      polled_.NotifyAll();
    }
    co_await SleepFor(runtime_.clock,
                      available_bytes_ < kLowSpaceBytes ? kLowSpacePollInterval : kPollInterval);
  }
}

void DiskSpaceMonitor::SetAvailableBytes(uint64_t available_bytes) {
  available_bytes_ = available_bytes;
  const uint64_t reserve_bytes = ComputeReserveBytes(stored_bytes_);
  const bool was_full = is_full_;
  is_full_ = available_bytes < reserve_bytes + (was_full ? reserve_bytes / kMarginDivisor : 0);
  if (is_full_ && !was_full) LogWarning("refusing new insert parts", {{"error", CheckNotFull()}});
  if (!is_full_ && was_full) {
    LogInfo("accepting insert parts again",
            {{"path", directory_}, {"available_bytes", available_bytes}});
  }
}

}  // namespace waybill
