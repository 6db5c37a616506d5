#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "replica/peers/coordinator_session.h"
#include "replica/peers/holder_poll.h"

namespace waybill {

// Another replica of the shard, as its last message described it.
struct Peer {
  ReplicaId replica_id = 0;
  NodeId node_id = 0;
  proto::ReplicaState state = proto::REPLICA_STATE_ACTIVE;  // From this node's topology.
  LogIndex incarnation = 0;
  LogIndex version = 0;
  bool is_responding = false;  // Whether the last heartbeat to it succeeded.
  bool is_caught_up = false;
  bool is_unseeded = true;  // Also until its first message.
  bool can_commit = false;
  bool has_failed_disk = false;
  bool has_hung_disk = false;
  bool is_taking_over = false;
  bool is_reclaiming_writer_role = false;
  NodeId successor_node_id = 0;  // Of a writer that has handed over its role.
  uint64_t wake_up_delay_us = 0;
  uint32_t running_merge_classes = 0;  // As in proto::PeerState.
  uint64_t sequence = 0;
  proto::Health health = proto::HEALTH_NORMAL;
  TimePoint message_time = TimePoint::min();  // When its last message arrived.
  // While it has sent no message: whether another replica has already waited for it in vain.
  bool is_reported_silent = false;
  // When its first message arrived while it counted as unreachable.
  std::optional<TimePoint> return_time;
  // Until then, failed calls to it are attributed to a fault of that direction only.
  TimePoint one_way_fault_expiry = TimePoint::min();
};

using PeerList = absl::InlinedVector<Peer*, 4>;

// A replica's view of its peers. Every message between replicas carries the sender's standing and
// its newest edits; heartbeats fill the gaps.
class PeerGroup {
 public:
  PeerGroup(NodeContext& context, ShardState& state, CoordinatorSession& session);

  void Start();
  // shard lists this replica.
  void UpdateMembers(const proto::Shard& shard);
  // Assumes that each peer stands as it did in predecessor, so that commits resume at once.
  void InheritPeers(const PeerGroup& predecessor);

  // The current members. A Peer stays valid after it has been released.
  PeerList GetPeers() const { return peers_; }
  Peer* FindPeer(NodeId node_id);
  // The returned view is valid until the topology changes.
  Recipient GetRecipient(const Peer& peer) const;
  bool IsReachable(const Peer& peer) const;
  // Whether the peer is active, and can be expected to become a holder.
  bool IsUsable(const Peer& peer) const;
  // False if the peer is unreachable, or its link has a backlog and a quorum exists without it. It
  // then fetches what it lacks at its own pace.
  bool ShouldSendParts(const Peer& peer) const;

  // Whether holders, a quorum, must wait for a further vote: the shard has an extra replica, and
  // the loss of one rack would take all of them.
  bool NeedsAnotherRack(std::span<const proto::Holder> holders) const;
  // The same for this replica and peer as the holders.
  bool NeedsAnotherRackBeside(const Peer& peer) const;

  // Why this replica cannot commit now, or OK.
  Status CheckCanCommit() const;
  // Makes CheckCanCommit fail for a while, so that another replica takes over.
  void SuspendCommits(Status cause);
  // Fails with kResourceExhausted if full disks keep this replica from committing an insert part.
  Status CheckDiskSpace() const;
  // Makes the other replicas preferred for a while. Unlike SuspendCommits, it refuses nothing.
  void MarkDegraded(std::string_view cause);
  // MarkDegraded for background work that is late, unless the peers are starved too.
  void MarkLate(std::string_view cause) {
    if (!context_.slowness->AreAllPeersStarved()) MarkDegraded(cause);
  }
  // node_id is this node or a peer.
  proto::Health GetHealth(NodeId node_id) const;
  // The nodes whose replica can commit, by health, then in assignment order from first_node_id on.
  std::vector<NodeId> ListCommitters(NodeId first_node_id);
  // The replica that should commit inserts, or 0 if none can.
  NodeId ChooseWriter();

  // Whether the last writer has finished its commits, and has named this replica as its successor.
  bool IsNamedSuccessor();

  // Whether a peer that can commit has just been heard from, but has yet to answer a heartbeat.
  bool HasReturningPeer() const;

  // An idle shard has few heartbeats, so call it for each part and commit.
  void RecordWrite();
  TimePoint GetLastWriteTime() const { return write_time_; }
  // Call it when a gateway has given up on the writer, node_id. On an idle shard, it returns once
  // that replica has answered or counts as unreachable; a busy one knows already.
  Task<> CheckSuspectedWriter(NodeId node_id);

  // Exchanges states with every reachable peer. If two replicas call it and then ChooseWriter, at
  // least one sees that the other can commit or is taking over, so they choose the same writer.
  Task<> RefreshPeers();
  // These enclose a chain of insert parts. Meanwhile the replica announces no change of its
  // standing, because a takeover would send those parts to quarantine.
  void BeginCommit(bool is_taking_over);
  void EndCommit();
  bool IsCommitting() const { return is_committing_; }
  // Whether such a change waits for EndCommit.
  bool IsAboutToLeave() const { return ComputeStanding() != standing_; }
  // Announces any change that does not have to wait.
  void UpdateStanding();
  // Makes the other replicas preferred for good.
  void MarkStopping();
  // The next messages carry it, as proto::PeerState::running_merge_classes.
  void SetRunningMergeClasses(uint32_t mask) { running_merge_classes_ = mask; }

  // Starts a heartbeat round soon, which may advance ShardState::GetFreshTime.
  void RequestAgreement();

  // Returns the sender, or an error if it is not a current replica of the shard.
  StatusOr<Peer*> AcceptState(const proto::PeerState& state);
  void FillState(const Peer& recipient, proto::PeerState* state);
  uint64_t ComputeMembershipDigest() const;

  // A null rpc is the node's main client.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> Call(Method<Request, Response> method, Peer& peer, Request request,
                                Duration timeout, RpcClient* rpc = nullptr) {
    const Recipient recipient = GetRecipient(peer);
    if (recipient.address.empty()) {
      co_return MakeError(StatusCode::kUnavailable, "node {} has not registered", peer.node_id);
    }
    FillState(peer, request.mutable_state());
    const TimePoint send_time = context_.GetTime();
    auto response = co_await (rpc ? *rpc : context_.rpc).Call(method, recipient, request, timeout);
    if (response.ok()) CO_RETURN_IF_ERROR(AcceptState(response->state()).status());
    if (response.ok() && response->state().has_cluster_time_us()) {
      session_.GetClusterClock().ConfirmTime(send_time);
    }
    if (IsMisrouted(response.status())) session_.RequestTopology();
    co_return response;
  }

  template <typename Request>
  HolderVote RequestVote(Method<Request, proto::HoldResponse> method, Peer& peer, Request request,
                         Duration timeout,
                         std::function<void(const proto::HoldResponse&)> on_response = nullptr) {
    const auto response = co_await Call(method, peer, std::move(request), timeout);
    if (response.ok() && on_response) on_response(*response);
    if (!response.ok() || !response->is_holder() || peer.state != proto::REPLICA_STATE_ACTIVE) {
      co_return std::nullopt;
    }
    co_return MakeHolder(response->state().replica_id(), response->state().incarnation());
  }

  // This replica's vote, which is positive if is_holder resolves to OK.
  HolderVote MakeOwnVote(Task<Status> is_holder) const;

 private:
  // What decides whether the replica keeps its roles.
  struct Standing {
    proto::Health health = proto::HEALTH_NORMAL;
    NodeId successor_node_id = 0;
    bool operator==(const Standing&) const = default;
  };

  static proto::Holder MakeHolder(ReplicaId replica_id, LogIndex incarnation);
  LogIndex GetHighestIncarnation(const Peer& peer) const;
  bool HasExtraReplica() const;
  // Whether no other active peer is in the rack of peer.
  bool IsAloneInRack(const Peer& peer) const;
  // Whether peer has sent nothing for so long that its rack counts as lost.
  bool IsSilent(const Peer& peer) const;
  // Whether peer is in the only other rack, and has been heard but not reached for a while.
  bool IsBehindOneWayFault(const Peer& peer) const;
  Standing ComputeStanding() const;
  // The peer to which this replica, the last writer, should hand over its role, or 0.
  NodeId ChooseSuccessor() const;
  // Whether this replica may get the writer role from a healthy writer.
  bool CanSucceedWriter() const;
  // Whether the peer has finished its commits and left the roles to this replica or a third one.
  bool HasYielded(const Peer& peer) const;
  Task<> RunAnnouncements();
  Task<> RunHeartbeats();
  // Whether this replica is a complete seed of which no current run of a peer has heard so.
  bool NeedsSeededWitness() const;
  // Whether every replica is fit, and nothing has been written for a while.
  bool IsIdle() const;
  bool ShouldMonitor(const Peer& peer) const;
  // The peers that are due for a heartbeat, or count as unreachable.
  PeerList ListSilentPeers() const;
  // Returns whether every peer agreed with this replica on the membership and the version.
  Task<bool> RunHeartbeatRound(PeerList recipients);
  // Adds the response to agreeing_responses if the peer agrees on the membership and the version.
  Task<> SendHeartbeat(Peer& peer, std::vector<proto::HeartbeatResponse>& agreeing_responses);

  NodeContext& context_;
  ShardState& state_;
  CoordinatorSession& session_;
  std::vector<NodeId> assignment_order_;
  std::map<NodeId, Peer> known_peers_;
  PeerList peers_;

  Status suspension_cause_;
  TimePoint suspension_end_ = TimePoint::min();
  TimePoint degradation_end_ = TimePoint::min();
  bool is_agreement_requested_ = false;
  bool is_committing_ = false;
  bool is_taking_over_ = false;
  bool is_stopping_ = false;
  Standing standing_;  // As announced to the peers.
  TimePoint start_time_ = context_.GetTime();
  TimePoint unfit_time_;  // When it last was unhealthy, could not commit, or handed over.
  TimePoint write_time_ = start_time_;
  uint32_t running_merge_classes_ = 0;
  uint64_t sequence_ = 0;

  Signal heartbeat_changed_;
  Signal standing_changed_;
  TaskScope tasks_;
};

}  // namespace waybill
