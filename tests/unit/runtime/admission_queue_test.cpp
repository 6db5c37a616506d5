#include "runtime/admission_queue.h"

#include <gmock/gmock.h>

#include <random>

#include "runtime/loop_admission.h"
#include "simulation/world/world.h"

namespace waybill {
namespace {

class AdmissionQueueTest : public testing::Test {
 protected:
  struct Outcome {
    uint64_t flow_id;
    bool is_admitted;
    Duration wait;
  };

  Task<> UseResource(AdmissionRequest request, Duration hold_time) {
    const TimePoint start_time = clock_.GetTime();
    const auto ticket = co_await queue_.Acquire(request);
    outcomes_.push_back({request.flow_id, ticket.ok(), clock_.GetTime() - start_time});
    if (ticket.ok()) {
      co_await SleepFor(clock_, hold_time);
    } else {
      EXPECT_EQ(GetReason(ticket.status()), ErrorReason::kOverloaded);
      EXPECT_EQ(GetWriteOutcome(ticket.status()), WriteOutcome::kNotApplied);
    }
  }

  // The capacity is 200 such requests a second.
  Task<> OfferLoad(uint64_t flow_id, int requests_per_second) {
    while (true) {
      tasks_.Spawn(UseResource({.flow_id = flow_id}, 20ms));
      co_await SleepFor(clock_, Duration(1s) / requests_per_second);
    }
  }

  std::vector<Duration> ListWaits(uint64_t flow_id, bool is_admitted) const {
    std::vector<Duration> waits;
    for (const Outcome& outcome : outcomes_) {
      if (outcome.flow_id == flow_id && outcome.is_admitted == is_admitted) {
        waits.push_back(outcome.wait);
      }
    }
    return waits;
  }

  void MeasureSteadyState() {
    world_.RunFor(3s);
    outcomes_.clear();
    world_.RunFor(10s);
  }

  World world_;
  Clock& clock_ = world_.AddProcess("node").GetRuntime().clock;
  AdmissionQueue queue_{clock_, "the disk", 4, 1s};
  std::vector<Outcome> outcomes_;
  TaskScope tasks_;
};

using testing::Each;
using testing::IsEmpty;
using testing::Le;

TEST_F(AdmissionQueueTest, OverloadKeepsTheRateAndRefusesOnArrival) {
  tasks_.Spawn(OfferLoad(1, 1600));
  MeasureSteadyState();
  EXPECT_NEAR(double(ListWaits(1, true).size()), 2000, 40);
  EXPECT_THAT(ListWaits(1, true), Each(Le(550ms)));
  EXPECT_GT(ListWaits(1, false).size(), 10'000);
  EXPECT_THAT(ListWaits(1, false), Each(0ms));
}

TEST_F(AdmissionQueueTest, HeavyFlowsShareEquallyAndALightOneNeverWaits) {
  tasks_.Spawn(OfferLoad(1, 2000));
  tasks_.Spawn(OfferLoad(2, 300));
  tasks_.Spawn(OfferLoad(3, 10));
  MeasureSteadyState();
  EXPECT_NEAR(double(ListWaits(1, true).size()), 1000, 40);
  EXPECT_NEAR(double(ListWaits(2, true).size()), 1000, 40);
  EXPECT_THAT(ListWaits(3, true), testing::AllOf(testing::Not(IsEmpty()), Each(0ms)));
  EXPECT_THAT(ListWaits(3, false), IsEmpty());
}

TEST_F(AdmissionQueueTest, StalledResourceRefusesAtTheDeadlineOrTheMaximumDelay) {
  tasks_.Spawn(UseResource({.cost = 100, .flow_id = 2}, 1h));
  tasks_.Spawn(UseResource({.flow_id = 2, .deadline = clock_.GetTime() + 30ms}, 1ms));
  tasks_.Spawn(UseResource({.flow_id = 2}, 1ms));
  world_.RunFor(2s);
  const std::vector<Duration> waits = ListWaits(2, false);
  ASSERT_EQ(waits.size(), 2);
  EXPECT_NEAR(waits[0] / 1.0ms, 30, 2);
  EXPECT_NEAR(waits[1] / 1.0ms, 1000, 2);
}

TEST_F(AdmissionQueueTest, CheapFlowKeepsMovingBesideStalledCostlyRequests) {
  tasks_.Spawn(UseResource({.cost = 100, .flow_id = 1}, 1h));
  for (int count = 0; count < 20; ++count) tasks_.Spawn(UseResource({.flow_id = 2}, 5ms));
  world_.RunFor(100ms);
  EXPECT_EQ(ListWaits(2, true).size(), 20);
}

TEST_F(AdmissionQueueTest, ExpiredRequestIsRefusedAlthoughThereIsRoom) {
  EXPECT_FALSE(world_.RunTask(queue_.Acquire({.deadline = clock_.GetTime()})).ok());
}

TEST_F(AdmissionQueueTest, RandomCancellationsLeakNothing) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<TaskScope> scopes(16);
    for (int step = 0; step < 300; ++step) {
      TaskScope& scope = scopes[random() % scopes.size()];
      scope.Spawn(UseResource({random() % 4, random() % 5, clock_.GetTime() + random() % 90 * 1ms},
                              random() % 30 * 1ms));
      if (random() % 4 == 0) scopes[random() % scopes.size()].CancelTasks();
      if (random() % 16 == 0) queue_.SetCapacity(1 + random() % 8);
      ASSERT_TRUE(queue_.GetWaiterCount() == 0 || queue_.GetUsedCapacity() >= queue_.GetCapacity());
      if (random() % 2 == 0) world_.RunFor(random() % 5 * 1ms);
    }
    world_.RunFor(200ms);
    ASSERT_EQ(queue_.GetUsedCapacity(), 0) << seed;
    ASSERT_EQ(queue_.GetWaiterCount(), 0) << seed;
  }
}

TEST_F(AdmissionQueueTest, LoopStartsAFewLookupsInEachIteration) {
  LoopAdmission admission(clock_);
  int start_count = 0;
  while (admission.TryStart()) ++start_count;
  EXPECT_EQ(start_count, 8);
  EXPECT_EQ(world_.RunTask(admission.WaitForStart({})), OkStatus());
}

}  // namespace
}  // namespace waybill
