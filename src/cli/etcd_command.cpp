#include "cli/etcd_command.h"

#include <fmt/format.h>

#include "common/bytes.h"

namespace waybill {

std::vector<std::string> BuildEtcdArguments(const EtcdConfig& config) {
  std::vector<std::string> initial_cluster;
  initial_cluster.reserve(config.initial_members.size());
  for (const EtcdMember& member : config.initial_members) {
    initial_cluster.push_back(member.name + "=" + member.peer_url);
  }
  return {
      "--name=" + config.member.name,
      "--data-dir=" + config.data_directory,
      "--listen-client-urls=" + config.member.client_url,
      "--advertise-client-urls=" + config.member.client_url,
      "--listen-peer-urls=" + config.member.peer_url,
      "--initial-advertise-peer-urls=" + config.member.peer_url,
      fmt::format("--initial-cluster={}", fmt::join(initial_cluster, ",")),
      "--initial-cluster-token=" + config.cluster_token,
      "--initial-cluster-state=new",
      // An election stalls every write, so it must be short. Pre-vote keeps a member that was
      // paused or partitioned from causing one when it returns.
      "--heartbeat-interval=25",
      "--election-timeout=250",
      "--pre-vote=true",
      // etcd keeps the entries since its last snapshot in memory, and a WAL file has 64 MB.
      "--snapshot-count=5000",
      "--max-snapshots=2",
      "--max-wals=2",
      fmt::format("--quota-backend-bytes={}", 4096 * kMiB),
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

}  // namespace waybill
