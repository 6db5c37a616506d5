#include "coordinator/process_probe.h"

namespace waybill {
namespace {

Task<StatusOr<proto::IdentifyProcessResponse>> ReturnIdentity(
    proto::IdentifyProcessResponse identity) {
  co_return identity;
}

}  // namespace

void AddIdentifyMethod(RpcServer& server, const proto::IdentifyProcessResponse& identity) {
  server.AddMethod(kIdentifyProcessMethod, [&identity](const proto::IdentifyProcessRequest&) {
    return ReturnIdentity(identity);
  });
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

}  // namespace waybill
