#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/signal.h"
#include "runtime/task.h"
#include "runtime/worker_pool.h"
#include "simulation/world/world.h"

namespace waybill {
namespace {

using testing::ElementsAre;

Task<std::unique_ptr<int>> ReturnPointer(int value) { co_return std::make_unique<int>(value); }

Task<> Increment(int& counter) {
  ++counter;
  co_return;
}

Task<> IncrementRepeatedly(int& counter, int count) {
  for (; count > 0; --count) co_await Increment(counter);
}

// The frames hold a reference to owned_value, whose use count shows whether they exist.
Task<> WaitAtDepth(Signal& signal, int depth, std::shared_ptr<int> owned_value) {
  if (depth == 0) {
    co_await signal.Wait();
  } else {
    co_await WaitAtDepth(signal, depth - 1, owned_value);
  }
  ++*owned_value;
}

Task<> WaitThenRun(Signal& signal, Callback callback) {
  co_await signal.Wait();
  callback();
}

Task<> SleepThenIncrement(Clock& clock, Duration duration, int& counter) {
  co_await SleepFor(clock, duration);
  ++counter;
}

class CoroutineTest : public testing::Test {
 protected:
  World world_;
  Runtime& runtime_ = world_.AddProcess("process").GetRuntime();
  Clock& clock_ = runtime_.clock;
  Signal signal_;
  std::shared_ptr<int> owned_value_ = std::make_shared<int>();
  int counter_ = 0;
  TaskScope scope_;
};

TEST_F(CoroutineTest, TaskReturnsAMoveOnlyValue) {
  EXPECT_EQ(*world_.RunTask(ReturnPointer(7)), 7);
}

TEST_F(CoroutineTest, TaskStartsOnlyWhenSpawned) {
  Task<> task = Increment(counter_);
  EXPECT_EQ(counter_, 0);
  scope_.Spawn(std::move(task));
  EXPECT_EQ(counter_, 1);
  EXPECT_TRUE(scope_.IsEmpty());
}

TEST_F(CoroutineTest, UnstartedTaskDestroysItsArguments) {
  {
    const Task<> task = WaitAtDepth(signal_, 0, owned_value_);
    EXPECT_EQ(owned_value_.use_count(), 2);
  }
  EXPECT_EQ(owned_value_.use_count(), 1);
}

TEST_F(CoroutineTest, SynchronousCompletionsDoNotGrowTheStack) {
  scope_.Spawn(IncrementRepeatedly(counter_, 1'000'000));
  EXPECT_EQ(counter_, 1'000'000);
}

TEST_F(CoroutineTest, CancellationDestroysNestedFramesWithoutResumingThem) {
  scope_.Spawn(WaitAtDepth(signal_, 3, owned_value_));
  EXPECT_EQ(owned_value_.use_count(), 5);
  scope_.CancelTasks();
  signal_.NotifyAll();
  RunReadyCoroutines();
  EXPECT_EQ(owned_value_.use_count(), 1);
  EXPECT_EQ(*owned_value_, 0);
}

TEST_F(CoroutineTest, NotificationResumesWaitersLaterAndInOrder) {
  std::vector<int> order;
  for (const int id : {1, 2, 3})
    scope_.Spawn(WaitThenRun(signal_, [&, id] { order.push_back(id); }));
  signal_.NotifyAll();
  EXPECT_TRUE(order.empty());
  RunReadyCoroutines();
  EXPECT_THAT(order, ElementsAre(1, 2, 3));
  EXPECT_TRUE(scope_.IsEmpty());
}

TEST_F(CoroutineTest, ReadyTaskCanBeCancelledByAnEarlierOne) {
  TaskScope other_scope;
  scope_.Spawn(WaitThenRun(signal_, [&] { other_scope.CancelTasks(); }));
  other_scope.Spawn(WaitAtDepth(signal_, 1, owned_value_));
  signal_.NotifyAll();
  RunReadyCoroutines();
  EXPECT_TRUE(other_scope.IsEmpty());
  EXPECT_EQ(*owned_value_, 0);
}

TEST_F(CoroutineTest, SignalMayBeDestroyedBeforeItsWaiters) {
  auto signal = std::make_unique<Signal>();
  scope_.Spawn(WaitThenRun(*signal, [&] { counter_ += 1; }));
  signal->NotifyAll();
  scope_.Spawn(WaitThenRun(*signal, [&] { counter_ += 10; }));
  signal.reset();
  RunReadyCoroutines();
  scope_.CancelTasks();
  EXPECT_EQ(counter_, 1);
}

TEST_F(CoroutineTest, CancelledSleepRemovesItsTimer) {
  scope_.Spawn(SleepThenIncrement(clock_, 1s, counter_));
  scope_.CancelTasks();
  const uint64_t event_count = world_.GetEventCount();
  world_.RunFor(2s);
  EXPECT_EQ(counter_, 0);
  EXPECT_EQ(world_.GetEventCount(), event_count);
}

TEST_F(CoroutineTest, PredicateWaitEndsAtThePredicateOrTheDeadline) {
  const auto is_two = [&] { return counter_ == 2; };
  const TimePoint deadline = clock_.GetTime() + 1s;
  EXPECT_FALSE(world_.RunTask(signal_.WaitUntil(clock_, deadline, is_two)));
  EXPECT_GE(clock_.GetTime(), deadline);

  std::optional<bool> result;
  scope_.Spawn(World::StoreResult(signal_.WaitUntil(clock_, deadline + 1h, is_two), result));
  for (counter_ = 1; counter_ <= 2; ++counter_) {
    EXPECT_EQ(result, std::nullopt);
    signal_.NotifyAll();
    RunReadyCoroutines();
  }
  EXPECT_EQ(result, true);
}

TEST_F(CoroutineTest, FutureKeepsItsFirstValue) {
  const Future<int> future;
  EXPECT_FALSE(world_.RunTask(future.WaitUntil(clock_, clock_.GetTime() + 1s)));
  future.SetValue(1);
  future.SetValue(2);
  EXPECT_TRUE(world_.RunTask(future.WaitUntil(clock_, clock_.GetTime())));
  EXPECT_EQ(world_.RunTask(future.TakeValue()), 1);
}

TEST_F(CoroutineTest, FutureWaiterOutlivesTheFuture) {
  std::optional<int> result;
  {
    const Future<int> future;
    scope_.Spawn(World::StoreResult(future.TakeValue(), result));
    future.SetValue(5);
  }
  RunReadyCoroutines();
  EXPECT_EQ(result, 5);
}

TEST_F(CoroutineTest, WorkerJobRunsBeforeItsTaskIsAwaited) {
  Task<int> task = RunOnWorker(runtime_.workers, Lane::kCompute, [&] { return ++counter_; });
  world_.RunFor(1s);
  EXPECT_EQ(counter_, 1);
  EXPECT_EQ(world_.RunTask(std::move(task)), 1);
}

TEST_F(CoroutineTest, WorkerJobOutlivesItsCancelledTask) {
  std::optional<std::shared_ptr<int>> result;
  auto increment = [value = owned_value_] {
    ++*value;
    return value;
  };
  scope_.Spawn(
      World::StoreResult(RunOnWorker(runtime_.workers, Lane::kRead, std::move(increment)), result));
  scope_.CancelTasks();
  world_.RunFor(1s);
  EXPECT_EQ(*owned_value_, 1);
  EXPECT_EQ(owned_value_.use_count(), 1);
  EXPECT_EQ(result, std::nullopt);
}

}  // namespace
}  // namespace waybill
