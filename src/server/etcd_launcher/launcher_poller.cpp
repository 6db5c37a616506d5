#include "server/etcd_launcher/launcher_poller.h"

#include "runtime/task_group.h"
#include "server/etcd_launcher/peer_probe.h"

namespace waybill {
namespace {

// Longer than a node's delay between two attempts to register.
constexpr Duration kPollInterval = 1s;
constexpr size_t kMaxAddressCount = 4096;

}  // namespace

LauncherPoller::LauncherPoller(Runtime& runtime, const EtcdLog& log,
                               std::shared_ptr<TlsContext> tls)
    : runtime_(runtime), log_(log), tls_(std::move(tls)) {
  tasks_.Spawn(PollLaunchers());
}

void LauncherPoller::RecordWaitingNode(const std::string& rpc_address) {
  if (node_addresses_.size() < kMaxAddressCount) node_addresses_.insert(rpc_address);
}

Task<> LauncherPoller::PollLaunchers() {
  while (true) {
    co_await SleepFor(runtime_.clock, kPollInterval);
    const std::string body = fmt::to_string(fmt::join(node_addresses_, "\n"));
    node_addresses_.clear();
    if (body.empty() && wait_reason_.empty()) continue;
    std::string reason;
    TaskGroup polls;
    for (const std::string& endpoint : log_.ListEndpoints()) {
      polls.Spawn(PollLauncher(endpoint, body, reason));
    }
    co_await polls.WaitForAll();
    wait_reason_ = std::move(reason);
  }
}

Task<> LauncherPoller::PollLauncher(std::string endpoint, std::string body, std::string& reason) {
  StatusOr<std::string> response = co_await CallMember(runtime_, tls_, std::move(endpoint),
                                                       kWaitingNodesTarget, std::move(body));
  if (response.ok() && !response->empty()) reason = *std::move(response);
}

}  // namespace waybill
