#pragma once

#include <string>
#include <vector>

#include "etcd/etcd_admin.h"
#include "server/etcd_launcher/etcd_command.h"
#include "server/etcd_launcher/member_marks.h"
#include "server/log_writer.h"

namespace waybill {

// What the launcher has decided.
struct EtcdLaunch {
  EtcdInitialCluster initial_cluster;
  std::vector<uint64_t> absent_ids;  // As in LaunchPlan.
  uint64_t last_index = 0;           // Of the directory's log.
  RaftPosition start_position;  // The same with its term, which the supervisor leaves as it is.
  // A forced start that saw no other member does not know yet which one completes the quorum.
  bool should_find_absent_ids = false;
};

// Runs etcd as a child process, and restarts it whenever its election timeout must change, or its
// connections may use an invalid certificate. Returns once etcd has exited otherwise: with OK if
// that was a graceful stop, which stop_request asks for. Fails with kAborted if it has stopped etcd
// because the member needs a new launch plan. The connections of runtime use tls, unless that is
// null. log_writer receives the output of etcd.
Task<Status> SuperviseEtcd(Runtime& runtime, std::shared_ptr<TlsContext> tls, EtcdAdmin& admin,
                           EtcdConfig config, EtcdLaunch launch, LogWriter& log_writer,
                           Future<bool> stop_request);

}  // namespace waybill
