#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "manifest/topology.h"
#include "manifest/zone_offsets.h"
#include "rpc/rpc_client.h"

namespace waybill {

// Confirms this node's rules of one time zone while a coordinator of release 1 cannot. An event has
// one shard, so a majority of that shard's replicas suffices, and no shard depends on another.
class ShardZoneVotes {
 public:
  // local_offsets must outlive this object.
  ShardZoneVotes(Runtime& runtime, RpcClient& rpc, const SharedTopology& topology,
                 std::string zone_name, const proto::ZoneOffsets& local_offsets)
      : runtime_(runtime),
        rpc_(rpc),
        topology_(topology),
        zone_name_(std::move(zone_name)),
        local_offsets_(local_offsets) {}

  // Returns the hash ranges of the shards without a majority for this node's offsets at times.
  // Fails if no shard has one, or if one has a majority against them.
  Task<StatusOr<std::vector<HashRange>>> ListUnconfirmedRanges(const TimeCover& times);

 private:
  struct Vote {
    bool IsAwaited() const { return is_pending && !was_called; }

    LogIndex incarnation = 0;
    std::optional<std::vector<TimeRange>> disputed_times;
    bool is_abstention = false;  // A node of an older release cannot compare.
    bool is_pending = false;
    bool was_called = false;  // Requests wait only for the first call.
    TimePoint retry_time = TimePoint::min();
  };

  // The votes of all nodes, which decide whether an abstention counts as agreement.
  struct NodeTally {
    bool has_awaited_vote = false;
    bool is_disputed = false;
    bool has_upgraded_majority = false;  // Among the nodes whose release can vote.
  };

  bool IsAgreeing(const Vote& vote, const TimeCover& times) const;
  // Also requests the missing votes.
  NodeTally TallyNodes(const Topology& topology, const TimeCover& times);
  const Vote& RefreshVote(const proto::Process& node);
  Task<> FetchVote(proto::Process node);

  Runtime& runtime_;
  RpcClient& rpc_;
  const SharedTopology& topology_;
  std::string zone_name_;
  const proto::ZoneOffsets& local_offsets_;
  std::map<NodeId, Vote> votes_;
  Signal vote_finished_;
  TaskScope tasks_;
};

Status MakeUnconfirmedZoneError(std::string_view zone_name);

inline constexpr Duration kZoneVoteTimeout = 2s;
inline constexpr Duration kZoneVoteRetryDelay = 250ms;

}  // namespace waybill
