#pragma once

#include <string>

#include "etcd/etcd_admin.h"
#include "process/process.h"

namespace waybill {

// Forces an election whenever etcd, the member with the client URL endpoint, leads and cannot
// commit. Raft would start none, because heartbeats and entries use different connections. Never
// returns. journal/bugs/etcd-leader-drops-large-packets.md has the design.
Task<> DeposeStalledLeader(Runtime& runtime, std::shared_ptr<TlsContext> tls, EtcdAdmin admin,
                           std::string endpoint, ProcessHandle etcd, Duration election_timeout);

}  // namespace waybill
