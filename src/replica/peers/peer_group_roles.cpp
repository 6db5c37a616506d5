// The part of PeerGroup that decides which replica writes and merges.
#include <algorithm>
#include <utility>

#include "common/log.h"
#include "replica/peers/peer_group.h"
#include "rpc/liveness.h"

namespace waybill {
namespace {

// Covers RpcClient's longest delay between probes of an unreachable address.
constexpr Duration kReturnTimeout = 300ms;
constexpr Duration kDegradationDuration = 2s;
// A rack that has just returned may fail again, and its caches are cold. It also bounds the
// rate of the handovers.
constexpr Duration kSuccessionDelay = 30s;
constexpr Feature kSuccessorFeature{"handing the writer role to any replica", 4};

}  // namespace

void PeerGroup::BeginCommit(bool is_taking_over) {
  RecordWrite();
  is_committing_ = true;
  is_taking_over_ = is_taking_over;
}

void PeerGroup::EndCommit() {
  is_committing_ = is_taking_over_ = false;
  UpdateStanding();
}

void PeerGroup::MarkStopping() {
  is_stopping_ = true;
  UpdateStanding();
}

void PeerGroup::MarkDegraded(std::string_view cause) {
  if (context_.GetTime() >= degradation_end_) {
    LogWarning("the replica is degraded", {{"shard", state_.GetShardId()}, {"error", cause}});
  }
  degradation_end_ = context_.GetTime() + kDegradationDuration;
  UpdateStanding();
}

proto::Health PeerGroup::GetHealth(NodeId node_id) const {
  const auto peer = std::ranges::find(peers_, node_id, &Peer::node_id);
  if (peer != peers_.end()) return (*peer)->health;
  if (context_.store.GetDiskSpace().IsFull()) return proto::HEALTH_DISK_FULL;
  return standing_.health;
}

std::vector<NodeId> PeerGroup::ListCommitters(NodeId first_node_id) {
  std::vector<NodeId> node_ids = assignment_order_;
  // Rotating to the end, for a node that is not a replica, changes nothing.
  std::rotate(node_ids.begin(), std::ranges::find(node_ids, first_node_id), node_ids.end());
  std::erase_if(node_ids, [this](NodeId node_id) {
    const Peer* peer = FindPeer(node_id);
    return peer == nullptr ? !CheckCanCommit().ok() : !IsReachable(*peer) || !peer->can_commit;
  });
  std::ranges::stable_sort(node_ids, {}, [this](NodeId node_id) { return GetHealth(node_id); });
  return node_ids;
}

NodeId PeerGroup::ChooseWriter() {
  const NodeId last_writer = state_.GetManifest().GetHead().GetCreator();
  const Peer* writer_peer = FindPeer(last_writer);
  const NodeId successor =
      writer_peer == nullptr ? standing_.successor_node_id : writer_peer->successor_node_id;
  const std::vector<NodeId> node_ids = ListCommitters(successor != 0 ? successor : last_writer);
  for (const NodeId node_id : node_ids) {
    const Peer* peer = FindPeer(node_id);
    if (peer == nullptr ? is_taking_over_ : peer->is_taking_over) return node_id;
  }
  return node_ids.empty() ? 0 : node_ids.front();
}

bool PeerGroup::IsNamedSuccessor() {
  const Peer* const writer = FindPeer(state_.GetManifest().GetHead().GetCreator());
  return writer != nullptr && writer->successor_node_id == context_.node_id &&
         state_.GetVersion() >= writer->version &&
         std::ranges::all_of(peers_, [this](const Peer* peer) { return IsReachable(*peer); });
}

// A stopping peer also sends messages while it answers none, but it will not write again.
bool PeerGroup::HasReturningPeer() const {
  return std::ranges::any_of(peers_, [this](const Peer* peer) {
    return peer->can_commit && peer->health != proto::HEALTH_LEAVING && !HasYielded(*peer) &&
           peer->return_time && !IsReachable(*peer) &&
           context_.GetTime() < *peer->return_time + kReturnTimeout;
  });
}

bool PeerGroup::HasYielded(const Peer& peer) const {
  return peer.health == proto::HEALTH_DEGRADED && !peer.is_taking_over &&
         GetHealth(context_.node_id) == proto::HEALTH_NORMAL;
}

Task<> PeerGroup::RefreshPeers() {
  PeerList recipients;
  for (Peer* peer : peers_) {
    if (!HasYielded(*peer)) recipients.push_back(peer);
  }
  co_await RunHeartbeatRound(std::move(recipients));
}

PeerGroup::Standing PeerGroup::ComputeStanding() const {
  if (is_stopping_ || state_.IsLeaving()) return {proto::HEALTH_LEAVING};
  if (context_.GetTime() < degradation_end_ || context_.slowness->IsSlow() ||
      context_.is_disk_failed || !context_.part_read_result.ok()) {
    return {proto::HEALTH_DEGRADED};
  }
  if (state_.GetManifest().GetHead().GetCreator() != context_.node_id) return {};
  return {.successor_node_id = ChooseSuccessor()};
}

NodeId PeerGroup::ChooseSuccessor() const {
  const MachineDelay own_delay{context_.topology->FindProcess(context_.node_id)->rpc_address(),
                               context_.slowness->GetWakeUpDelayUs()};
  const Peer* successor = nullptr;
  for (const Peer* peer : peers_) {
    if (!IsUsable(*peer) || !peer->can_commit || peer->health != proto::HEALTH_NORMAL) continue;
    // It may already be committing, so only its failure revokes the handover.
    if (peer->node_id == standing_.successor_node_id) return peer->node_id;
    const MachineDelay delay{GetRecipient(*peer).address, peer->wake_up_delay_us};
    const bool is_preferred =
        (peer->is_reclaiming_writer_role && MayMoveRole(own_delay, delay)) ||
        (ShouldMoveRole(own_delay, delay) && context_.topology->HasFeature(kSuccessorFeature));
    if (is_preferred && (successor == nullptr || delay.mean_us < successor->wake_up_delay_us)) {
      successor = peer;
    }
  }
  return successor != nullptr ? successor->node_id : 0;
}

void PeerGroup::UpdateStanding() {
  if (is_committing_) return;
  const Standing standing = ComputeStanding();
  if (std::exchange(standing_, standing) != standing) standing_changed_.NotifyAll();
}

bool PeerGroup::CanSucceedWriter() const {
  return context_.GetTime() - unfit_time_ > kSuccessionDelay && !context_.slowness->IsOnProbation();
}

// Separate from the heartbeats, whose current round may be waiting for a slow link.
Task<> PeerGroup::RunAnnouncements() {
  for (Standing announced = standing_; !state_.IsRetired();) {
    UpdateStanding();
    const TimePoint now = context_.GetTime();
    if (GetHealth(context_.node_id) != proto::HEALTH_NORMAL || !CheckCanCommit().ok() ||
        standing_.successor_node_id != 0) {
      unfit_time_ = now;
    }
    if (std::exchange(announced, standing_) != standing_) {
      co_await RunHeartbeatRound(GetPeers());
    } else {
      co_await standing_changed_.WaitUntil(context_.runtime.clock,
                                           context_.runtime.clock.GetNextTick(kSyncInterval));
    }
  }
}

}  // namespace waybill
