// Decides how an etcd member may start. Performs no I/O.
//
// A directory does not show whether it is an old copy, so any one starting member is assumed to
// have forgotten entries that it had acknowledged. journal/etcd-launcher.md has the argument.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "etcd/etcd_admin.h"
#include "proto/etcd_directory.pb.h"

namespace waybill {

// What answers at a peer URL. At most one of the two is set, and neither if the peer is absent.
struct EtcdPeer {
  std::optional<etcd::DirectorySummary> directory;  // From a launcher that is waiting.
  std::optional<EtcdMembers> members;               // From a running etcd, as it has applied them.
  bool has_timed_out = false;         // The peer is absent, but did not refuse the connection.
  bool is_version_undecided = false;  // A running etcd has not yet applied a cluster version.

  bool IsPresent() const { return directory || members; }
};

struct LaunchInput {
  std::string peer_url;
  std::vector<std::string> configured_peer_urls;
  std::map<std::string, EtcdPeer> peers;  // By peer URL. This launcher is one of them.
  bool should_force_start = false;
  // The nodes have proven that a present member's log lacks nothing that they have acknowledged.
  bool has_proof = false;
  // The proof is of this member's own log.
  bool has_own_proof = false;
  // This member's log may have entries that the quorum's log lacks.
  bool has_diverged = false;
  // The running members are a quorum or claim to have a leader, but have long failed to commit.
  bool has_stalled = false;
  // As in MemberMarks.
  std::set<std::string> rejoining_urls;

  const etcd::DirectorySummary& GetDirectory() const { return *peers.at(peer_url).directory; }
};

enum class LaunchAction : uint8_t {
  kWait,
  kHalt,
  kRemoveSelf,  // Archives the directory, and removes the member at this peer URL.
  kArchive,     // Archives a forked directory, so that the next plan is that of an empty one.
  kAddSelf,     // Adds a learner with this peer URL.
  // These three start etcd. The last two archive the directory first.
  kResume,
  kJoin,
  kBootstrap,
};

struct LaunchPlan {
  LaunchAction action = LaunchAction::kWait;
  std::string reason;
  EtcdMembers members;  // For kJoin and kRemoveSelf.
  // A leader remembers how much of the log a member has acknowledged, and never sends it again. A
  // new leader asks the member.
  bool needs_new_leader = false;
  // For kWait: a member is absent, and LaunchInput::has_proof would replace it.
  bool needs_proof = false;
  // The proof must be of this member's own log.
  bool needs_own_proof = false;
  // The voters that a quorum starts without. It may overwrite entries that they have applied.
  std::vector<uint64_t> absent_ids;
};

// For when the other members have committed an entry while this one was not running. current is
// their membership after that entry.
LaunchPlan PlanLaunchWithQuorum(const LaunchInput& input, const etcd::MemberListResponse& current);

// For when no running member is a leader.
LaunchPlan PlanLaunchWithoutQuorum(const LaunchInput& input);

// How a member's log relates to those of the other voters, when no leader can be asked.
struct ForkEvidence {
  // The voters with a committed entry that this log lacks, although it would win their election.
  size_t conflicting_count = 0;
  size_t compatible_count = 0;  // The other voters with a known log.
  size_t unknown_count = 0;     // The running voters that have sent no tail.
};

// peer_tail is that of a running member, or null.
ForkEvidence CompareLogs(const LaunchInput& input, const etcd::LogTail& own_tail,
                         const etcd::LogTail* peer_tail);

// Makes absent the peers of other etcd clusters, which have reused the address of a replaced host.
void IgnoreForeignPeers(const std::string& own_url, std::map<std::string, EtcdPeer>& peers);

// Returns the latest membership that the peers know between them.
EtcdMembers MergeMemberships(const std::map<std::string, EtcdPeer>& peers);

}  // namespace waybill
