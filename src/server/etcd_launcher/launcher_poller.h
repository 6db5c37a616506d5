#pragma once

#include <set>
#include <string>

#include "coordinator/log/etcd_log.h"

namespace waybill {

// A launcher that waits for an absent member serves this at etcd's client address. A POST has one
// node address in each line, and the response says why the launcher waits.
inline constexpr std::string_view kWaitingNodesTarget = "/waybill/v1/waiting-nodes";

// A coordinator's link to such launchers. It is active only while nodes wait for a coordinator.
class LauncherPoller {
 public:
  LauncherPoller(Runtime& runtime, const EtcdLog& log, std::shared_ptr<TlsContext> tls);

  void RecordWaitingNode(const std::string& rpc_address);
  // Names the remedy. Empty unless a launcher waits for an absent member.
  std::string GetWaitReason() const { return wait_reason_; }

 private:
  Task<> PollLaunchers();
  Task<> PollLauncher(std::string endpoint, std::string body, std::string& reason);

  Runtime& runtime_;
  const EtcdLog& log_;
  const std::shared_ptr<TlsContext> tls_;  // Null without TLS.
  std::set<std::string> node_addresses_;   // Since the last poll.
  std::string wait_reason_;
  TaskScope tasks_;
};

}  // namespace waybill
