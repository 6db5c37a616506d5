#include "router/write_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace waybill {
namespace {

constexpr size_t kShardCount = 16;
constexpr size_t kBatchBytes = 10 * kKiB;

// Offers unlimited load to a queue that serves batches_per_ms. Returns the final queue delay.
Duration SimulateOverload(size_t batches_per_ms) {
  const auto window = std::make_shared<WriteWindow>();
  window->SetCongestionEndTime(TimePoint::max());
  std::deque<WriteWindow::Lease> queue;
  for (TimePoint now; now < TimePoint(10s); now += 1ms) {
    for (size_t count = 0; count < batches_per_ms && !queue.empty(); ++count) {
      queue.pop_front();
      window->RecordAcknowledgement(kBatchBytes, now);
    }
    while (window->HasCapacity(kBatchBytes, kShardCount, now)) {
      queue.emplace_back(window, kBatchBytes, kShardCount);
    }
  }
  return std::chrono::milliseconds(queue.size() / batches_per_ms);
}

TEST(WriteWindowTest, QueueDelaySettlesNearTheTargetAtAnyThroughput) {
  for (const size_t batches_per_ms : {1, 10, 100}) {
    const Duration delay = SimulateOverload(batches_per_ms);
    EXPECT_GE(delay, WriteWindow::kTargetDelay);
    EXPECT_LE(delay, WriteWindow::kTargetDelay + 10ms);
  }
}

}  // namespace
}  // namespace waybill
