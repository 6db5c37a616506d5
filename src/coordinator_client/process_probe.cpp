#include "coordinator_client/process_probe.h"

#include <string_view>
#include <utility>
#include <vector>

#include "common/build_id.h"
#include "common/version.h"

namespace waybill {
namespace {

// Like kIdentifyProcessMethod, but releases 1 to 3 answer it with kUnimplemented.
constexpr Method<proto::IdentifyProcessRequest, proto::IdentifyProcessResponse> kProbeReleaseMethod{
    601};
constexpr Duration kReleaseProbeTimeout = 2s;

Task<StatusOr<proto::IdentifyProcessResponse>> ReturnIdentity(
    proto::IdentifyProcessResponse identity, bool needs_build_id) {
  if (needs_build_id) identity.set_build_id(GetBuildId());
  co_return identity;
}

}  // namespace

void AddIdentifyMethod(RpcServer& server, const proto::IdentifyProcessResponse& identity) {
  for (const auto method : {kIdentifyProcessMethod, kProbeReleaseMethod}) {
    server.AddMethod(method, [&identity](const proto::IdentifyProcessRequest& request) {
      return ReturnIdentity(identity, request.needs_build_id());
    });
  }
}

Task<Status> ProbeProcess(RpcClient& rpc, proto::Process process, Duration timeout,
                          size_t padding_size) {
  if (process.rpc_address().empty()) {
    co_return MakeError(StatusCode::kUnavailable, "{:?} has not registered", process.name());
  }
  proto::IdentifyProcessRequest request;
  request.mutable_padding()->resize(padding_size);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await rpc.Call(kIdentifyProcessMethod,
                                        {process.rpc_address(), process.id()}, request, timeout));
  if (response.registration_nonce() == process.registration_nonce()) co_return OkStatus();
  co_return MakeError(StatusCode::kUnavailable, "another process answers at {}",
                      process.rpc_address());
}

Task<Status> CheckNoOlderProcessAnswers(Runtime& runtime, proto::Topology topology) {
  RpcClient rpc(runtime);
  rpc.SetCluster(topology.cluster_id(), kMinClusterVersion);  // Every release reads its messages.
  std::vector<std::pair<std::string_view, Task<StatusOr<proto::IdentifyProcessResponse>>>> calls;
  for (const proto::Process& process : topology.processes()) {
    if (process.rpc_address().empty()) continue;
    calls.emplace_back(process.name(), rpc.Call(kProbeReleaseMethod, {process.rpc_address()}, {},
                                                kReleaseProbeTimeout));
  }
  std::vector<std::string_view> names;
  for (auto& [name, call] : calls) {
    if (absl::IsUnimplemented((co_await call).status())) names.push_back(name);
  }
  if (names.empty()) co_return OkStatus();
  co_return MakeError(StatusCode::kFailedPrecondition,
                      "cannot raise cluster version {} to {}; first stop the processes that run an "
                      "older binary, or start them with this one: {}",
                      topology.cluster_version(), kMinServedClusterVersion, fmt::join(names, ", "));
}

}  // namespace waybill
