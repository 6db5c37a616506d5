#include "replica/peers/peer_group.h"

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "common/log.h"
#include "manifest/quorum.h"
#include "rpc/liveness.h"

namespace waybill {
namespace {

constexpr Duration kMinHeartbeatInterval = 2ms;
// A longer round trip is a queue, in which all other messages to the peer wait too.
constexpr Duration kMaxRoundTrip = 250ms;
// One rack may acknowledge alone once the others have been silent for this long.
constexpr Duration kRackOutageDelay = 3s;
// A link that drops only large packets works again after each reconnection, until the next part.
constexpr Duration kOneWayFaultMemory = 10s;
constexpr Duration kIdleDelay = 2 * kHealthCheckInterval;
constexpr Duration kSuspensionDuration = 500ms;

}  // namespace

PeerGroup::PeerGroup(NodeContext& context, ShardState& state, CoordinatorSession& session)
    : context_(context), state_(state), session_(session), unfit_time_(context.GetTime()) {}

void PeerGroup::UpdateMembers(const proto::Shard& shard) {
  assignment_order_.clear();
  peers_.clear();
  for (const proto::ReplicaAssignment& replica : shard.replicas()) {
    assignment_order_.push_back(replica.node_id());
    if (replica.node_id() == context_.node_id) continue;
    Peer& peer = known_peers_[replica.node_id()];
    if (peer.replica_id != replica.replica_id()) peer = {replica.replica_id(), replica.node_id()};
    peer.state = replica.state();
    peers_.push_back(&peer);
  }
  UpdateStanding();
  RequestAgreement();
}

void PeerGroup::InheritPeers(const PeerGroup& predecessor) {
  for (Peer* peer : peers_) {
    const auto found = predecessor.known_peers_.find(peer->node_id);
    if (found == predecessor.known_peers_.end()) continue;
    const Peer& previous = found->second;
    peer->incarnation = previous.incarnation;
    peer->version = state_.GetVersion();
    peer->health = previous.health;
    peer->is_reported_silent = predecessor.IsSilent(previous);
    peer->one_way_fault_expiry = previous.one_way_fault_expiry;
    peer->is_caught_up = peer->can_commit = previous.is_caught_up;
    // The predecessor's last heartbeat may have been refused because of the cutover.
    peer->is_responding = context_.rpc.IsReachable(GetRecipient(*peer).address);
  }
}

void PeerGroup::Start() {
  tasks_.Spawn(RunHeartbeats());
  tasks_.Spawn(RunAnnouncements());
}

Peer* PeerGroup::FindPeer(NodeId node_id) {
  const auto peer = std::ranges::find(peers_, node_id, &Peer::node_id);
  return peer == peers_.end() ? nullptr : *peer;
}

Recipient PeerGroup::GetRecipient(const Peer& peer) const {
  return {context_.topology->FindProcess(peer.node_id)->rpc_address(), peer.node_id};
}

bool PeerGroup::IsReachable(const Peer& peer) const {
  return peer.is_responding && context_.rpc.IsReachable(GetRecipient(peer).address);
}

bool PeerGroup::IsUsable(const Peer& peer) const {
  return peer.state == proto::REPLICA_STATE_ACTIVE && peer.is_caught_up && IsReachable(peer);
}

bool PeerGroup::ShouldSendParts(const Peer& peer) const {
  if (!IsReachable(peer)) return false;
  return !HasYielded(peer) || context_.slowness->GetRoundTrip(peer.node_id) < kMaxRoundTrip ||
         std::ranges::none_of(
             peers_,
             [this](const Peer* other) {
               return other->health == proto::HEALTH_NORMAL && IsUsable(*other) &&
                      !NeedsAnotherRackBeside(*other);
             });
}

bool PeerGroup::HasExtraReplica() const {
  const size_t active_count = std::ranges::count(peers_, proto::REPLICA_STATE_ACTIVE, &Peer::state);
  return active_count + (state_.IsActive() ? 1 : 0) > kReplicasPerShard;
}

// The silence of a peer without any message counts from this replica's start.
bool PeerGroup::IsSilent(const Peer& peer) const {
  return (peer.message_time == TimePoint::min() && peer.is_reported_silent) ||
         std::max(peer.message_time, start_time_) <= context_.GetTime() - kRackOutageDelay;
}

bool PeerGroup::NeedsAnotherRack(std::span<const proto::Holder> holders) const {
  if (!HasExtraReplica()) return false;
  std::set<std::string_view> holder_racks;
  std::set<std::string_view> usable_racks;
  const auto add_replica = [&](NodeId node_id, ReplicaId replica_id, bool is_usable) {
    const std::string& rack = context_.topology->FindProcess(node_id)->rack();
    const bool is_holder = std::ranges::count(holders, replica_id, &proto::Holder::replica_id) > 0;
    if (is_holder) holder_racks.insert(rack);
    const bool has_space = GetHealth(node_id) != proto::HEALTH_DISK_FULL;
    if (is_holder || (is_usable && has_space)) usable_racks.insert(rack);
  };
  add_replica(context_.node_id, state_.GetReplicaId(),
              state_.IsActive() && !context_.is_disk_failed);
  for (const Peer* peer : peers_) {
    // On a congested link calls time out, although messages keep arriving.
    const bool has_message = peer->message_time != TimePoint::min();
    const bool is_heard = peer->state == proto::REPLICA_STATE_ACTIVE &&
                          (peer->is_caught_up || !has_message) &&
                          peer->health != proto::HEALTH_LEAVING && !IsSilent(*peer);
    add_replica(
        peer->node_id, peer->replica_id,
        (IsUsable(*peer) || (is_heard && !IsBehindOneWayFault(*peer))) && !peer->has_failed_disk);
  }
  return holder_racks.size() == 1 && usable_racks.size() > 1;
}

bool PeerGroup::IsAloneInRack(const Peer& peer) const {
  const std::string& rack = context_.topology->FindProcess(peer.node_id)->rack();
  return std::ranges::none_of(peers_, [&](const Peer* other) {
    return other != &peer && other->state == proto::REPLICA_STATE_ACTIVE &&
           context_.topology->FindProcess(other->node_id)->rack() == rack;
  });
}

// With a third rack, the replicas outside this one can commit without it, and take over instead.
bool PeerGroup::IsBehindOneWayFault(const Peer& peer) const {
  if (context_.GetTime() >= peer.one_way_fault_expiry) return false;
  const auto get_rack = [this](NodeId id) -> std::string_view {
    return context_.topology->FindProcess(id)->rack();
  };
  return std::ranges::all_of(peers_, [&](const Peer* other) {
    const std::string_view rack = get_rack(other->node_id);
    return other->state != proto::REPLICA_STATE_ACTIVE || rack == get_rack(peer.node_id) ||
           rack == get_rack(context_.node_id);
  });
}

bool PeerGroup::NeedsAnotherRackBeside(const Peer& peer) const {
  std::array<proto::Holder, 2> holders;
  holders[0].set_replica_id(state_.GetReplicaId());
  holders[1].set_replica_id(peer.replica_id);
  return NeedsAnotherRack(holders);
}

Status PeerGroup::CheckCanCommit() const {
  const ShardId shard_id = state_.GetShardId();
  RETURN_IF_ERROR(state_.CheckServing());
  // A disk that only fails its probe may still take insert parts, or else refuses them at once.
  const size_t replica_count = (state_.IsActive() && !context_.is_disk_hung ? 1 : 0) +
                               std::ranges::count_if(peers_, [this](const Peer* peer) {
                                 return IsUsable(*peer) && !peer->has_hung_disk;
                               });
  if (!HasWriteQuorum(replica_count)) {
    return MakeError(StatusCode::kUnavailable, "shard {} has no quorum: {} of {} replicas is ready",
                     shard_id, replica_count, assignment_order_.size());
  }
  // A replica in another rack may still be able to commit.
  if (std::ranges::all_of(peers_, [this](const Peer* peer) {
        return !IsUsable(*peer) || NeedsAnotherRackBeside(*peer);
      })) {
    return MakeError(StatusCode::kUnavailable,
                     "shard {} has no quorum: no replica in a second rack is ready", shard_id);
  }
  const Status& cause =
      context_.GetTime() < suspension_end_ ? suspension_cause_ : session_.GetLastError();
  if (cause.ok()) return cause;
  return MakeError(StatusCode::kUnavailable, "shard {} cannot commit: {}", shard_id, cause);
}

void PeerGroup::SuspendCommits(Status cause) {
  suspension_cause_ = std::move(cause);
  suspension_end_ = context_.GetTime() + kSuspensionDuration;
  RequestAgreement();
}

Status PeerGroup::CheckDiskSpace() const {
  std::vector<std::string_view> full_node_names;
  size_t replica_count = 0;
  for (const NodeId node_id : assignment_order_) {
    const auto peer = std::ranges::find(peers_, node_id, &Peer::node_id);
    if (peer == peers_.end() ? !state_.IsActive() : !IsUsable(**peer)) continue;
    if (GetHealth(node_id) == proto::HEALTH_DISK_FULL) {
      full_node_names.push_back(context_.topology->FindProcess(node_id)->name());
    } else {
      ++replica_count;
    }
  }
  if (full_node_names.empty() || HasWriteQuorum(replica_count)) return OkStatus();
  return MakeRefusal(ErrorReason::kDiskFull,
                     "too few replicas of shard {} have space: the disk is full on {}",
                     state_.GetShardId(), fmt::join(full_node_names, ", "));
}

void PeerGroup::RequestAgreement() {
  is_agreement_requested_ = true;
  heartbeat_changed_.NotifyAll();
}

LogIndex PeerGroup::GetHighestIncarnation(const Peer& peer) const {
  return std::max(peer.incarnation, context_.topology->FindProcess(peer.node_id)->incarnation());
}

StatusOr<Peer*> PeerGroup::AcceptState(const proto::PeerState& state) {
  if (state.membership_version() > context_.topology->GetVersion()) session_.RequestTopology();
  const auto found = std::ranges::find(peers_, state.replica_id(), &Peer::replica_id);
  if (found == peers_.end()) {
    return MakeMisroutedError(fmt::format("replica {} is not assigned to shard {}",
                                          state.replica_id(), state_.GetShardId()));
  }
  Peer* const peer = *found;
  if (state.incarnation() < GetHighestIncarnation(*peer) ||
      GetEpoch(state.incarnation()) != GetEpoch(context_.incarnation)) {
    return MakeError(StatusCode::kUnavailable,
                     "replica {} at incarnation {:#x} is not a current replica of shard {}",
                     state.replica_id(), state.incarnation(), state_.GetShardId());
  }
  // A peer that has just come up should not wait a heartbeat interval to be counted.
  if (IsReachable(*peer)) {
    peer->return_time.reset();
  } else {
    if (!peer->return_time || peer->incarnation != state.incarnation()) {
      peer->return_time = context_.GetTime();
    }
    // Congestion fails the calls of both ends, so this peer would not be able to commit either.
    // If it is alone in its rack, though, one faulty machine would stop all writes.
    const TimePoint now = context_.GetTime();
    if ((state.can_commit() || IsAloneInRack(*peer)) &&
        (now >= *peer->return_time + kRackOutageDelay || now < peer->one_way_fault_expiry)) {
      peer->one_way_fault_expiry = now + kOneWayFaultMemory;
    }
    RequestAgreement();
  }
  peer->message_time = context_.GetTime();
  if (state.has_cluster_time_us())
    session_.GetClusterClock().AddLowerBound(state.cluster_time_us());
  context_.slowness->AcceptLatencies(peer->node_id, state.latencies());
  if (state.incarnation() > peer->incarnation || state.sequence() > peer->sequence) {
    peer->incarnation = state.incarnation();
    peer->version = state.update().version();
    peer->is_caught_up = state.is_caught_up();
    peer->is_unseeded = state.is_unseeded();
    peer->can_commit = state.can_commit();
    peer->health = state.health();
    peer->has_failed_disk = state.has_failed_disk();
    peer->has_hung_disk = state.has_hung_disk();
    peer->is_taking_over = state.is_taking_over();
    peer->is_reclaiming_writer_role = state.is_reclaiming_writer_role();
    peer->successor_node_id = state.is_returning_writer_role() && state.successor_node_id() == 0
                                  ? assignment_order_.front()
                                  : state.successor_node_id();
    peer->wake_up_delay_us = state.wake_up_delay_us();
    peer->running_merge_classes = state.running_merge_classes();
    peer->sequence = state.sequence();
  }
  for (Peer* other : peers_) {
    other->is_reported_silent |=
        std::ranges::count(state.silent_replica_ids(), other->replica_id) > 0;
  }
  // Adopting the position of a forked log would erase this replica's evidence of the fork.
  if (state_.IsSameHistory(state.update(), state.entry_digest()))
    state_.ApplyUpdate(state.update());
  if (state_.GetVersion() < peer->version) session_.RequestIndex(peer->version);
  if (state.merge_failure_index() <= state_.GetKnownIndex()) {
    state_.GetMergeBacklog().ExemptParts(state.merge_failure_index());
  }
  // The final edit arrives before the topology that has the successors.
  if (state_.IsRetired() && state_.GetVersion() > context_.topology->GetVersion()) {
    session_.RequestTopology();
  }
  return peer;
}

void PeerGroup::FillState(const Peer& recipient, proto::PeerState* state) {
  state->set_shard_id(state_.GetShardId());
  state->set_replica_id(state_.GetReplicaId());
  state->set_incarnation(context_.incarnation);
  state->set_is_caught_up(state_.IsCaughtUp());
  state->set_is_unseeded(state_.IsSeeding() && !state_.IsSeeded());
  state->set_can_commit(CheckCanCommit().ok());
  state->set_is_taking_over(is_taking_over_);
  const bool can_succeed = CanSucceedWriter();
  // Placement spreads the shards' first replicas over the racks.
  state->set_is_reclaiming_writer_role(can_succeed &&
                                       assignment_order_.front() == context_.node_id);
  state->set_wake_up_delay_us(can_succeed ? context_.slowness->GetWakeUpDelayUs() : 0);
  state->set_is_returning_writer_role(standing_.successor_node_id != 0);
  state->set_successor_node_id(standing_.successor_node_id);
  state->set_running_merge_classes(running_merge_classes_);
  state->set_merge_failure_index(state_.GetMergeBacklog().GetFailureIndex());
  context_.slowness->FillLatencies(recipient.node_id, *state->mutable_latencies());
  state->set_membership_version(state_.GetMembershipVersion());
  state->set_sequence(++sequence_);
  if (const auto time_us = session_.GetClusterClock().GetMedianTimeUs()) {
    state->set_cluster_time_us(*time_us);
  }
  state->set_has_failed_disk(context_.is_disk_failed);
  state->set_has_hung_disk(context_.is_disk_hung);
  state->clear_silent_replica_ids();
  // A replica that is cut off itself is no evidence of their absence.
  if (HasExtraReplica() && state->can_commit()) {
    for (const Peer* peer : peers_) {
      if (IsSilent(*peer)) state->add_silent_replica_ids(peer->replica_id);
    }
  }
  state->set_health(GetHealth(context_.node_id));
  state_.FillUpdate(recipient.version, state->mutable_update());
  state->set_entry_digest(state_.GetEntryDigest());
}

uint64_t PeerGroup::ComputeMembershipDigest() const {
  uint64_t digest = ComputeChecksum(GetValueBytes(context_.incarnation), state_.GetReplicaId());
  digest += ComputeChecksum(GetValueBytes(state_.GetMembershipVersion()));
  for (const Peer* peer : peers_) {
    digest += ComputeChecksum(GetValueBytes(GetHighestIncarnation(*peer)), peer->replica_id);
  }
  return digest;
}

proto::Holder PeerGroup::MakeHolder(ReplicaId replica_id, LogIndex incarnation) {
  proto::Holder holder;
  holder.set_replica_id(replica_id);
  holder.set_incarnation(incarnation);
  return holder;
}

HolderVote PeerGroup::MakeOwnVote(Task<Status> is_holder) const {
  if (!(co_await is_holder).ok() || !state_.IsCaughtUp() || !state_.IsActive()) {
    co_return std::nullopt;
  }
  co_return MakeHolder(state_.GetReplicaId(), context_.incarnation);
}

// Whichever replica acknowledged a write has that version, or caught up past it after a restart.
// So a round in which all replicas answer, and none is ahead, covers every earlier acknowledgement.
Task<> PeerGroup::RunHeartbeats() {
  Clock& clock = context_.runtime.clock;
  while (!state_.IsRetired()) {
    const TimePoint start_time = clock.GetTime();
    const bool is_idle = IsIdle();
    const TimePoint next_tick = clock.GetNextTick(is_idle ? kSyncInterval : kTickInterval);
    const bool was_caught_up = state_.IsCaughtUp();
    const bool needs_agreement = std::exchange(is_agreement_requested_, false) ||
                                 NeedsSeededWitness() ||
                                 state_.GetCurrentTime() < start_time - kMaxSyncAge;
    const bool is_agreed =
        co_await RunHeartbeatRound(needs_agreement ? GetPeers() : ListSilentPeers()) &&
        was_caught_up;
    if (is_agreed) state_.MarkAgreed(start_time);
    // Two replicas that keep failing each other's heartbeats must not trigger each other at once.
    if (needs_agreement) {
      co_await SleepUntil(clock, start_time + (is_agreed ? 1 : 10) * kMinHeartbeatInterval);
    }
    TimePoint next_time = next_tick;
    for (const Peer* peer : peers_) {
      const TimePoint silence_time = peer->message_time + kTickInterval;
      if (!is_idle && silence_time > start_time && ShouldMonitor(*peer)) {
        next_time = std::min(next_time, silence_time);
      }
    }
    co_await heartbeat_changed_.WaitUntil(clock, next_time,
                                          [this] { return is_agreement_requested_; });
  }
}

bool PeerGroup::NeedsSeededWitness() const {
  const proto::Holder& witness = state_.GetSeededWitness();
  return state_.IsSeeding() && state_.IsSeeded() &&
         std::ranges::none_of(peers_, [&](const Peer* peer) {
           return peer->replica_id == witness.replica_id() &&
                  GetHighestIncarnation(*peer) == witness.incarnation();
         });
}

// One end of each link sends the heartbeats: the one that would have to take over.
bool PeerGroup::ShouldMonitor(const Peer& peer) const {
  const NodeId writer = state_.GetManifest().GetHead().GetCreator();
  return peer.node_id == writer || (context_.node_id != writer && context_.node_id > peer.node_id);
}

bool PeerGroup::IsIdle() const {
  return context_.GetTime() - std::max(unfit_time_, write_time_) > kIdleDelay &&
         std::ranges::all_of(peers_, [this](const Peer* peer) {
           return IsUsable(*peer) && peer->can_commit && peer->health == proto::HEALTH_NORMAL;
         });
}

void PeerGroup::RecordWrite() {
  const TimePoint now = context_.GetTime();
  // It also ends the long sleep of the heartbeats.
  if (now - std::exchange(write_time_, now) > kIdleDelay) RequestAgreement();
}

Task<> PeerGroup::CheckSuspectedWriter(NodeId node_id) {
  Peer* const peer = FindPeer(node_id);
  if (peer == nullptr || !IsIdle()) co_return;
  context_.rpc.AdoptSuspicion(GetRecipient(*peer).address);
  co_await RunHeartbeatRound({peer});
}

PeerList PeerGroup::ListSilentPeers() const {
  const Duration interval = IsIdle() ? kHealthCheckInterval : kTickInterval;
  PeerList peers;
  for (Peer* peer : peers_) {
    // The reply to the previous heartbeat must not count, nor must a late one of the peer.
    const Duration max_silence =
        ShouldMonitor(*peer) ? interval - kTickInterval * 3 / 4 : interval * 3 / 2;
    if (peer->message_time + max_silence <= context_.GetTime() || !IsReachable(*peer)) {
      peers.push_back(peer);
    }
  }
  return peers;
}

Task<bool> PeerGroup::RunHeartbeatRound(PeerList recipients) {
  const LogIndex membership_version = state_.GetMembershipVersion();
  std::vector<proto::HeartbeatResponse> responses;
  TaskScope calls;
  for (Peer* peer : recipients) calls.Spawn(SendHeartbeat(*peer, responses));
  while (!calls.IsEmpty()) co_await heartbeat_changed_.Wait();
  const auto is_accounted_for = [&](const Peer* peer) {
    const auto is_from_peer = [peer](const proto::HeartbeatResponse& response) {
      return response.state().replica_id() == peer->replica_id;
    };
    const auto lists_peer = [peer](const proto::HeartbeatResponse& response) {
      return std::ranges::count(response.unseeded_replica_ids(), peer->replica_id) > 0;
    };
    // A seed that no replica has seen complete cannot have been promoted, so it need not answer. A
    // witness that restarts after the promotion learns of it when it registers.
    return std::ranges::any_of(responses, is_from_peer) ||
           (peer->state == proto::REPLICA_STATE_SEEDING && peer->is_unseeded &&
            std::ranges::all_of(responses, lists_peer));
  };
  co_return state_.GetMembershipVersion() ==
      membership_version&& std::ranges::all_of(peers_, is_accounted_for);
}

Task<> PeerGroup::SendHeartbeat(Peer& peer,
                                std::vector<proto::HeartbeatResponse>& agreeing_responses) {
  const bool is_witness = state_.IsSeeded() && peer.state != proto::REPLICA_STATE_SEEDING;
  const auto response = co_await Call(kHeartbeatMethod, peer, {}, kHealthCallTimeout);
  peer.is_responding = response.ok();
  if (response.ok() && is_witness && NeedsSeededWitness()) {
    state_.SetSeededWitness(
        MakeHolder(response->state().replica_id(), response->state().incarnation()));
  }
  // A replica that is seeding in its own topology has never acknowledged a write.
  if (response.ok() &&
      (response->state().is_caught_up() || peer.state == proto::REPLICA_STATE_SEEDING) &&
      response->membership_digest() == ComputeMembershipDigest() &&
      response->state().update().version() <= state_.GetVersion() &&
      state_.IsSameHistory(response->state().update(), response->state().entry_digest())) {
    agreeing_responses.push_back(*response);
  }
  heartbeat_changed_.NotifyAll();
}

}  // namespace waybill
