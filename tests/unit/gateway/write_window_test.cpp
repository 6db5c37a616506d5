#include "router/write_window.h"

#include <gtest/gtest.h>

#include <deque>

#include "http/retry_pacer.h"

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

TEST(RetryPacerTest, SpacesRetriesByTheirSizeUpToTheLimit) {
  RetryPacer pacer;
  const TimePoint now(1h);
  constexpr size_t kSize = RetryPacer::kBytesPerSecond / 10;
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(pacer.ScheduleRetry(kSize, now),
              std::min<Duration>(index * 100ms, RetryPacer::kMaxDelay));
  }
  EXPECT_EQ(pacer.ScheduleRetry(kSize, now + RetryPacer::kMaxDelay), 0s);
}

TEST(RetryPacerTest, SpacesOverloadRetriesByTheAcceptedBytes) {
  // Refuses 100 requests a second, and accepts one for each refusals_per_acceptance.
  const auto get_final_delay = [](int refusals_per_acceptance) {
    RetryPacer pacer;
    Duration delay{};
    for (int index = 1; index <= 1000; ++index) {
      const TimePoint now(1h + index * 10ms);
      if (index % refusals_per_acceptance == 0) pacer.RecordAcceptance(300 * kKiB, now);
      delay = pacer.ScheduleOverloadRetry(300 * kKiB, now);
    }
    return delay;
  };
  EXPECT_EQ(get_final_delay(2), 0s);
  EXPECT_GT(get_final_delay(10), RetryPacer::kMaxDelay - 500ms);
}

}  // namespace
}  // namespace waybill
