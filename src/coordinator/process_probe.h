// Tells whether the registered run of a process answers at its advertised address.
#pragma once

#include <cstdint>

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace waybill {

void AddIdentifyMethod(RpcServer& server, uint64_t registration_nonce);

// Fails with kUnimplemented if a process of release 1 answers, which cannot name its run.
Task<Status> ProbeProcess(RpcClient& rpc, proto::Process process, Duration timeout);

}  // namespace waybill
