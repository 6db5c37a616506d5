#include "gateway/auth/revocation_relay.h"

#include <algorithm>
#include <utility>

#include "manifest/api_keys.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 500ms;
// Every node polls while the coordinators are down, so a large cluster spreads its voters over
// several rounds. Those take less than half of the lease, so that one lost answer ends none.
constexpr size_t kMinCallsPerPoll = 16;
constexpr size_t kMaxPollsPerCycle = 8;
constexpr Duration kCallTimeout = kMaxPollsPerCycle * kPollInterval;
static_assert(2 * kMaxPollsPerCycle * kPollInterval < kKeyLeaseDuration);

}  // namespace

bool MayOmitRevocations(const proto::RevokedKeysResponse& relayed, const proto::KeySet& keys) {
  const auto& ids = relayed.revoked_ids();
  if (relayed.version() <= keys.version() || ids.size() < kMaxRevokedIdCount) return false;
  return keys.revoked_ids().empty() ||
         !std::binary_search(ids.begin(), ids.end(), *keys.revoked_ids().rbegin());
}

RevocationRelay::RevocationRelay(
    Runtime& runtime, Router& router, std::function<Status()> check_keys_are_current,
    std::function<void(const proto::RevokedKeysResponse&)> store_revocations)
    : runtime_(runtime),
      router_(router),
      check_keys_are_current_(std::move(check_keys_are_current)),
      store_revocations_(std::move(store_revocations)) {}

void RevocationRelay::AdoptRevocations(proto::RevokedKeysResponse revocations) {
  relayed_ = std::move(revocations);
  std::sort(relayed_.mutable_revoked_ids()->begin(), relayed_.mutable_revoked_ids()->end());
}

void RevocationRelay::Start(RpcServer& server, std::function<bool()> awaits_first_answer) {
  server.AddMethod(kRevokedKeysMethod, std::bind_front(&RevocationRelay::HandleRequest, this));
  server.AddMethod(kAddRevocationsMethod,
                   std::bind_front(&RevocationRelay::HandleRevocations, this));
  tasks_.Spawn(RunPolls(std::move(awaits_first_answer)));
}

bool RevocationRelay::IsRevoked(uint64_t key_id) const {
  return std::binary_search(relayed_.revoked_ids().begin(), relayed_.revoked_ids().end(), key_id);
}

Status RevocationRelay::CheckRevocations(TimePoint current_time) const {
  if (const Status status = lease_.CheckIsValid(current_time, runtime_.clock.GetTime());
      !status.ok()) {
    return MakeError(StatusCode::kUnavailable, "{}{}", status,
                     router_.GetTopology() ? "" : fmt::format("; {}", check_keys_are_current_()));
  }
  const Topology* const topology = router_.GetLastKnownTopology();
  if (topology == nullptr || !MayOmitRevocations(relayed_, topology->GetMessage().api_keys())) {
    return OkStatus();
  }
  return check_keys_are_current_();
}

Task<StatusOr<proto::RevokedKeysResponse>> RevocationRelay::HandleRequest(
    proto::RevokedKeysRequest request) const {
  proto::RevokedKeysResponse response;
  const Topology* const topology = router_.GetLastKnownTopology();
  if (topology == nullptr) co_return response;
  const proto::KeySet& keys = topology->GetMessage().api_keys();
  if (std::max(keys.version(), relayed_.version()) <= request.known_version()) co_return response;
  if (relayed_.version() > keys.version()) co_return relayed_;
  response.set_cluster_id(topology->GetClusterId());
  response.set_version(keys.version());
  *response.mutable_revoked_ids() = keys.revoked_ids();
  co_return response;
}

Task<StatusOr<proto::AddRevocationsResponse>> RevocationRelay::HandleRevocations(
    proto::RevokedKeysResponse revocations) {
  if (AddRevocations(std::move(revocations))) co_return proto::AddRevocationsResponse();
  co_return absl::FailedPreconditionError("the node does not know the revocations' cluster");
}

bool RevocationRelay::AddRevocations(proto::RevokedKeysResponse revocations) {
  const Topology* const topology = router_.GetLastKnownTopology();
  // Before the registration, the RPC layer does not check the cluster.
  if (topology == nullptr || revocations.cluster_id() != topology->GetClusterId()) return false;
  if (revocations.version() >
      std::max(topology->GetMessage().api_keys().version(), relayed_.version())) {
    AdoptRevocations(std::move(revocations));
    store_revocations_(relayed_);
  }
  return true;
}

Task<> RevocationRelay::RunPolls(std::function<bool()> awaits_first_answer) {
  // Nodes that lose their coordinator together must not all call the same voters.
  for (size_t next_index = runtime_.random();;) {
    co_await SleepUntilTick(runtime_.clock, kPollInterval);
    const Topology* const topology = router_.GetLastKnownTopology();
    if (topology == nullptr || check_keys_are_current_().ok() || awaits_first_answer()) continue;
    lease_.SetVoters(*topology);
    const std::vector<NodeId> voter_ids = lease_.ListVoterIds();
    const size_t call_count = std::min(
        voter_ids.size(), std::max(kMinCallsPerPoll, voter_ids.size() / kMaxPollsPerCycle + 1));
    for (size_t count = 0; count < call_count; ++count) {
      const NodeId node_id = voter_ids[next_index++ % voter_ids.size()];
      tasks_.Spawn(PollNode(*topology->FindProcess(node_id)));
    }
  }
}

Task<> RevocationRelay::PollNode(proto::Process node) {
  const TimePoint send_time = runtime_.clock.GetTime();
  // Without known_version, only a node that knows no key answers without its cluster_id.
  auto response = co_await router_.CallNode(kRevokedKeysMethod, node, {}, kCallTimeout);
  if (!response.ok() || !AddRevocations(*std::move(response))) co_return;
  lease_.RecordAnswer(node.id(), send_time);
}

}  // namespace waybill
