#pragma once

#include <vector>

#include "coordinator/log/appender.h"
#include "rpc/rpc_client.h"

namespace waybill {

// Appends topology commands, and tells the affected nodes. Before a cutover (a split or a shard
// merge) or the release of a leaving replica, it has the retiring replicas pause their commits,
// because an insert part in flight could not commit and would end in quarantine. Safety depends
// only on the calls of AnnouncePosition.
class TopologyChanger {
 public:
  TopologyChanger(const ClusterState& state, Appender& appender, RpcClient& rpc)
      : state_(state), appender_(appender), rpc_(rpc) {}

  // Returns the result of RecordBuilder::AddTopologyCommand once its record is appended. Fails with
  // kUnavailable unless this coordinator is the appender. After any error the command may have
  // taken effect, through an attempt whose reply was lost.
  Task<StatusOr<uint64_t>> SubmitCommand(proto::TopologyCommand command);
  // The same for RecordBuilder::AddUsedOffsets.
  Task<Status> AddUsedOffsets(const proto::UsedOffsetsChange& change);
  // Returns once a node has stored the topology and the position of the last command, or every call
  // has ended. Fails if a node has tried in vain, and none has succeeded.
  Task<Status> AnnouncePosition();

 private:
  Status CheckIsAppender() const;
  Task<> PauseCommits(const proto::ShardChange& change, bool should_resume);
  void AnnounceTopology(const std::vector<NodeId>& node_ids);

  const ClusterState& state_;
  Appender& appender_;
  RpcClient& rpc_;
  LogIndex last_command_index_ = 0;  // An upper bound.
  TaskScope tasks_;
};

}  // namespace waybill
