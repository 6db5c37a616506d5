#pragma once

#include <string>
#include <vector>

#include "cli/etcd/etcd_command.h"
#include "coordinator/etcd_admin.h"

namespace waybill {

// What the launcher has decided.
struct EtcdLaunch {
  EtcdInitialCluster initial_cluster;
  std::vector<uint64_t> absent_ids;  // As in LaunchPlan.
  uint64_t last_index = 0;           // Of the directory's log.
};

// Runs etcd as a child process, and restarts it whenever its election timeout must change. Returns
// once etcd has exited otherwise: with OK if that was a graceful stop, which stop_request asks for.
// Fails with kAborted if it has stopped etcd because the member needs a new launch plan.
// The connections of runtime use tls, unless that is null.
Task<Status> SuperviseEtcd(Runtime& runtime, std::shared_ptr<TlsContext> tls, EtcdAdmin& admin,
                           EtcdConfig config, EtcdLaunch launch, Future<bool> stop_request);

}  // namespace waybill
