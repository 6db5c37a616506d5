#include "runtime/timer_queue.h"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <vector>

namespace waybill::internal {
namespace {

TEST(TimerQueueTest, MatchesAnOrderedSet) {
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  TimerQueue queue;
  std::set<TimerId> expected_timers;
  std::vector<TimerId> started_timers;
  uint64_t fired_sequence = 0;
  for (int step = 0; step < 20'000; ++step) {
    if (started_timers.empty() || random() % 2 == 0) {
      const TimePoint deadline =
          random() % 50 == 0 ? TimePoint::max() : TimePoint(1ms * (random() % 20));
      const TimerId timer{deadline, started_timers.size() + 1};
      queue.InsertTimer(timer, [&, timer] { fired_sequence = timer.sequence; });
      expected_timers.insert(timer);
      started_timers.push_back(timer);
    } else {
      // The first timer, or a recent one that may have been extracted already.
      const size_t age = random() % std::min<size_t>(started_timers.size(), 16);
      const TimerId timer =
          random() % 2 == 0 ? queue.FindFirstTimer() : started_timers.rbegin()[ptrdiff_t(age)];
      Callback callback = queue.ExtractTimer(timer);
      ASSERT_EQ(callback != nullptr, expected_timers.erase(timer) == 1);
      if (callback != nullptr) {
        callback();
        ASSERT_EQ(fired_sequence, timer.sequence);
      }
    }
    ASSERT_EQ(queue.FindFirstTimer(),
              expected_timers.empty() ? TimerQueue::kNoTimer : *expected_timers.begin());
  }
}

}  // namespace
}  // namespace waybill::internal
