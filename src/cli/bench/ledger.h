#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/clock.h"

namespace waybill {

// Records which batches were sent and when each was acknowledged. Thread-safe.
class Ledger {
 public:
  // The greatest token, which covers every batch acknowledged at or before covered_time.
  struct Token {
    std::string text;  // Empty before the first acknowledgement.
    TimePoint covered_time = TimePoint::min();
  };

  Ledger(uint64_t batch_count, uint32_t batch_size);

  uint64_t GetEventCount() const { return GetBatchCount() * batch_size_; }
  uint64_t GetBatchCount() const { return states_.size(); }
  uint32_t GetBatchSize() const { return batch_size_; }
  uint64_t GetFirstEventIndex(uint64_t batch) const { return batch * batch_size_; }

  // Call it before the first byte is sent.
  void RecordSend(uint64_t batch);
  void RecordAcknowledgement(uint64_t batch, std::string_view token, TimePoint time);

  // Both accept any event_index.
  bool WasSent(uint64_t event_index) const;
  bool WasAcknowledgedBy(uint64_t event_index, TimePoint time) const;

  Token GetNewestToken() const;
  // One more than the highest batch that was sent.
  uint64_t GetSentBatchEnd() const { return sent_batch_end_; }
  uint64_t GetAcknowledgedEventCount() const { return acknowledged_event_count_; }

 private:
  // Any other state is the time of the acknowledgement.
  static constexpr TimePoint kUnsent = TimePoint::max();
  static constexpr TimePoint kSent = kUnsent - 1ns;

  TimePoint GetState(uint64_t event_index) const;

  const uint32_t batch_size_;
  std::vector<std::atomic<TimePoint>> states_;
  std::atomic<uint64_t> sent_batch_end_ = 0;
  std::atomic<uint64_t> acknowledged_event_count_ = 0;
  mutable std::mutex mutex_;  // Guards newest_token_, and serializes the writers of the atomics.
  Token newest_token_;
};

}  // namespace waybill
