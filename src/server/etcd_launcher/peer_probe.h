// Observes the other etcd members and their launchers.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "server/etcd_launcher/launch_plan.h"

namespace waybill {

// A waiting launcher serves these at its peer address. A GET of the first returns its
// DirectorySummary. A running member without a leader POSTs its LogTail to the second.
inline constexpr std::string_view kSummaryTarget = "/waybill/v1/directory";
inline constexpr std::string_view kLogTailTarget = "/waybill/v1/log-tail";

using EtcdPeers = std::map<std::string, EtcdPeer>;  // By peer URL.

// Makes one HTTP request, which is a POST if it has a body, and returns the body of a 200 response.
Task<StatusOr<std::string>> CallMember(Runtime& runtime, std::shared_ptr<TlsContext> tls,
                                       std::string url, std::string_view target,
                                       std::optional<std::string> body = std::nullopt);

Task<EtcdPeers> ProbePeers(Runtime& runtime, std::shared_ptr<TlsContext> tls,
                           std::set<std::string> peer_urls);

// Whether the etcd processes among peers are a quorum of the membership that any of them knows.
bool HasRunningQuorum(const EtcdPeers& peers);

struct LeaderSearchResult {
  std::string leader_endpoint;  // Its client URL. Empty if no member is the leader.
  uint64_t leader_term = 0;
  uint64_t follower_id = 0;  // A voter that can take over from it, or 0.
};

Task<LeaderSearchResult> FindLeader(EtcdAdmin& admin, EtcdPeers peers);

}  // namespace waybill
