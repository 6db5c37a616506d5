#include "server/etcd_launcher/etcd_command.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <filesystem>

#include "common/bytes.h"
#include "common/integer_text.h"
#include "common/url.h"
#include "http/addresses.h"
#include "process/system.h"
#include "runtime/certificate.h"

namespace waybill {
namespace {

// etcd uses the token only to derive the ids of a new cluster, so it can also name the launcher's
// version.
constexpr std::string_view kTokenFlagPrefix = "--initial-cluster-token=waybill-";

std::string GetTrustAnchorsPath(const EtcdConfig& config) {
  return config.data_directory + "/trust-anchors.pem";
}

// etcd reads the identity at each handshake, and the CA file only at its start.
void AddTlsArguments(const EtcdConfig& config, std::vector<std::string>& arguments) {
  const std::string& directory = config.security.tls_directory;
  for (const std::string_view prefix : {"--", "--peer-"}) {
    arguments.push_back(fmt::format("{}cert-file={}", prefix, GetIdentityPath(directory)));
    arguments.push_back(fmt::format("{}key-file={}", prefix, GetIdentityPath(directory)));
    arguments.push_back(fmt::format("{}trusted-ca-file={}", prefix, GetTrustAnchorsPath(config)));
    arguments.push_back(fmt::format("{}client-cert-auth=true", prefix));
  }
  arguments.push_back(fmt::format("--client-cert-allowed-hostname={}", kAdminRoleName));
  arguments.push_back(fmt::format("--peer-cert-allowed-hostname={}", kCoordinatorRoleName));
  // The role authorizes a peer. Otherwise etcd would also look for its source address in its
  // certificate, which fails behind NAT and on a host with several addresses.
  arguments.emplace_back("--experimental-peer-skip-client-san-verification=true");
}

}  // namespace

std::string EtcdConfig::MakeMemberUrl(std::string_view address) const {
  return MakeUrl(address, security.UsesTls());
}

std::string EtcdConfig::GetPeerUrl() const { return MakeMemberUrl(peer_advertised_address); }

std::vector<std::string> BuildEtcdArguments(const EtcdConfig& config,
                                            const EtcdInitialCluster& initial_cluster,
                                            Duration election_timeout) {
  std::string members = config.name + "=" + config.GetPeerUrl();
  for (const etcd::Member& member : initial_cluster.members) {
    // A joining member matches the others by their URLs, so any distinct name will do.
    if (GetPeerUrl(member) == config.GetPeerUrl()) continue;
    members += fmt::format(",{:x}={}", member.id(), GetPeerUrl(member));
  }
  std::vector<std::string> arguments = {
      "--name=" + config.name,
      "--data-dir=" + config.data_directory,
      "--listen-client-urls=" + config.MakeMemberUrl(config.client_listen_address),
      "--advertise-client-urls=" + config.MakeMemberUrl(config.client_advertised_address),
      "--listen-peer-urls=" + config.MakeMemberUrl(config.peer_listen_address),
      "--initial-advertise-peer-urls=" + config.GetPeerUrl(),
      "--initial-cluster=" + members,
      fmt::format("{}v{}-{:016x}", kTokenFlagPrefix, kMaxClusterVersion, initial_cluster.token),
      fmt::format("--initial-cluster-state={}", initial_cluster.is_new ? "new" : "existing"),
      // etcd's check refuses a learner while a voter is down, and for 5 s after one has connected.
      // The launcher and `coordinator replace` check the quorum themselves.
      "--strict-reconfig-check=false",
      // It is constant, so that a leader satisfies followers with any election timeout.
      "--heartbeat-interval=10",
      fmt::format("--election-timeout={}", election_timeout / 1ms),
      // Keeps a member that was paused or partitioned from causing an election when it returns.
      "--pre-vote=true",
      // etcd keeps the entries since its last snapshot in memory, and a WAL file has 64 MB.
      "--snapshot-count=5000",
      "--max-snapshots=2",
      "--max-wals=2",
      fmt::format("--quota-backend-bytes={}", config.quota_mib * kMiB),
      // By default any web page could read and delete keys through etcd's JSON API, which allows
      // every origin. An empty list would mean every origin and host too.
      "--enable-grpc-gateway=false",
      "--cors=http://none.invalid:1",
      "--host-whitelist=localhost,127.0.0.1," + GetHostName(config.client_advertised_address),
      "--logger=zap",
      "--log-outputs=stderr",
  };
  if (config.security.UsesTls()) AddTlsArguments(config, arguments);
  return arguments;
}

bool HasOlderLauncher(std::string_view command_line, ClusterVersion version) {
  const size_t index = command_line.find(kTokenFlagPrefix);
  if (index == std::string_view::npos) return false;
  const std::string_view token = command_line.substr(index + kTokenFlagPrefix.size());
  // Release 3 names no version.
  return !token.starts_with('v') ||
         ParseInteger<ClusterVersion>(token.substr(1, token.find('-') - 1)) < version;
}

std::vector<std::string> BuildEtcdEnvironment(std::vector<std::string> environment) {
  // etcd refuses to start if an ETCD_ variable duplicates a flag, and would send its peer traffic
  // to the proxy that HTTP_PROXY or https_proxy names.
  std::erase_if(environment, [](const std::string& variable) {
    const std::string name = variable.substr(0, variable.find('='));
    return name.starts_with("ETCD_") || name == "GOMAXPROCS" ||
           absl::EndsWithIgnoreCase(name, "_proxy");
  });
  // One transaction is in flight at a time, so more threads would only add wake-ups.
  environment.emplace_back("GOMAXPROCS=2");
  return environment;
}

Status WriteEtcdTrustAnchors(const EtcdConfig& config, const TlsContext& tls) {
  ASSIGN_OR_RETURN(const auto anchors, ParseTrustAnchors(tls.GetSnapshot()->credentials.ca_pem));
  std::string pem;
  for (const Certificate& anchor : anchors) pem += EncodeCertificate(*anchor);
  std::error_code ignored;  // ReplaceFile reports it.
  std::filesystem::create_directories(config.data_directory, ignored);
  return ReplaceFile(GetTrustAnchorsPath(config), pem, Durability::kPageCache);
}

}  // namespace waybill
