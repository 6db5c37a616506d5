#include "coordinator/process_probe.h"

namespace waybill {
namespace {

Task<StatusOr<proto::IdentifyProcessResponse>> MakeIdentity(uint64_t registration_nonce) {
  proto::IdentifyProcessResponse response;
  response.set_registration_nonce(registration_nonce);
  co_return response;
}

}  // namespace

void AddIdentifyMethod(RpcServer& server, uint64_t registration_nonce) {
  server.AddMethod(kIdentifyProcessMethod,
                   [registration_nonce](const proto::IdentifyProcessRequest&) {
                     return MakeIdentity(registration_nonce);
                   });
}

Task<Status> ProbeProcess(RpcClient& rpc, proto::Process process, Duration timeout) {
  if (process.rpc_address().empty()) {
    co_return MakeError(StatusCode::kUnavailable, "{:?} has not registered", process.name());
  }
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await rpc.Call(kIdentifyProcessMethod,
                                        {process.rpc_address(), process.id()}, {}, timeout));
  if (response.registration_nonce() == process.registration_nonce()) co_return OkStatus();
  co_return MakeError(StatusCode::kUnavailable, "another process answers at {}",
                      process.rpc_address());
}

}  // namespace waybill
