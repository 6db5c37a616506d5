#pragma once

#include <absl/time/time.h>

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "manifest/topology.h"
#include "manifest/zone_offsets.h"
#include "rpc/rpc_client.h"

namespace waybill {

// Learns the cluster's rules of the time zones that this node's requests use. A process keeps the
// rules that it has loaded, so each incarnation of a coordinator is asked once for a zone.
class ZoneVerifier {
 public:
  ZoneVerifier(Runtime& runtime, RpcClient& rpc, const SharedTopology& topology)
      : runtime_(runtime), rpc_(rpc), topology_(topology) {}

  // Fails unless this node has the cluster's offsets at times, which it resolved in time_zone.
  Task<Status> CheckLocalTimes(absl::TimeZone time_zone, const TimeCover& times);
  Task<proto::ZoneOffsets> FetchClusterOffsets(absl::TimeZone time_zone);
  const proto::ZoneOffsets& GetLocalOffsets(absl::TimeZone time_zone) {
    return RefreshZone(time_zone).local_offsets;
  }
  // The times for which CheckLocalTimes fails.
  Task<std::vector<TimeRange>> FetchDisputedTimes(absl::TimeZone time_zone);

 private:
  using Incarnation = std::pair<NodeId, LogIndex>;

  struct Vote {
    std::optional<proto::ZoneOffsets> offsets;
    bool is_pending = false;
    TimePoint retry_time;
  };

  struct Zone {
    std::string name;
    proto::ZoneOffsets local_offsets;
    std::map<Incarnation, Vote> votes;  // One for each coordinator.
    proto::ZoneOffsets cluster_offsets;
    std::vector<TimeRange> disputed_times = {TimeRange()};

    bool HasPendingVote() const;
  };

  const Zone& RefreshZone(absl::TimeZone time_zone);
  Task<const Zone*> WaitForVotes(absl::TimeZone time_zone);
  void RequestMissingVotes(Zone& zone);
  Task<> FetchVote(Zone& zone, proto::Process coordinator);
  static void CountVotes(Zone& zone);

  Runtime& runtime_;
  RpcClient& rpc_;
  const SharedTopology& topology_;
  std::map<std::string, Zone> zones_;  // At most those of the tzdata package.
  Signal vote_finished_;
  TaskScope tasks_;
};

}  // namespace waybill
