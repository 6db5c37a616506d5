#pragma once

#include <memory>

#include "runtime/clock.h"

namespace waybill {

// Limits one gateway's bytes in flight to one shard while that shard is congested. The limit is a
// minimum plus the bytes acknowledged in the last kTargetDelay, so by Little's law the queue delay
// settles near kTargetDelay at any throughput. See journal/ingest.md.
class WriteWindow {
 public:
  static constexpr Duration kTargetDelay = 200ms;
  // How long one sign of congestion keeps the limit in force.
  static constexpr Duration kCongestionDuration = 1s;

  // A delay this long is near the timeouts of clients, whose retries would then repeat all the
  // work.
  static constexpr Duration kStallDelay = 1s;
  // How long such a delay keeps the limit in force, with a lower minimum.
  static constexpr Duration kStallDuration = 3s;
  // A stalled shard without an acknowledgement for this long is unavailable, not overloaded.
  static constexpr Duration kOutageDelay = 5s;

  // Counts one batch's bytes as in flight, until they are released or it is destroyed.
  class Lease {
   public:
    Lease(std::shared_ptr<WriteWindow> window, size_t byte_count, size_t shard_count);
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease() { ReleaseBytes(byte_count_); }

    WriteWindow& GetWindow() const { return *window_; }
    size_t GetByteCount() const { return byte_count_; }
    void ReleaseBytes(size_t byte_count);

   private:
    std::shared_ptr<WriteWindow> window_;
    size_t byte_count_;
    bool is_small_;
  };

  // Whether a batch with byte_count bytes for this shard may start. Small batches compete only with
  // each other, so that clients that flood the shard with large ones do not lock them out.
  bool HasCapacity(size_t byte_count, size_t shard_count, TimePoint now) const;

  bool HasOutage(TimePoint now) const {
    return now < stall_end_time_ && now - acknowledgement_time_ > kOutageDelay;
  }

  void RecordAcknowledgement(size_t byte_count, TimePoint now);
  void SetCongestionEndTime(TimePoint time) { congestion_end_time_ = time; }
  void RecordStall(TimePoint now) { stall_end_time_ = now + kStallDuration; }
  TimePoint GetStallEndTime() const { return stall_end_time_; }

 private:
  double GetRecentBytes(TimePoint now) const;

  size_t in_flight_bytes_ = 0;
  size_t small_in_flight_bytes_ = 0;
  // A sum that decays exponentially, as of acknowledgement_time_.
  double recent_bytes_ = 0;
  TimePoint acknowledgement_time_;
  TimePoint congestion_end_time_ = TimePoint::min();
  TimePoint stall_end_time_ = TimePoint::min();
};

}  // namespace waybill
