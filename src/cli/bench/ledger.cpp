#include "cli/bench/ledger.h"

#include <algorithm>

namespace waybill {

Ledger::Ledger(uint64_t batch_count, uint32_t batch_size)
    : batch_size_(batch_size), states_(batch_count) {
  for (std::atomic<TimePoint>& state : states_) state.store(kUnsent, std::memory_order_relaxed);
}

void Ledger::RecordSend(uint64_t batch) {
  const std::lock_guard lock(mutex_);
  states_[batch] = kSent;
  sent_batch_end_ = std::max(sent_batch_end_.load(), batch + 1);
}

void Ledger::RecordAcknowledgement(uint64_t batch, std::string_view token, TimePoint time) {
  const std::lock_guard lock(mutex_);
  // Strictly increasing times keep a token from appearing to cover a batch recorded after it.
  newest_token_.covered_time = std::max(time, newest_token_.covered_time + 1ns);
  if (token > newest_token_.text) newest_token_.text = token;
  states_[batch] = newest_token_.covered_time;
  acknowledged_event_count_ += batch_size_;
}

TimePoint Ledger::GetState(uint64_t event_index) const {
  return event_index < GetEventCount() ? states_[event_index / batch_size_].load() : kUnsent;
}

bool Ledger::WasSent(uint64_t event_index) const { return GetState(event_index) != kUnsent; }

bool Ledger::WasAcknowledgedBy(uint64_t event_index, TimePoint time) const {
  const TimePoint state = GetState(event_index);
  return state < kSent && state <= time;
}

Ledger::Token Ledger::GetNewestToken() const {
  const std::lock_guard lock(mutex_);
  return newest_token_;
}

}  // namespace waybill
