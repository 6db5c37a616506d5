// Gateways in front of a model of the cluster: one queue, and a fixed latency.
#include "http/request_admission.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "simulation/world/world.h"

namespace waybill {
namespace {

constexpr size_t kBatchSize = 330'000;
constexpr Duration kClientTimeout = 2s;

class RequestAdmissionTest : public testing::Test {
 protected:
  struct Producer {
    std::string host;
    // Of the first shard, which fails its events. The others confirm theirs.
    std::optional<Duration> failure_delay;
    bool has_other_shards = true;
    bool follows_advice = false;
    Duration event_age{};
    Duration max_refusal_latency{};
    std::vector<Duration> latencies;
    size_t refusal_count = 0;
    size_t timeout_count = 0;
  };

  void AddGateways(int count) {
    while (count-- > 0) gateways_.emplace_back(clock_);
  }

  // The cluster also works for a client that has left, until its own deadline.
  Task<> SendBatch(Producer& producer, Duration age, Future<Duration> retry_delay) {
    const TimePoint start_time = clock_.GetTime();
    ConnectionAdmission connection(gateways_[runtime_.random() % gateways_.size()], producer.host);
    if (!(co_await connection.AdmitWrite({}, kBatchSize, age)).ok()) {
      const Duration advice = co_await connection.DelayRefusal();
      ++producer.refusal_count;
      producer.max_refusal_latency =
          std::max(producer.max_refusal_latency, clock_.GetTime() - start_time);
      co_return retry_delay.SetValue(producer.follows_advice ? std::max<Duration>(advice, 50ms)
                                                             : 5ms);
    }
    connection.RecordBodyEnd(age);
    if (busy_end_time_ > clock_.GetTime() + 2 * kClientTimeout) co_await SleepFor(clock_, 1h);
    busy_end_time_ = std::max(busy_end_time_, clock_.GetTime()) + service_time_;
    co_await SleepUntil(clock_, busy_end_time_ + base_latency_);
    ServerResponse response;
    if (producer.failure_delay) {
      response = {.status_code = 503, .confirmation_time = clock_.GetTime()};
      if (!producer.has_other_shards) response.confirmation_time.reset();
      co_await SleepFor(clock_, *producer.failure_delay);
    }
    connection.RecordResponse(response);
    producer.latencies.push_back(clock_.GetTime() - start_time);
    retry_delay.SetValue(0s);
  }

  // Returns whether the batch was saved.
  Task<bool> AttemptBatch(Producer& producer, Duration age = {}) {
    const Future<Duration> retry_delay;
    TaskScope attempt;
    attempt.Spawn(SendBatch(producer, age + producer.event_age, retry_delay));
    if (!co_await retry_delay.WaitUntil(clock_, clock_.GetTime() + kClientTimeout)) {
      ++producer.timeout_count;
    } else if (const Duration delay = co_await retry_delay.TakeValue(); delay > 0s) {
      co_await SleepFor(clock_, delay);
    } else {
      co_return true;
    }
    co_return false;
  }

  Task<> OfferBatch(Producer& producer) { co_await AttemptBatch(producer); }

  // Each batch has current events, and is repeated until it is saved.
  Task<> RunRetryingClient(Producer& producer, std::vector<Duration>& waits) {
    while (true) {
      const TimePoint start_time = clock_.GetTime();
      while (!co_await AttemptBatch(producer, clock_.GetTime() - start_time)) {
      }
      waits.push_back(clock_.GetTime() - start_time);
    }
  }

  Task<> RunLookupClient(size_t& lookup_count) {
    while (true) {
      if ((co_await gateways_[0].lookups.WaitForStart({})).ok()) ++lookup_count;
      co_await SleepFor(clock_, 10ms);
    }
  }

  // Returns the lookups a second that one gateway starts for ten clients.
  size_t MeasureLookupRate() {
    world_.RunFor(3s);
    size_t lookup_count = 0;
    TaskScope clients;
    for (int count = 0; count < 10; ++count) clients.Spawn(RunLookupClient(lookup_count));
    world_.RunFor(5s);
    return lookup_count / 5;
  }

  Task<> RunClient(Producer& producer) {
    while (true) co_await AttemptBatch(producer);
  }

  Task<> OfferLoad(Producer& producer, int batches_per_second) {
    std::exponential_distribution<double> interval(batches_per_second);
    while (true) {
      tasks_.Spawn(OfferBatch(producer));
      co_await SleepFor(clock_, int64_t(interval(runtime_.random) * 1e6) * 1us);
    }
  }

  void StartFlood(int client_count = 512) {
    while (client_count-- > 0) tasks_.Spawn(RunClient(heavy_));
  }

  // Returns the batches a second that the producers have saved, once the limits have settled.
  double MeasureGoodput() {
    world_.RunFor(15s);
    for (Producer* producer : {&heavy_, &light_}) {
      *producer = {producer->host, producer->failure_delay, producer->has_other_shards,
                   producer->follows_advice, producer->event_age};
    }
    world_.RunFor(20s);
    return double(heavy_.latencies.size() + light_.latencies.size()) / 20;
  }

  World world_;
  SimulatedProcess& process_ = world_.AddProcess("node");
  Runtime& runtime_ = process_.GetRuntime();
  Clock& clock_ = runtime_.clock;
  Duration service_time_ = 5ms;
  Duration base_latency_ = 10ms;
  TimePoint busy_end_time_;
  std::deque<RequestAdmission> gateways_;
  Producer heavy_{"10.0.0.1"};
  Producer light_{"10.0.0.2"};
  TaskScope tasks_;
};

TEST_F(RequestAdmissionTest, FloodKeepsTheRateAndBarelyDelaysALightProducer) {
  AddGateways(6);
  StartFlood();
  tasks_.Spawn(OfferLoad(light_, 10));
  EXPECT_GE(MeasureGoodput(), 195);
  EXPECT_EQ(heavy_.timeout_count + light_.timeout_count + light_.refusal_count, 0);
  std::ranges::sort(light_.latencies);
  EXPECT_LE(light_.latencies[light_.latencies.size() * 99 / 100] / 1ms, 250);
}

TEST_F(RequestAdmissionTest, RefusalsStayAShareOfTheUsefulWork) {
  AddGateways(6);
  StartFlood(2000);
  // A tenth of the useful work, and of each idle event loop.
  const double goodput = MeasureGoodput();
  EXPECT_GE(goodput, 195);
  EXPECT_LE(double(heavy_.refusal_count) / 20, 16.5 * goodput + 6 * 1100);
}

TEST_F(RequestAdmissionTest, ManyGatewaysKeepTheRateOfAStarvedCluster) {
  AddGateways(144);
  service_time_ = 10ms;
  StartFlood();
  EXPECT_GE(MeasureGoodput(), 90);
}

TEST_F(RequestAdmissionTest, RateFollowsASuddenLossOfCapacityAndItsReturn) {
  AddGateways(12);
  StartFlood();
  world_.RunFor(5s);
  service_time_ = 100ms;
  EXPECT_GE(MeasureGoodput(), 9);
  service_time_ = 5ms;
  world_.RunFor(4s);
  heavy_.latencies.clear();
  world_.RunFor(1s);
  EXPECT_GE(heavy_.latencies.size(), 180);
}

TEST_F(RequestAdmissionTest, HighLatencyWithoutQueueingLimitsNothing) {
  AddGateways(3);
  service_time_ = 1ms;
  tasks_.Spawn(OfferLoad(light_, 200));
  world_.RunFor(5s);
  base_latency_ = 400ms;
  EXPECT_GE(MeasureGoodput(), 190);
  EXPECT_EQ(light_.refusal_count, 0);
}

TEST_F(RequestAdmissionTest, ShortSlowdownMakesNoBatchWaitForAdmission) {
  AddGateways(48);
  service_time_ = 100us;
  tasks_.Spawn(OfferLoad(light_, 1000));
  for (int repetition = 0; repetition < 4; ++repetition) {
    world_.RunFor(3s);
    const Duration normal_latency = std::exchange(base_latency_, 200ms);
    world_.RunFor(1500ms);
    base_latency_ = normal_latency;
  }
  world_.RunFor(3s);
  EXPECT_EQ(light_.refusal_count + light_.timeout_count, 0);
  EXPECT_LE(std::ranges::max(light_.latencies) / 1ms, 300);
}

TEST_F(RequestAdmissionTest, LongSlowdownMakesNoBatchWaitForAdmission) {
  AddGateways(48);
  service_time_ = 100us;
  tasks_.Spawn(OfferLoad(light_, 1000));
  world_.RunFor(3s);
  base_latency_ = 200ms;
  world_.RunFor(8s);
  EXPECT_EQ(light_.refusal_count + light_.timeout_count, 0);
  EXPECT_LE(std::ranges::max(light_.latencies) / 1ms, 300);
}

TEST_F(RequestAdmissionTest, ClientsThatFollowTheAdviceAreRefusedQuickly) {
  AddGateways(6);
  heavy_.follows_advice = true;
  StartFlood(2000);
  EXPECT_GE(MeasureGoodput(), 195);
  EXPECT_GT(heavy_.refusal_count, 1000);
  EXPECT_LE(heavy_.max_refusal_latency / 1ms, 100);
}

TEST_F(RequestAdmissionTest, FailedShardDoesNotLimitTheOthers) {
  AddGateways(3);
  service_time_ = 1ms;
  light_.failure_delay = 1500ms;
  tasks_.Spawn(OfferLoad(light_, 200));
  EXPECT_GE(MeasureGoodput(), 190);
  EXPECT_EQ(light_.refusal_count, 0);
}

TEST_F(RequestAdmissionTest, BatchesForAFailedShardDoNotDelayOthersOfTheSameProducer) {
  AddGateways(1);
  heavy_ = {.host = light_.host, .failure_delay = 1800ms, .has_other_shards = false};
  StartFlood(4);
  world_.RunFor(10s);
  tasks_.Spawn(OfferLoad(light_, 2));
  world_.RunFor(10s);
  EXPECT_EQ(light_.refusal_count, 0);
  ASSERT_FALSE(light_.latencies.empty());
  EXPECT_LE(std::ranges::max(light_.latencies) / 1ms, 50);
}

TEST_F(RequestAdmissionTest, OneSlowSecondDoesNotShrinkTheLimitsForGood) {
  AddGateways(144);
  service_time_ = 500us;
  base_latency_ = 1s;
  tasks_.Spawn(OfferLoad(light_, 500));
  world_.RunFor(1500ms);
  base_latency_ = 300ms;
  world_.RunFor(10s);
  EXPECT_LT(light_.refusal_count + light_.timeout_count, light_.latencies.size() / 100);
}

TEST_F(RequestAdmissionTest, RefusedBatchIsPreferredWhenItReturns) {
  AddGateways(12);
  std::vector<Duration> waits;
  for (int count = 0; count < 512; ++count) tasks_.Spawn(RunRetryingClient(heavy_, waits));
  world_.RunFor(60s);
  tasks_.CancelTasks();
  EXPECT_GT(heavy_.refusal_count, 1000);
  EXPECT_GE(waits.size(), 60 * 190);
  // Without any order, the mean is the same: 512 clients share 200 batches a second.
  EXPECT_LE(std::ranges::max(waits) / 1ms, 4 * 512 * 1000 / 200);
}

TEST_F(RequestAdmissionTest, LookupsYieldOnlyToLiveBatchesThatLackCpuTime) {
  AddGateways(1);
  base_latency_ = 300ms;
  process_.SetRunQueueDelay(2ms);
  EXPECT_GT(MeasureLookupRate(), 900) << "without batches";

  heavy_.event_age = 3h;
  tasks_.Spawn(OfferLoad(heavy_, 5));
  EXPECT_GT(MeasureLookupRate(), 900) << "beside a backfill";

  tasks_.Spawn(RunClient(light_));
  EXPECT_THAT(MeasureLookupRate(), testing::AllOf(testing::Gt(10), testing::Lt(50)));
  EXPECT_EQ(light_.refusal_count, 0);

  process_.SetRunQueueDelay(100us);
  EXPECT_GT(MeasureLookupRate(), 900) << "beside a slow disk";

  process_.SetRunQueueDelay(2ms);
  base_latency_ = 10ms;
  EXPECT_GT(MeasureLookupRate(), 900) << "beside fast batches";
}

TEST_F(RequestAdmissionTest, BackfillYieldsBeforeLookups) {
  AddGateways(1);
  service_time_ = 1ms;
  base_latency_ = 70ms;
  process_.SetRunQueueDelay(2ms);
  heavy_.event_age = 3h;
  StartFlood(4);
  EXPECT_GT(MeasureGoodput(), 50);

  tasks_.Spawn(RunClient(light_));
  MeasureGoodput();
  EXPECT_THAT(heavy_.latencies.size(), testing::AllOf(testing::Gt(20), testing::Lt(20 * 10)));
  EXPECT_EQ(light_.refusal_count, 0);
  EXPECT_GT(MeasureLookupRate(), 900);
}

TEST_F(RequestAdmissionTest, BackfillYieldsToLiveBatchesOnAnotherMachinesShortage) {
  AddGateways(96);
  service_time_ = 700us;
  base_latency_ = 60ms;
  heavy_.event_age = 3h;
  StartFlood();
  tasks_.Spawn(OfferLoad(light_, 1000));
  EXPECT_GE(MeasureGoodput(), 0.9 / 700e-6);
  EXPECT_LT(light_.refusal_count + light_.timeout_count, light_.latencies.size() / 1000);
  std::ranges::sort(light_.latencies);
  EXPECT_LE(light_.latencies.back(), 3 * light_.latencies[light_.latencies.size() / 2]);
}

TEST_F(RequestAdmissionTest, OnlyAConnectionThatIsMostlyIdleIsSparse) {
  AddGateways(1);
  const auto is_sparse = [this](Duration busy_time, Duration idle_time, bool is_refused) {
    ConnectionAdmission connection(gateways_[0], light_.host);
    for (int count = 0; count < 3; ++count, world_.RunFor(idle_time)) {
      connection.RecordRequestStart();
      world_.RunFor(busy_time);
      connection.RecordResponse({.status_code = is_refused ? 429 : 200});
    }
    connection.RecordRequestStart();
    return connection.IsSparse();
  };
  EXPECT_TRUE(is_sparse(100ms, 500ms, false));
  EXPECT_FALSE(is_sparse(100ms, 5ms, false));
  EXPECT_FALSE(is_sparse(1ms, 500ms, true));
  EXPECT_FALSE(ConnectionAdmission(gateways_[0], light_.host).IsSparse());
}

}  // namespace
}  // namespace waybill
