// Tells whether the registered run of a process answers at its advertised address.
#pragma once

#include <cstdint>

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace waybill {

// identity must outlive server, and may change.
void AddIdentifyMethod(RpcServer& server, const proto::IdentifyProcessResponse& identity);

Task<Status> ProbeProcess(RpcClient& rpc, proto::Process process, Duration timeout,
                          size_t padding_size = 0);

}  // namespace waybill
