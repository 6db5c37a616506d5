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

// Fails with kFailedPrecondition, and names them, if an older release answers at the address of any
// process of topology.
Task<Status> CheckNoOlderProcessAnswers(Runtime& runtime, proto::Topology topology);

}  // namespace waybill
