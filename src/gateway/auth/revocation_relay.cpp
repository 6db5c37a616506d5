#include "gateway/auth/revocation_relay.h"

#include <algorithm>
#include <utility>

#include "manifest/api_keys.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kCallTimeout = 1s;
// Bounds the load while the coordinators are down, when every node polls.
constexpr int kMaxProcessesPerPoll = 16;
// An isolated node accepts keys for this long after its last answer from a coordinator.
constexpr Duration kIsolatedKeyTimeout = 10s;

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

void RevocationRelay::Start(RpcServer& server) {
  server.AddMethod(kRevokedKeysMethod, std::bind_front(&RevocationRelay::HandleRequest, this));
  tasks_.Spawn(RunPolls());
}

bool RevocationRelay::IsRevoked(uint64_t key_id) const {
  return std::binary_search(relayed_.revoked_ids().begin(), relayed_.revoked_ids().end(), key_id);
}

Status RevocationRelay::CheckRevocations(TimePoint current_time) const {
  if (current_time < runtime_.clock.GetTime() - kIsolatedKeyTimeout) {
    RETURN_IF_ERROR(router_.GetIsolationError());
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

Task<> RevocationRelay::RunPolls() {
  for (uint32_t next_index = 0;;) {
    co_await SleepFor(runtime_.clock, kPollInterval);
    const Topology* const topology = router_.GetLastKnownTopology();
    if (topology == nullptr) continue;
    const LogIndex version = topology->GetMessage().api_keys().version();
    if (check_keys_are_current_().ok()) continue;
    proto::RevokedKeysRequest request;
    request.set_known_version(std::max(version, relayed_.version()));
    const auto& processes = topology->GetMessage().processes();
    for (int count = 0; count < std::min(processes.size(), kMaxProcessesPerPoll); ++count) {
      const proto::Process& process = processes[int(next_index++ % processes.size())];
      if (process.role() != proto::ROLE_NODE) continue;
      tasks_.Spawn(PollNode(topology->GetClusterId(), process, request));
    }
  }
}

Task<> RevocationRelay::PollNode(ClusterId cluster_id, proto::Process node,
                                 proto::RevokedKeysRequest request) {
  auto response = co_await router_.CallNode(kRevokedKeysMethod, node, request, kCallTimeout);
  // Before the registration, the RPC layer does not check the cluster.
  if (response.ok() && response->cluster_id() == cluster_id &&
      response->version() > relayed_.version()) {
    AdoptRevocations(*std::move(response));
    store_revocations_(relayed_);
  }
}

}  // namespace waybill
