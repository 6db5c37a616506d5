#include "runtime/event_loop.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <latch>
#include <set>
#include <thread>

#include "runtime/read_priority.h"

namespace waybill {
namespace {

using testing::ElementsAre;

class EventLoopTest : public testing::Test {
 protected:
  EventLoop loop_;
  Clock& clock_ = loop_.GetRuntime().clock;
  WorkerPool& workers_ = loop_.GetRuntime().workers;
};

TEST_F(EventLoopTest, RunsTimersInDeadlineOrderAndNeverEarly) {
  const TimePoint start_time = clock_.GetTime();
  std::vector<int> order;
  const auto start_timer = [&](int delay_ms) {
    const TimePoint deadline = start_time + delay_ms * 1ms;
    return clock_.StartTimer(deadline, [&, delay_ms, deadline] {
      EXPECT_GE(clock_.GetTime(), deadline);
      order.push_back(delay_ms);
      if (order.size() == 3) loop_.RequestStop();
    });
  };
  clock_.StartTimer(TimePoint::max(), [] { ADD_FAILURE(); });
  for (const int delay_ms : {30, -5, 10}) start_timer(delay_ms);
  clock_.CancelTimer(start_timer(-10));
  clock_.CancelTimer(start_timer(20));
  EXPECT_TRUE(order.empty());
  loop_.Run();
  EXPECT_THAT(order, ElementsAre(-5, 10, 30));
}

TEST_F(EventLoopTest, MeasuresTheDelayOfTimersThatWaited) {
  // The first was overdue from its start, so it says nothing about the loop.
  clock_.StartTimer(clock_.GetTime() - 1h, [&] {
    clock_.StartTimer(clock_.GetTime(), [&] { loop_.RequestStop(); });
    std::this_thread::sleep_for(20ms);
  });
  loop_.Run();
  EXPECT_EQ(loop_.GetTimerDelays().GetCount(), 1);
  EXPECT_GE(loop_.GetTimerDelays().sum, 20ms);
}

Task<> SleepInThePast(Clock& clock) {
  while (true) co_await SleepUntil(clock, TimePoint());
}

TEST_F(EventLoopTest, WakesForATimerThatFollowsACancelledOne) {
  for (const Duration cancelled_delay : {2ms, 20ms}) {
    const TimerId cancelled = clock_.StartTimer(clock_.GetTime() + cancelled_delay, [] {});
    // The job makes the loop wait once, which arms the kernel timer.
    loop_.RunTask(RunOnWorker(workers_, Lane::kCompute, [] { return 0; }));
    clock_.CancelTimer(cancelled);
    const TimePoint deadline = clock_.GetTime() + 30ms;
    clock_.StartTimer(deadline, [&] { loop_.RequestStop(); });
    loop_.Run();
    EXPECT_GE(clock_.GetTime(), deadline);
  }
}

TEST_F(EventLoopTest, OverdueTimersDoNotStarveOtherEvents) {
  TaskScope scope;
  scope.Spawn(SleepInThePast(clock_));
  EXPECT_EQ(loop_.RunTask(RunOnWorker(workers_, Lane::kCompute, [] { return 1; })), 1);
  Signal signal;
  EXPECT_FALSE(
      loop_.RunTask(signal.WaitUntil(clock_, clock_.GetTime() + 5ms, [] { return false; })));
}

TEST_F(EventLoopTest, StopBeforeRunEndsOnlyThatRun) {
  bool has_fired = false;
  clock_.StartTimer(clock_.GetTime(), [&] {
    has_fired = true;
    loop_.RequestStop();
  });
  loop_.RequestStop();
  loop_.Run();
  EXPECT_FALSE(has_fired);
  loop_.Run();
  EXPECT_TRUE(has_fired);
}

TEST_F(EventLoopTest, CallsTheTerminationHandlerForEachSignal) {
  int call_count = 0;
  loop_.SetTerminationHandler([&] {
    ++call_count;
    loop_.RequestStop();
  });
  for (const int signal_number : {SIGTERM, SIGINT}) {
    ASSERT_EQ(raise(signal_number), 0);
    loop_.Run();
  }
  EXPECT_EQ(call_count, 2);
}

TEST_F(EventLoopTest, RunsJobsOnFewWorkersAndCompletesThemOnTheLoop) {
  constexpr int kJobCount = 20'000;
  const std::thread::id loop_thread = std::this_thread::get_id();
  std::set<std::thread::id> worker_threads;
  int destroyed_count = 0;
  for (int index = 0; index < kJobCount; ++index) {
    const std::shared_ptr<std::thread::id> worker_thread(new std::thread::id, [&](auto* id) {
      EXPECT_EQ(std::this_thread::get_id(), loop_thread);
      delete id;
      if (++destroyed_count == kJobCount) loop_.RequestStop();
    });
    workers_.SubmitJob(
        Lane::kCompute, [worker_thread] { *worker_thread = std::this_thread::get_id(); },
        [&, id = worker_thread.get()] { worker_threads.insert(*id); });
  }
  loop_.Run();
  EXPECT_FALSE(worker_threads.contains(loop_thread));
  EXPECT_THAT(worker_threads.size(), testing::AllOf(testing::Ge(1), testing::Le(16)));
}

TEST_F(EventLoopTest, BlockedJobsDelayNeitherOtherLanesNorTheirOwn) {
  const auto release = std::make_shared<std::latch>(1);
  const auto block_thread = [&](Lane lane) {
    workers_.SubmitJob(lane, [release] { release->wait(); }, [] {});
  };
  for (int count = 0; count < 100; ++count) block_thread(Lane::kRead);
  for (int count = 0; count < 3; ++count) block_thread(Lane::kBackground);
  EXPECT_EQ(loop_.RunTask(RunOnWorker(workers_, Lane::kSync, [] { return 1; })), 1);
  EXPECT_EQ(loop_.RunTask(RunOnWorker(workers_, Lane::kBackground, [] { return 2; })), 2);
  release->count_down();
}

TEST_F(EventLoopTest, EachLaneHasOneReadWhileADuplicateCheckRuns) {
  const auto start = std::make_shared<std::latch>(1);
  const auto release = std::make_shared<std::latch>(1);
  workers_.SubmitJob(
      Lane::kDuplicateCheck,
      [start, release] {
        start->count_down();
        release->wait();
      },
      [] {});
  start->wait();
  const auto read_count = std::make_shared<std::atomic<int>>();
  const auto end_reads = std::make_shared<std::latch>(1);
  for (const Lane lane : {Lane::kRead, Lane::kRead, Lane::kRead, Lane::kBackground}) {
    const auto read = [read_count, end_reads] {
      const internal::ReadPriority::ReadSlot slot;
      ++*read_count;
      end_reads->wait();
    };
    workers_.SubmitJob(lane, read, [] {});
  }
  while (*read_count < 2) std::this_thread::yield();
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(*read_count, 2);
  release->count_down();
  while (*read_count < 4) std::this_thread::yield();
  end_reads->count_down();
}

TEST_F(EventLoopTest, LowersOnlyTheBackgroundPriority) {
  const auto get_nice_value = [] { return getpriority(PRIO_PROCESS, 0); };
  const int initial_value = get_nice_value();
  EXPECT_EQ(loop_.RunTask(RunOnWorker(workers_, Lane::kBackground, get_nice_value)),
            std::min(initial_value + 10, 19));
  EXPECT_EQ(loop_.RunTask(RunOnWorker(workers_, Lane::kSync, get_nice_value)), initial_value);
}

TEST(EventLoopDestructionTest, WaitsForRunningJobsAndRunsNoCompletion) {
  std::latch has_started(1);
  std::atomic<bool> has_finished = false;
  const auto owned_value = std::make_shared<int>();
  {
    EventLoop loop;
    loop.GetRuntime().workers.SubmitJob(
        Lane::kSync,
        [&] {
          has_started.count_down();
          std::this_thread::sleep_for(20ms);
          has_finished = true;
        },
        [owned_value] { ADD_FAILURE(); });
    has_started.wait();
  }
  EXPECT_TRUE(has_finished);
  EXPECT_EQ(owned_value.use_count(), 1);
}

}  // namespace
}  // namespace waybill
