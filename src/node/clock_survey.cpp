#include "node/clock_survey.h"

#include <algorithm>
#include <map>

#include "coordinator/median_wall_times.h"
#include "coordinator/retention_checks.h"
#include "manifest/retention.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kMinSurveyInterval = 1s;
constexpr Duration kSurveyIntervalPerProcess = 30ms;
// A dry run makes the appender scan its manifests.
constexpr Duration kDryRunInterval = 1min;
constexpr Duration kConflictDryRunInterval = 10s;

struct WallTimeSample {
  int64_t ComputeTimeUs(TimePoint now) const { return time_us + (now - receive_time) / 1us; }

  int64_t time_us = 0;
  TimePoint receive_time;
};

// By the id of each running node. An older release reports its clock only to the appender.
using NodeSamples = std::map<NodeId, std::optional<WallTimeSample>>;

Task<StatusOr<proto::WallTimeResponse>> HandleWallTime(const Clock& clock) {
  proto::WallTimeResponse response;
  response.set_wall_time_us(clock.GetWallTimeUs());
  co_return response;
}

Task<> AddNodeSample(Clock& clock, RpcClient& rpc, const proto::Process& node,
                     NodeSamples& samples) {
  const auto response =
      co_await rpc.Call(kWallTimeMethod, {node.rpc_address(), node.id()}, {}, kCallTimeout);
  if (response.ok()) samples[node.id()] = {response->wall_time_us(), clock.GetTime()};
  if (absl::IsUnimplemented(response.status())) samples[node.id()] = std::nullopt;
}

// The planned cutoff reveals the lower of the appender's clock and the running nodes' median.
// Returns nothing if that is the time with which upgraded nodes hold the cutoff, and so no clock.
Task<StatusOr<std::optional<WallTimeSample>>> FetchAppenderSample(Clock& clock,
                                                                  CoordinatorClient& coordinators,
                                                                  uint64_t retention_revision) {
  proto::UpdateRetentionRequest request;
  request.set_is_dry_run(true);
  request.set_duration_us(kMinRetentionUs);
  request.set_expected_revision(retention_revision);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await coordinators.Call(kUpdateRetentionMethod, request));
  const int64_t time_us = response.plan().retention().cutoff_us() + kMinRetentionUs;
  const proto::Retention& retention = response.retention();
  if (time_us == retention.cutoff_us() + retention.duration_us()) co_return std::nullopt;
  co_return WallTimeSample{time_us, clock.GetTime()};
}

// The appender's clock alone, which no node can hold.
Task<StatusOr<WallTimeSample>> FetchStatusSample(Clock& clock, CoordinatorClient& coordinators) {
  CO_ASSIGN_OR_RETURN(const auto status, co_await coordinators.Call(kClusterStatusMethod, {}));
  co_return WallTimeSample{status.time_us(), clock.GetTime()};
}

Task<ClockSurvey> SurveyClocks(Clock& clock, RpcClient& rpc, SharedTopology topology,
                               NodeId node_id) {
  NodeSamples samples;
  size_t node_count = 0;
  TaskGroup calls;
  for (const proto::Process& process : topology->GetMessage().processes()) {
    if (!IsRegisteredNode(process)) continue;
    ++node_count;
    if (process.id() != node_id) calls.Spawn(AddNodeSample(clock, rpc, process, samples));
  }
  co_await calls.WaitForAll();
  const int64_t own_time_us = clock.GetWallTimeUs();
  samples[node_id] = {own_time_us, clock.GetTime()};

  std::vector<int64_t> times;
  for (const auto& [id, sample] : samples) {
    if (sample) times.push_back(sample->ComputeTimeUs(clock.GetTime()));
  }
  std::ranges::sort(times, std::greater());
  const size_t majority_size = ComputeMajoritySize(
      *topology, [&](const proto::Process& process) { return samples.contains(process.id()); });
  ClockSurvey survey;
  survey.median_us = ComputeMedianWallTime(times, node_count, own_time_us);
  survey.has_conflict = !AreClocksConsistent(times, own_time_us);
  if (times.size() >= majority_size) survey.majority_time_us = times[majority_size - 1];
  survey.is_running_median_safe = IsRunningMedianSafe(samples.size(), majority_size);
  co_return survey;
}

}  // namespace

void AddWallTimeMethod(RpcServer& server, const Clock& clock) {
  server.AddMethod(kWallTimeMethod,
                   [&clock](const proto::WallTimeRequest&) { return HandleWallTime(clock); });
}

Task<> RunClockSurveys(Clock& clock, RpcClient& rpc, CoordinatorClient& coordinators,
                       const SharedTopology& topology, NodeId node_id) {
  ClusterClock& cluster_clock = coordinators.GetClusterClock();
  std::optional<WallTimeSample> appender_sample;
  std::optional<WallTimeSample> status_sample;  // Used while no dry run has revealed a time.
  TimePoint next_dry_run_time = TimePoint::min();
  const auto conflicts_with_appender = [&] {
    const auto& sample = appender_sample ? appender_sample : status_sample;
    return sample &&
           !AreClocksConsistent({sample->ComputeTimeUs(clock.GetTime())}, clock.GetWallTimeUs());
  };
  while (true) {
    co_await cluster_clock.WaitForOlderAppender();
    if (!cluster_clock.HasMedian() && clock.GetTime() >= next_dry_run_time) {
      const auto sample = co_await FetchAppenderSample(
          clock, coordinators, topology->GetMessage().retention().revision());
      if (!sample.ok()) {
        co_await SleepFor(clock, kRetryDelay);
        continue;
      }
      if (*sample) appender_sample = *sample;
      if (!appender_sample && (!status_sample || conflicts_with_appender())) {
        const auto fetched_sample = co_await FetchStatusSample(clock, coordinators);
        if (!fetched_sample.ok()) {
          co_await SleepFor(clock, kRetryDelay);
          continue;
        }
        status_sample = *fetched_sample;
      }
      const bool is_confirmed = *sample && !conflicts_with_appender();
      next_dry_run_time =
          clock.GetTime() + (is_confirmed ? kDryRunInterval : kConflictDryRunInterval);
    }
    ClockSurvey survey = co_await SurveyClocks(clock, rpc, topology, node_id);
    survey.has_conflict |= conflicts_with_appender();
    cluster_clock.ApplySurvey(survey);
    const int process_count = topology->GetMessage().processes_size();
    co_await SleepFor(clock,
                      std::max(kMinSurveyInterval, process_count * kSurveyIntervalPerProcess));
  }
}

}  // namespace waybill
