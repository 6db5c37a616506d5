#include "replica/peers/slowness_monitor.h"

#include <algorithm>
#include <ranges>
#include <string_view>
#include <utility>
#include <vector>

#include "common/log.h"
#include "rpc/liveness.h"

namespace waybill {
namespace {

// Below these, a slow stage adds less than half to the p99 of an acknowledgement. A commit needs
// only two of three syncs, so a disk may be slower. A busy host delays any process by a few ms.
constexpr auto kStageMargins = std::to_array<Duration>({5ms, 20ms, 12ms});
constexpr auto kStageNames = std::to_array<std::string_view>({"network", "disk", "cpu"});
// The queue of a saturated link grows until the writer has moved, so it must be found early.
constexpr Duration kSevereRoundTrip = 25ms;
// Makes a loss of 1%, from which on retransmission timeouts set the p99, count as 10 ms.
constexpr Duration kLossPenalty = 1s;
constexpr uint64_t kMinLossMessageCount = 128;

uint64_t ToMicroseconds(TimePoint time) { return time.time_since_epoch() / 1us; }

}  // namespace

void SlownessMonitor::Start(const LatencyHistogram& sync_latencies,
                            std::function<LossCounts()> count_losses) {
  tasks_.Spawn(RunIntervals(sync_latencies, std::move(count_losses)));
}

void SlownessMonitor::FillLatencies(NodeId recipient, proto::PeerLatencies& message) {
  const TimePoint now = runtime_.clock.GetTime();
  message.set_send_time_us(ToMicroseconds(now));
  if (const auto link = links_.find(recipient); link != links_.end()) {
    message.set_echo_time_us(link->second.send_time_us + (now - link->second.arrival_time) / 1us);
  }
  for (size_t stage = 0; stage < stages_.size(); ++stage) {
    message.add_recent_latencies_us(recent_latencies_us_[stage]);
    message.add_loaded_latencies_us(stages_[stage].GetLoadedLatency(now) / 1us);
  }
}

void SlownessMonitor::AcceptLatencies(NodeId sender, const proto::PeerLatencies& message) {
  if (std::min(message.recent_latencies_us_size(), message.loaded_latencies_us_size()) <
      std::ssize(stages_)) {
    return;
  }
  Link& link = links_[sender];
  link.arrival_time = runtime_.clock.GetTime();
  link.send_time_us = message.send_time_us();
  if (message.echo_time_us() != 0) {
    // Clock drift can make it negative, and an echo from before a reboot can be anything.
    const auto round_trip_us = int64_t(ToMicroseconds(link.arrival_time) - message.echo_time_us());
    link.round_trip = 1us * std::clamp<int64_t>(round_trip_us, 0, LatencyWindow::kLifetime / 1us);
    link.round_trips.AddSample(link.round_trip);
    // The writer must learn of a shared slowdown before its own intervals show it.
    Duration shortest = GetReferenceRoundTrip(&CoordinatorRoundTrips::latest);
    for (const auto& [node_id, other] : links_) shortest = std::min(shortest, other.round_trip);
    uint64_t& reported_us = recent_latencies_us_[proto::SLOW_STAGE_NETWORK];
    reported_us = std::max<uint64_t>(reported_us, shortest / 1us);
  }
  for (int stage = 0; stage < std::ssize(stages_); ++stage) {
    link.latencies[stage] = {1us * message.recent_latencies_us(stage),
                             1us * message.loaded_latencies_us(stage)};
  }
}

void SlownessMonitor::RecordCoordinatorRoundTrip(NodeId coordinator_id, Duration round_trip) {
  CoordinatorRoundTrips& entry = coordinator_round_trips_[coordinator_id];
  entry = {round_trip, std::min(round_trip, entry.latest), runtime_.clock.GetTime()};
}

Duration SlownessMonitor::GetReferenceRoundTrip(Duration CoordinatorRoundTrips::* field) const {
  if (links_.size() != 1 || coordinator_round_trips_.empty()) return Duration::max();
  std::vector<Duration> round_trips;
  round_trips.reserve(coordinator_round_trips_.size());
  for (const auto& [id, entry] : coordinator_round_trips_) round_trips.push_back(entry.*field);
  std::ranges::sort(round_trips);
  return round_trips[round_trips.size() / 2];
}

bool SlownessMonitor::IsSlow() const {
  const TimePoint now = runtime_.clock.GetTime();
  return std::ranges::any_of(stages_, [&](const Slowness& stage) { return stage.IsSlow(now); });
}

bool SlownessMonitor::IsStarved(const Link& link) {
  return link.latencies[proto::SLOW_STAGE_CPU].recent_latency >
         kStageMargins[proto::SLOW_STAGE_CPU];
}

bool SlownessMonitor::AreAllPeersStarved() const {
  return !links_.empty() && std::ranges::all_of(std::views::values(links_), IsStarved);
}

bool SlownessMonitor::IsOnProbation() const {
  const TimePoint now = runtime_.clock.GetTime();
  return std::ranges::any_of(stages_,
                             [&](const Slowness& stage) { return stage.IsOnProbation(now); });
}

Duration SlownessMonitor::GetRoundTrip(NodeId node_id) const {
  const auto link = links_.find(node_id);
  if (link == links_.end()) return {};
  return link->second.round_trips.GetRecentLatency().value_or(Duration());
}

void SlownessMonitor::FillReport(proto::HealthReport& report) const {
  if (IsSlow()) *report.mutable_slowness() = report_;
}

Task<> SlownessMonitor::RunIntervals(const LatencyHistogram& sync_latencies,
                                     std::function<LossCounts()> count_losses) {
  for (bool was_slow = false, is_idle = true;;) {
    const LatencyHistogram earlier_syncs = sync_latencies;
    const LossCounts earlier_losses = count_losses();
    // A fixed length could keep its phase within the period of a CPU quota that writes exhaust.
    const TimePoint deadline = is_idle ? runtime_.clock.GetNextTick(kSyncInterval)
                                       : runtime_.clock.GetTime() + kTickInterval / 2 +
                                             Duration(runtime_.random() % kTickInterval.count());
    co_await SleepUntil(runtime_.clock, deadline);
    const TimePoint now = runtime_.clock.GetTime();

    // A timer is as late as a request that arrives at its deadline.
    loop_delays_.AddSample(now - deadline);
    loop_delays_.FinishInterval(now);
    wake_up_delay_.AddSample(runtime_.clock, deadline);
    syncs_.AddSamples(std::chrono::duration_cast<Duration>(sync_latencies.sum - earlier_syncs.sum),
                      sync_latencies.GetCount() - earlier_syncs.GetCount());
    syncs_.FinishInterval(now);
    is_idle = !syncs_.GetRecentLatency();
    const LossCounts losses = count_losses();
    loss_penalties_.AddSamples(kLossPenalty * (losses.loss_count - earlier_losses.loss_count),
                               losses.message_count - earlier_losses.message_count);
    loss_penalties_.FinishInterval(now, kMinLossMessageCount);
    lossless_message_count_ += losses.message_count - earlier_losses.message_count;
    if (losses.loss_count > earlier_losses.loss_count) lossless_message_count_ = 0;

    UpdateNetworkStage(now);
    UpdateStage(proto::SLOW_STAGE_DISK, syncs_.GetSustainedLatency(), syncs_.GetRecentLatency(),
                now);
    UpdateStage(proto::SLOW_STAGE_CPU, loop_delays_.GetSustainedLatency(),
                loop_delays_.GetRecentLatency(), now);
    if (was_slow == IsSlow()) continue;
    was_slow = !was_slow;
    if (was_slow) {
      LogWarning("this machine is slow, and gives up its roles",
                 {{"stage", kStageNames[report_.stage()]},
                  {"latency_us", report_.latency_us()},
                  {"peer_latency_us", report_.peer_latency_us()}});
    } else {
      LogInfo("this machine is no longer slow");
    }
  }
}

// A round trip does not tell which end is slow, but only a slow machine has no fast link.
void SlownessMonitor::UpdateNetworkStage(TimePoint now) {
  std::erase_if(links_, [&](const auto& link) {
    return link.second.arrival_time + LatencyWindow::kLifetime <= now;
  });
  std::erase_if(coordinator_round_trips_, [&](const auto& entry) {
    return entry.second.time + LatencyWindow::kLifetime <= now;
  });
  Duration sustained_latency =
      std::min(LatencyWindow::kLifetime, GetReferenceRoundTrip(&CoordinatorRoundTrips::shorter));
  std::optional<Duration> recent_latency;
  for (auto& [node_id, link] : links_) {
    link.round_trips.FinishInterval(now);
    sustained_latency =
        std::min(sustained_latency, link.round_trips.GetSustainedLatency(kSevereRoundTrip));
    if (const auto latency = link.round_trips.GetRecentLatency()) {
      recent_latency = std::min(*latency, recent_latency.value_or(*latency));
    }
  }
  if (recent_latency) {
    recent_latency =
        std::min(*recent_latency, GetReferenceRoundTrip(&CoordinatorRoundTrips::latest)) +
        loss_penalties_.GetRecentLatency().value_or(Duration());
  }
  // The windows of quiet nodes are longer, so they outlast a loss that has ended everywhere.
  if (lossless_message_count_ < kMinLossMessageCount) {
    sustained_latency += loss_penalties_.GetSustainedLatency();
  }
  UpdateStage(proto::SLOW_STAGE_NETWORK, sustained_latency, recent_latency, now);
}

void SlownessMonitor::UpdateStage(proto::SlowStage stage, Duration sustained_latency,
                                  std::optional<Duration> recent_latency, TimePoint now) {
  recent_latencies_us_[stage] = recent_latency ? *recent_latency / 1us + 1 : 0;
  std::vector<AlternativeLatency> alternatives;
  for (const auto& [node_id, link] : links_) {
    AlternativeLatency alternative = link.latencies[stage];
    if (alternative.recent_latency == Duration()) continue;
    // A starved peer is no alternative, even if it is fast while it has no role.
    if (IsStarved(link)) continue;
    // Two peers that are throttled at the same times have a short round trip between them.
    alternative.recent_latency =
        std::max(alternative.recent_latency, link.latencies[proto::SLOW_STAGE_CPU].recent_latency);
    alternatives.push_back(alternative);
  }
  Slowness& slowness = stages_[stage];
  const TimePoint earlier_end_time = slowness.end_time;
  // A starved event loop lengthens the other stages too.
  const Duration loop_delay = loop_delays_.GetRankedMean(LatencyWindow::kIntervalCount / 4 - 1);
  const proto::SlowStage cause = 4 * loop_delay > sustained_latency ? proto::SLOW_STAGE_CPU : stage;
  const Duration margin = std::max(kStageMargins[stage], kStageMargins[cause]);
  slowness = UpdateSlowness(slowness, sustained_latency, alternatives, margin, now,
                            /*min_faster_count=*/links_.size() == 1 ? 1 : 2);
  if (slowness.end_time == earlier_end_time) return;
  report_.set_stage(cause);
  report_.set_latency_us(slowness.latency / 1us);
  report_.set_peer_latency_us(slowness.alternative_latency / 1us);
}

}  // namespace waybill
