#include "cli/etcd/etcd_command.h"

#include <fmt/format.h>

#include "cli/local/process.h"
#include "common/bytes.h"

namespace waybill {

std::string MakeEtcdUrl(std::string_view address) { return fmt::format("http://{}", address); }

std::string EtcdConfig::GetPeerUrl() const { return MakeEtcdUrl(peer_advertised_address); }

std::vector<std::string> BuildEtcdArguments(const EtcdConfig& config,
                                            const EtcdInitialCluster& initial_cluster) {
  std::string members = config.name + "=" + config.GetPeerUrl();
  for (const etcd::Member& member : initial_cluster.members) {
    // A joining member matches the others by their URLs, so any distinct name will do.
    if (GetPeerUrl(member) == config.GetPeerUrl()) continue;
    members += fmt::format(",{:x}={}", member.id(), GetPeerUrl(member));
  }
  return {
      "--name=" + config.name,
      "--data-dir=" + config.data_directory,
      "--listen-client-urls=" + MakeEtcdUrl(config.client_listen_address),
      "--advertise-client-urls=" + MakeEtcdUrl(config.client_advertised_address),
      "--listen-peer-urls=" + MakeEtcdUrl(config.peer_listen_address),
      "--initial-advertise-peer-urls=" + config.GetPeerUrl(),
      "--initial-cluster=" + members,
      fmt::format("--initial-cluster-token=waybill-{:016x}", initial_cluster.token),
      fmt::format("--initial-cluster-state={}",
                  initial_cluster.members.empty() ? "new" : "existing"),
      // etcd's check refuses a learner while a voter is down, and for 5 s after one has connected.
      // The launcher and `coordinator replace` check the quorum themselves.
      "--strict-reconfig-check=false",
      // An election stalls every write. A round takes up to two timeouts, and on a real network
      // a second round is common; both must fit in the 500 ms that the loss of a rack may take.
      // Pre-vote keeps a member that was paused or partitioned from causing an election when it
      // returns.
      "--heartbeat-interval=10",
      "--election-timeout=100",
      "--pre-vote=true",
      // etcd keeps the entries since its last snapshot in memory, and a WAL file has 64 MB.
      "--snapshot-count=5000",
      "--max-snapshots=2",
      "--max-wals=2",
      fmt::format("--quota-backend-bytes={}", config.quota_mib * kMiB),
      "--logger=zap",
      "--log-outputs=stderr",
  };
}

std::vector<std::string> BuildEtcdEnvironment(std::vector<std::string> environment) {
  // etcd refuses to start if an ETCD_ variable duplicates a flag.
  std::erase_if(environment, [](const std::string& variable) {
    return variable.starts_with("ETCD_") || variable.starts_with("GOMAXPROCS=");
  });
  // One transaction is in flight at a time, so more threads would only add wake-ups.
  environment.emplace_back("GOMAXPROCS=2");
  return environment;
}

StatusOr<std::string> FindEtcd() {
  if (auto path = FindExecutable("etcd")) return *path;
  return MakeError(StatusCode::kNotFound,
                   "etcd is not in PATH; install it with `apt-get install etcd-server`");
}

}  // namespace waybill
