#include "coordinator/topology_changer.h"

#include <algorithm>
#include <functional>
#include <memory>

#include "runtime/signal.h"

namespace waybill {
namespace {

// The replicas that have answered are paused meanwhile, so a slow follower is not awaited.
constexpr Duration kFollowerPauseTimeout = 50ms;
// The writer answers once its parts in flight have committed, which they cannot after the change.
constexpr Duration kWriterPauseTimeout = 1s;
// By then the node's periodic sync has fetched the topology.
constexpr Duration kAnnouncementTimeout = 200ms;
// Above the time for which a node waits for its disk, and within that of a forwarded request.
constexpr Duration kWitnessTimeout = 2500ms;

// The shards that change alters or replaces, as far as they exist.
std::vector<const proto::Shard*> ListShards(const Topology& topology,
                                            const proto::ShardChange& change) {
  const proto::Shard* shard = topology.FindShard(change.shard_id());
  if (shard == nullptr) return {};
  if (change.kind() != proto::SHARD_CHANGE_KIND_MERGE) return {shard};
  const size_t next_index = topology.GetShardIndex(shard->hash_range().last() + 1);
  return {shard, &topology.GetMessage().shards(int(next_index))};
}

// The two shards of a merge have the same nodes.
std::vector<NodeId> ListNodeIds(const Topology& topology, const proto::ShardChange& change) {
  const proto::Shard* shard = topology.FindShard(change.shard_id());
  if (shard == nullptr) return {};
  std::vector<NodeId> node_ids;
  for (const proto::ReplicaAssignment& replica : shard->replicas()) {
    node_ids.push_back(replica.node_id());
  }
  if (change.kind() == proto::SHARD_CHANGE_KIND_ADD) node_ids.push_back(change.node_id());
  return node_ids;
}

// Whether change retires replica while it may have insert parts in flight.
bool NeedsPause(const proto::ShardChange& change, const proto::ReplicaAssignment& replica) {
  if (change.kind() == proto::SHARD_CHANGE_KIND_RELEASE) {
    return replica.node_id() == change.node_id() && replica.state() == proto::REPLICA_STATE_LEAVING;
  }
  return change.kind() == proto::SHARD_CHANGE_KIND_SPLIT ||
         change.kind() == proto::SHARD_CHANGE_KIND_MERGE;
}

template <typename Response>
Task<> DiscardReply(Task<StatusOr<Response>> call) {
  (co_await std::move(call)).IgnoreError();
}

// The request is sent before this returns.
template <typename Request, typename Response>
std::optional<Task<>> CallNode(RpcClient& rpc, const Topology& topology, NodeId node_id,
                               Method<Request, Response> method, const Request& request,
                               Duration timeout) {
  const proto::Process* node = topology.FindProcess(node_id);
  if (node == nullptr || node->rpc_address().empty()) return std::nullopt;
  return DiscardReply(rpc.Call(method, {node->rpc_address(), node_id}, request, timeout));
}

struct WitnessCalls {
  size_t pending_count = 0;
  bool is_stored = false;
  Status storage_error;
  Signal changed;
};

Task<> CountReply(Task<StatusOr<proto::ReportEndedRunResponse>> call,
                  std::shared_ptr<WitnessCalls> calls) {
  ++calls->pending_count;
  const auto response = co_await std::move(call);
  calls->is_stored |= response.ok() && response->is_stored();
  if (absl::IsResourceExhausted(response.status())) calls->storage_error = response.status();
  --calls->pending_count;
  calls->changed.NotifyAll();
}

}  // namespace

Task<StatusOr<uint64_t>> TopologyChanger::SubmitCommand(proto::TopologyCommand command) {
  CO_RETURN_IF_ERROR(CheckIsAppender());
  const proto::ShardChange& change = command.shard_change();
  const std::vector<NodeId> node_ids = ListNodeIds(*state_.GetTopology(), change);
  const proto::Shard* const shard = state_.GetTopology()->FindShard(change.shard_id());
  // A command that will be refused must not pause the shard.
  const bool should_pause =
      shard != nullptr &&
      std::ranges::any_of(shard->replicas(), std::bind_front(NeedsPause, std::cref(change))) &&
      RecordBuilder(state_).AddTopologyCommand(command).value_or(0).ok();
  if (should_pause) {
    co_await PauseCommits(change, /*should_resume=*/false);
    // One shard's pause may have run out while the other's writer finished its commit.
    if (change.kind() == proto::SHARD_CHANGE_KIND_MERGE) {
      co_await PauseCommits(change, /*should_resume=*/false);
    }
    CO_RETURN_IF_ERROR(CheckIsAppender());
  }

  Decision<uint64_t> decision;
  const auto add_command = [&](RecordBuilder& builder) {
    decision = builder.AddTopologyCommand(command);
    return decision.has_value();
  };
  const Status status = co_await appender_.SubmitCommand(Urgency::kPriority, add_command);
  // After a timeout, the next guarded write may still find the record.
  last_command_index_ = state_.GetIndex() + (status.ok() ? 0 : 1);
  if (status.code() == StatusCode::kAborted) co_return absl::UnavailableError(status.message());
  CO_RETURN_IF_ERROR(status);
  if (decision->ok()) AnnounceTopology(node_ids);
  if (!decision->ok() && should_pause) co_await PauseCommits(change, /*should_resume=*/true);
  co_return *decision;
}

Task<Status> TopologyChanger::AddUsedOffsets(const proto::UsedOffsetsChange& change) {
  CO_RETURN_IF_ERROR(CheckIsAppender());
  Decision<bool> decision;
  const auto add_change = [&](RecordBuilder& builder) {
    decision = builder.AddUsedOffsets(change);
    return decision.has_value();
  };
  const Status status = co_await appender_.SubmitCommand(Urgency::kPriority, add_change);
  if (status.code() == StatusCode::kAborted) co_return absl::UnavailableError(status.message());
  co_return status.ok() ? decision->status() : status;
}

Status TopologyChanger::CheckIsAppender() const {
  if (appender_.IsActive()) return OkStatus();
  return absl::UnavailableError("this coordinator is not the appender");
}

Task<> TopologyChanger::PauseCommits(const proto::ShardChange& change, bool should_resume) {
  std::vector<Task<>> calls;
  for (const proto::Shard* shard : ListShards(*state_.GetTopology(), change)) {
    proto::PauseCommitsRequest request;
    request.set_shard_id(shard->id());
    request.set_should_resume(should_resume);
    const NodeId writer_id = state_.FindShard(shard->id())->GetManifest().GetHead().GetCreator();
    for (const proto::ReplicaAssignment& replica : shard->replicas()) {
      if (!NeedsPause(change, replica)) continue;
      // A leaving replica may be in a takeover, and waiting for it pauses no other replica.
      const bool may_be_writer =
          replica.node_id() == writer_id || change.kind() == proto::SHARD_CHANGE_KIND_RELEASE;
      const Duration timeout = may_be_writer ? kWriterPauseTimeout : kFollowerPauseTimeout;
      auto call = CallNode(rpc_, *state_.GetTopology(), replica.node_id(), kPauseCommitsMethod,
                           request, timeout);
      if (call) calls.push_back(*std::move(call));
    }
  }
  for (Task<>& call : calls) co_await std::move(call);
}

// Only the nodes can tell two etcd members that their logs lack the record, and an operation may
// change nothing that a node follows. A node adds the evidence of an ended run to its own. It never
// reports a run to itself, so its own id is free for this.
Task<Status> TopologyChanger::AnnouncePosition() {
  const auto calls = std::make_shared<WitnessCalls>();
  proto::LogEvidence evidence;
  const LogIndex version = state_.GetTopology()->GetVersion();
  evidence.mutable_topology()->set_version(version);
  // Not the log's head, or a slow disk would start again with each retry. The first record of the
  // last run follows the commands of earlier appenders.
  const LogIndex index =
      std::max({last_command_index_, version, state_.ListLastRuns(1).front().index()});
  *evidence.add_positions() = state_.GetPositionAt(std::min(index, state_.GetIndex()));
  for (const proto::Process& node : state_.GetTopology()->GetMessage().processes()) {
    if (node.role() != proto::ROLE_NODE || node.rpc_address().empty()) continue;
    evidence.set_node_id(node.id());
    tasks_.Spawn(CountReply(rpc_.Call(kReportEndedRunMethod, {node.rpc_address(), node.id()},
                                      evidence, kWitnessTimeout),
                            calls));
  }
  while (calls->pending_count > 0 && !calls->is_stored) co_await calls->changed.Wait();
  if (calls->is_stored || calls->storage_error.ok()) co_return OkStatus();
  co_return MakeError(StatusCode::kUnavailable,
                      "the change is in effect, but a loss of etcd's data could undo it unnoticed, "
                      "because no node has stored it; repeat the request: {}",
                      calls->storage_error);
}

void TopologyChanger::AnnounceTopology(const std::vector<NodeId>& node_ids) {
  proto::AnnounceTopologyRequest request;
  request.set_topology_version(state_.GetTopology()->GetVersion());
  for (const NodeId node_id : node_ids) {
    auto call = CallNode(rpc_, *state_.GetTopology(), node_id, kAnnounceTopologyMethod, request,
                         kAnnouncementTimeout);
    if (call) tasks_.Spawn(*std::move(call));
  }
}

}  // namespace waybill
