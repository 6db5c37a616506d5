// How an etcd member is configured for the coordinators' log.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/version.h"
#include "etcd/etcd_admin.h"
#include "process/server_tls.h"

namespace waybill {

struct EtcdConfig {
  std::string name;
  std::string data_directory;
  // Each address is "HOST:PORT". An empty advertised address is derived from the listen address.
  std::string client_listen_address = "127.0.0.1:7403";
  std::string client_advertised_address;
  std::string peer_listen_address = "127.0.0.1:7404";
  std::string peer_advertised_address;
  // The peer addresses at which the launcher first looks for the other members.
  std::vector<std::string> member_addresses;
  uint64_t quota_mib = 4096;
  // Whether to start without a quorum although a member is absent.
  bool should_force_start = false;
  ServerSecurity security;
  std::string etcd_path;  // Of the executable.

  // Returns the URL of a member's "HOST:PORT".
  std::string MakeMemberUrl(std::string_view address) const;
  std::string GetPeerUrl() const;
};

// What etcd does with an empty data directory. It ignores this if the directory has a log.
struct EtcdInitialCluster {
  // The existing members, including this one. Empty: etcd exits, unless is_new is set.
  EtcdMembers members;
  // This member forms a new cluster by itself.
  bool is_new = false;
  // Determines the id of a new cluster.
  uint64_t token = 0;
};

// The arguments that follow the program name.
std::vector<std::string> BuildEtcdArguments(const EtcdConfig& config,
                                            const EtcdInitialCluster& initial_cluster,
                                            Duration election_timeout);

// Whether command_line has the arguments of a launcher that does not support version.
bool HasOlderLauncher(std::string_view command_line, ClusterVersion version);

// environment and the result hold "NAME=VALUE" strings.
std::vector<std::string> BuildEtcdEnvironment(std::vector<std::string> environment);

// etcd trusts every certificate in its CA file, so it gets a file with only the anchors of tls.
Status WriteEtcdTrustAnchors(const EtcdConfig& config, const TlsContext& tls);

}  // namespace waybill
