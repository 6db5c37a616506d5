#pragma once

#include <cstdint>
#include <utility>

#include "runtime/network.h"

namespace waybill {

// Of the messages that a process has sent.
struct LossCounts {
  uint64_t message_count = 0;
  uint64_t loss_count = 0;
};

// Counts the losses of one connection. A latency cannot replace it: a busy connection repairs a
// loss within a round trip, while the same loss stalls a quiet one for 50 to 200 ms.
class LossSampler {
 public:
  void RecordMessage(const Connection& connection, LossCounts& counts) {
    if (++message_count_ % kMessagesPerSample != 0) return;
    counts.message_count += kMessagesPerSample;
    // The retransmissions of one outage or one large message count once.
    const uint64_t count = connection.GetRetransmissionCount();
    if (count > std::exchange(retransmission_count_, count)) ++counts.loss_count;
  }

 private:
  // Each sample costs a system call.
  static constexpr uint64_t kMessagesPerSample = 16;

  uint64_t message_count_ = 0;
  uint64_t retransmission_count_ = 0;
};

}  // namespace waybill
