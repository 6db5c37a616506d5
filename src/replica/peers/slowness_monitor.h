#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>

#include "common/ids.h"
#include "common/latency_histogram.h"
#include "proto/health.pb.h"
#include "proto/replica.pb.h"
#include "rpc/loss_sampler.h"
#include "runtime/runtime.h"
#include "runtime/slowness.h"
#include "runtime/wake_up_delay.h"

namespace waybill {

// Decides whether this node is slow, by comparing its latencies with those that the other replicas
// of its shards report. Each node judges only itself, so no two can disagree.
class SlownessMonitor {
 public:
  explicit SlownessMonitor(Runtime& runtime) : runtime_(runtime) {}

  // sync_latencies must outlive the monitor.
  void Start(const LatencyHistogram& sync_latencies, std::function<LossCounts()> count_losses);

  // For each message between two replicas.
  void FillLatencies(NodeId recipient, proto::PeerLatencies& message);
  void AcceptLatencies(NodeId sender, const proto::PeerLatencies& message);
  // For a sync that has not ended after wait.
  void RecordPendingSync(Duration wait) { syncs_.AddSample(wait); }
  void RecordCoordinatorRoundTrip(NodeId coordinator_id, Duration round_trip);

  bool IsSlow() const;
  bool HasSlowDisk() const {
    return stages_[proto::SLOW_STAGE_DISK].IsSlow(runtime_.clock.GetTime());
  }
  bool IsOnProbation() const;
  // Whether the event loops of all peers keep being late, so that none would do better.
  bool AreAllPeersStarved() const;
  uint64_t GetWakeUpDelayUs() const { return wake_up_delay_.GetMeanUs(); }
  // Zero if it is unknown.
  Duration GetRoundTrip(NodeId node_id) const;
  void FillReport(proto::HealthReport& report) const;

 private:
  template <typename Value>
  using StageArray = std::array<Value, proto::SlowStage_ARRAYSIZE>;

  struct Link {
    LatencyWindow round_trips;
    // Of the last message from the peer.
    TimePoint arrival_time;
    uint64_t send_time_us = 0;
    Duration round_trip{};
    StageArray<AlternativeLatency> latencies{};
  };

  // The two latest, about a second apart.
  struct CoordinatorRoundTrips {
    Duration latest{};
    Duration shorter{};
    TimePoint time = TimePoint::min();
  };

  static bool IsStarved(const Link& link);
  // With one peer, the median over the coordinators, which tells which end of a link is slow.
  // Duration::max() with more peers, or if no coordinator answers.
  Duration GetReferenceRoundTrip(Duration CoordinatorRoundTrips::* field) const;
  Task<> RunIntervals(const LatencyHistogram& sync_latencies,
                      std::function<LossCounts()> count_losses);
  void UpdateNetworkStage(TimePoint now);
  void UpdateStage(proto::SlowStage stage, Duration sustained_latency,
                   std::optional<Duration> recent_latency, TimePoint now);

  Runtime& runtime_;
  std::map<NodeId, Link> links_;
  std::map<NodeId, CoordinatorRoundTrips> coordinator_round_trips_;
  LatencyWindow loss_penalties_;
  uint64_t lossless_message_count_ = 0;  // Since the last loss.
  LatencyWindow syncs_;
  LatencyWindow loop_delays_;
  WakeUpDelay wake_up_delay_{/*window_size=*/64};  // About 6 s.
  StageArray<uint64_t> recent_latencies_us_{};
  StageArray<Slowness> stages_;
  proto::SlownessReport report_;
  TaskScope tasks_;
};

}  // namespace waybill
