// How an etcd member is configured for the coordinators' log.
#pragma once

#include <string>
#include <vector>

namespace waybill {

struct EtcdMember {
  std::string name;
  std::string client_url;
  std::string peer_url;
};

struct EtcdConfig {
  EtcdMember member;
  std::string data_directory;
  // These two are read only while data_directory is empty.
  std::vector<EtcdMember> initial_members;
  std::string cluster_token;
};

// The arguments that follow the program name.
std::vector<std::string> BuildEtcdArguments(const EtcdConfig& config);

// environment and the result hold "NAME=VALUE" strings.
std::vector<std::string> BuildEtcdEnvironment(std::vector<std::string> environment);

}  // namespace waybill
