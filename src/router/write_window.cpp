#include "router/write_window.h"

#include <cmath>

#include "common/bytes.h"

namespace waybill {
namespace {

// It leaves room for about one standard batch.
constexpr size_t kStallWindowDivisor = 8;

// With three gateways for each shard, these add up to 3 MiB for a writer: almost two seconds of the
// standard load, which is therefore not refused after a stall.
size_t GetMinWindowBytes(size_t shard_count) { return kMiB / shard_count; }

bool IsSmall(size_t byte_count, size_t shard_count) {
  return byte_count <= GetMinWindowBytes(shard_count) / 2;
}

}  // namespace

WriteWindow::Lease::Lease(std::shared_ptr<WriteWindow> window, size_t byte_count,
                          size_t shard_count)
    : window_(std::move(window)),
      byte_count_(byte_count),
      is_small_(IsSmall(byte_count, shard_count)) {
  window_->in_flight_bytes_ += byte_count;
  if (is_small_) window_->small_in_flight_bytes_ += byte_count;
}

void WriteWindow::Lease::ReleaseBytes(size_t byte_count) {
  byte_count_ -= byte_count;
  window_->in_flight_bytes_ -= byte_count;
  if (is_small_) window_->small_in_flight_bytes_ -= byte_count;
}

bool WriteWindow::HasCapacity(size_t byte_count, size_t shard_count, TimePoint now) const {
  const bool is_stalled = now < stall_end_time_;
  if (now >= congestion_end_time_ && !is_stalled) return true;
  const size_t min_bytes = GetMinWindowBytes(shard_count) / (is_stalled ? kStallWindowDivisor : 1);
  const size_t used_bytes =
      IsSmall(byte_count, shard_count) ? small_in_flight_bytes_ : in_flight_bytes_;
  return used_bytes <= min_bytes + size_t(GetRecentBytes(now));
}

void WriteWindow::RecordAcknowledgement(size_t byte_count, TimePoint now) {
  recent_bytes_ = GetRecentBytes(now) + double(byte_count);
  acknowledgement_time_ = now;
}

double WriteWindow::GetRecentBytes(TimePoint now) const {
  const std::chrono::duration<double> age = now - acknowledgement_time_;
  return recent_bytes_ * std::exp(-age / kTargetDelay);
}

}  // namespace waybill
