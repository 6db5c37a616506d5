#pragma once

#include <limits>
#include <memory>
#include <string>

#include "runtime/runtime.h"
#include "runtime/signal.h"

namespace waybill {

// Tracks the free space of a data directory's file system. Only the event loop thread may call it.
//
// The last bytes are a reserve: new insert parts stop where it begins, so that merges, transfers,
// journals and the quarantine can continue.
class DiskSpaceMonitor {
 public:
  // Counts as used until it is destroyed.
  using Reservation = std::shared_ptr<const void>;

  // stored_bytes is the total size of the node's part files, and must outlive the monitor.
  DiskSpaceMonitor(Runtime& runtime, std::string directory, const uint64_t& stored_bytes);

  void StartPolling();

  // Both are 0 until they are measured.
  uint64_t GetAvailableBytes() const { return capacity_bytes_ == 0 ? 0 : available_bytes_; }
  uint64_t GetCapacityBytes() const { return capacity_bytes_; }

  bool IsFull() const { return is_full_; }
  // Fails with kResourceExhausted while the disk is full.
  Status CheckNotFull() const;
  // For a merge output or a transfer, which may use most of the reserve. Fails with
  // kResourceExhausted if byte_count does not fit.
  StatusOr<Reservation> ReserveBytes(uint64_t byte_count);

  // Derived data reserves nothing, and stays a number of margins above the reserve and the
  // reservations, so that it can be removed before a write is refused. Fails with
  // kResourceExhausted unless byte_count more bytes leave margin_count margins.
  Status CheckDerivedDataFits(uint64_t byte_count, int margin_count) const;
  // Notified after each measurement.
  Signal& GetPollSignal() { return polled_; }

 private:
  Task<> RunPolling();
  void SetAvailableBytes(uint64_t available_bytes);

  Runtime& runtime_;
  const std::string directory_;
  const uint64_t& stored_bytes_;
  uint64_t available_bytes_ = std::numeric_limits<uint64_t>::max();
  uint64_t capacity_bytes_ = 0;
  bool is_full_ = false;
  const std::shared_ptr<uint64_t> reserved_bytes_ = std::make_shared<uint64_t>(0);
  Signal polled_;
  TaskScope tasks_;
};

}  // namespace waybill
