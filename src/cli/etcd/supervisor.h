#pragma once

#include <string>

#include "cli/etcd/etcd_command.h"
#include "coordinator/etcd_admin.h"

namespace waybill {

// Runs etcd as a child process, and restarts it whenever its election timeout must change. Returns
// once etcd has exited otherwise: with OK if that was a graceful stop, which stop_request asks for.
// The connections of runtime use tls, unless that is null.
Task<Status> SuperviseEtcd(Runtime& runtime, std::shared_ptr<TlsContext> tls, EtcdAdmin& admin,
                           EtcdConfig config, EtcdInitialCluster initial_cluster,
                           Future<bool> stop_request);

}  // namespace waybill
