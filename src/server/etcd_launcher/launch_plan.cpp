#include "server/etcd_launcher/launch_plan.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace waybill {
namespace {

using etcd::DirectorySummary;

constexpr std::string_view kForceStartRemedy =
    "restart the waiting members with `waybill etcd --force-start`, and then run `waybill recover "
    "--force` if a data directory may be an old copy";

template <typename... Arguments>
LaunchPlan MakePlan(LaunchAction action, fmt::format_string<Arguments...> format,
                    Arguments&&... arguments) {
  return {.action = action, .reason = fmt::format(format, std::forward<Arguments>(arguments)...)};
}

const EtcdPeer& GetPeer(const LaunchInput& input, const std::string& peer_url) {
  static const EtcdPeer kAbsentPeer;
  const auto peer = input.peers.find(peer_url);
  return peer == input.peers.end() ? kAbsentPeer : peer->second;
}

const EtcdMembers& GetMembership(const EtcdPeer& peer) {
  if (peer.members) return *peer.members;
  return (peer.directory ? *peer.directory : DirectorySummary::default_instance()).members();
}

std::set<uint64_t> ListIds(const EtcdMembers& members, bool should_include_learners) {
  std::set<uint64_t> ids;
  for (const etcd::Member& member : members) {
    if (should_include_learners || !member.is_learner()) ids.insert(member.id());
  }
  return ids;
}

// With other voters in its log, a member would count a quorum that no longer exists.
bool HasCurrentVoters(const DirectorySummary& directory, const EtcdMembers& members) {
  return CountVoters(members) > 1 && ListIds(directory.members(), false) == ListIds(members, false);
}

// Returns the term and index of the last entry of member's own log, or zeros if peer lacks it.
std::pair<uint64_t, uint64_t> GetLogPosition(const EtcdPeer& peer, const etcd::Member& member) {
  if (!peer.directory || peer.directory->member_id() != member.id()) return {};
  return {peer.directory->last_term(), peer.directory->last_index()};
}

// A joining etcd fetches the member list from any one peer, and exits unless it is as expected.
// It then asks each peer for its version, without a timeout, and exits if none has a cluster
// version.
LaunchPlan PlanJoin(const LaunchInput& input, const EtcdMembers& members, std::string_view reason) {
  for (const etcd::Member& member : members) {
    const EtcdPeer& peer = GetPeer(input, GetPeerUrl(member));
    if (peer.has_timed_out && !input.should_force_start) {
      return MakePlan(LaunchAction::kWait, "{} does not answer", GetPeerUrl(member));
    }
    if (peer.members && ListIds(*peer.members, true) != ListIds(members, true)) {
      return MakePlan(LaunchAction::kWait, "{} has not applied the last membership change",
                      GetPeerUrl(member));
    }
  }
  size_t running_count = 0;
  size_t undecided_count = 0;
  for (const auto& [url, peer] : input.peers) {
    running_count += peer.members ? 1 : 0;
    undecided_count += peer.is_version_undecided ? 1 : 0;
  }
  if (undecided_count > 0 && undecided_count == running_count) {
    return MakePlan(LaunchAction::kWait, "no running member has decided the etcd cluster version");
  }
  return {.action = LaunchAction::kJoin, .reason = std::string(reason), .members = members};
}

std::optional<LaunchPlan> CheckOwnPeerUrl(const LaunchInput& input, const EtcdMembers& members) {
  const auto owner =
      std::ranges::find(members, input.GetDirectory().member_id(), &etcd::Member::id);
  if (owner == members.end() || GetPeerUrl(*owner) == input.peer_url) return std::nullopt;
  return MakePlan(LaunchAction::kHalt,
                  "the data directory belongs to the etcd member at {}, but this member is at {}; "
                  "start it with its own data directory or an empty one",
                  GetPeerUrl(*owner), input.peer_url);
}

LaunchPlan PlanNonMember(const LaunchInput& input, const EtcdMembers& members) {
  const DirectorySummary& directory = input.GetDirectory();
  if (directory.state() == DirectorySummary::INTACT) {
    return MakePlan(LaunchAction::kHalt,
                    "etcd member {:x} at {} was removed from the cluster; to use this host again, "
                    "empty its data directory and run `waybill coordinator replace`",
                    directory.member_id(), input.peer_url);
  }
  if (size_t(members.size()) >= kEtcdVoterCount) {
    return MakePlan(
        LaunchAction::kWait,
        "{} is not one of the {} etcd members; add it with `waybill coordinator replace`",
        input.peer_url, members.size());
  }
  if (CountVoters(members) < size_t(members.size())) {
    return MakePlan(LaunchAction::kWait,
                    "another member is a learner until a running coordinator promotes it");
  }
  for (const std::string& url : input.rejoining_urls) {
    if (input.rejoining_urls.contains(input.peer_url) || FindMemberByPeerUrl(members, url))
      continue;
    return MakePlan(LaunchAction::kWait,
                    "the member at {} is rejoining; add {} with `waybill coordinator replace`", url,
                    input.peer_url);
  }
  return MakePlan(LaunchAction::kAddSelf, "adding {} as a learner", input.peer_url);
}

std::vector<std::string> ListAbsentPeers(const LaunchInput& input, const EtcdMembers& members) {
  std::set<std::string> required_urls;
  for (const etcd::Member& member : members) {
    if (!member.is_learner()) required_urls.insert(GetPeerUrl(member));
  }
  // A short membership may come from an old log, and a missing voter may know a later one.
  if (members.empty() || (required_urls.size() < kEtcdVoterCount &&
                          size_t(std::ranges::count_if(input.peers, [](const auto& peer) {
                            return peer.second.IsPresent();
                          })) < kEtcdVoterCount)) {
    required_urls.insert(input.configured_peer_urls.begin(), input.configured_peer_urls.end());
  }
  std::erase_if(required_urls,
                [&](const std::string& url) { return GetPeer(input, url).IsPresent(); });
  return {required_urls.begin(), required_urls.end()};
}

std::string DescribeAbsenceRemedy(const EtcdMembers& members) {
  if (members.empty()) {
    return ". If a host has been replaced, update `members` on every host, and restart the members";
  }
  // While a member rejoins, the quorum needs both voters, so no forced start can form one.
  const bool needs_every_voter = CountVoters(members) < kEtcdVoterCount;
  return fmt::format(". If it cannot return, {}{}", kForceStartRemedy,
                     needs_every_voter ? ". etcd has fewer than three voters; if the absent member "
                                         "is one of them, start three members with empty "
                                         "directories and run `waybill recover` instead"
                                       : "");
}

bool CanStartWithProof(const LaunchInput& input, const EtcdMembers& members) {
  const size_t present_count = std::ranges::count_if(members, [&](const etcd::Member& member) {
    return !member.is_learner() && GetPeer(input, GetPeerUrl(member)).IsPresent();
  });
  const DirectorySummary& directory = input.GetDirectory();
  return present_count > CountVoters(members) / 2 &&
         (directory.state() != DirectorySummary::INTACT || HasCurrentVoters(directory, members));
}

// The other launchers then find a quorum of one, and add themselves as learners.
LaunchPlan PlanBootstrap(const LaunchInput& input) {
  for (const auto& [url, peer] : input.peers) {
    if (peer.IsPresent() && (peer.members || peer.directory->state() != DirectorySummary::EMPTY)) {
      return MakePlan(
          LaunchAction::kWait,
          "no member has a readable log, and {} is not empty; restore a data directory, "
          "or empty all of them and run `waybill recover`",
          url);
    }
  }
  const std::string& first_url = std::ranges::min(input.configured_peer_urls);
  if (first_url != input.peer_url) {
    return MakePlan(LaunchAction::kWait, "{} has not yet formed the new etcd cluster", first_url);
  }
  return MakePlan(LaunchAction::kBootstrap,
                  "every data directory is empty, so this member forms a new etcd cluster");
}

// Starts no more voters than a quorum, those with the most advanced logs. A leader then needs the
// vote of each, so its log is at least as advanced as every log. The rest start after it commits.
LaunchPlan PlanElection(const LaunchInput& input, const EtcdMembers& members,
                        const etcd::Member& self) {
  const auto get_rank = [&](const etcd::Member& member) {
    return std::tuple(GetLogPosition(GetPeer(input, GetPeerUrl(member)), member), member.id());
  };
  size_t running_count = 0;
  size_t more_advanced_count = 0;
  for (const etcd::Member& member : members) {
    const EtcdPeer& peer = GetPeer(input, GetPeerUrl(member));
    if (member.is_learner() || !peer.IsPresent()) continue;
    if (peer.members) {
      ++running_count;
    } else if (get_rank(member) > get_rank(self)) {
      ++more_advanced_count;
    }
  }
  const auto [term, index] = GetLogPosition(input.peers.at(input.peer_url), self);
  const size_t minority_count = CountVoters(members) / 2;
  if (!input.should_force_start && running_count + more_advanced_count > minority_count) {
    if (!input.has_stalled || running_count <= minority_count) {
      return MakePlan(LaunchAction::kWait, "the members with later logs have not elected a leader");
    }
    // This member votes for no log that is behind its own, so that one must be complete.
    const bool can_use_proof = index != 0 && HasCurrentVoters(input.GetDirectory(), members);
    if (!can_use_proof || !input.has_own_proof) {
      LaunchPlan plan = MakePlan(LaunchAction::kWait,
                                 "the running etcd members cannot commit; repair their disks or "
                                 "the link between them. If that is impossible, {}",
                                 kForceStartRemedy);
      plan.needs_proof = plan.needs_own_proof = can_use_proof;
      return plan;
    }
  }
  if (index != 0) {
    return MakePlan(LaunchAction::kResume, "resuming at term {}, index {} to elect a leader", term,
                    index);
  }
  if (running_count == 0) return MakePlan(LaunchAction::kWait, "no member with a log is running");
  return PlanJoin(input, members,
                  "joining without a log, because too few members have one for a quorum");
}

// Until a joining etcd has replayed the addition of a member, it lists that member as in
// --initial-cluster: with a name, without client URLs, and as a voter even if it is a learner.
bool IsFromCommandLine(const etcd::Member& member) {
  return !member.name().empty() && member.client_urls().empty();
}

// Within one history, Raft gives a log every entry that a less advanced log has committed.
bool OverwritesCommit(const etcd::LogTail& tail, const DirectorySummary& peer) {
  const DirectorySummary& own = tail.directory();
  if (own.cluster_id() != peer.cluster_id() || std::pair(own.last_term(), own.last_index()) <
                                                   std::pair(peer.last_term(), peer.last_index())) {
    return false;
  }
  if (own.last_index() < peer.commit_index()) return true;
  const uint64_t distance = own.last_index() - peer.commit_index();
  return peer.commit_checksum() != 0 && distance < uint64_t(tail.entry_checksums_size()) &&
         tail.entry_checksums().rbegin()[int(distance)] != peer.commit_checksum();
}

}  // namespace

ForkEvidence CompareLogs(const LaunchInput& input, const etcd::LogTail& own_tail,
                         const etcd::LogTail* peer_tail) {
  ForkEvidence evidence;
  for (const etcd::Member& member : MergeMemberships(input.peers)) {
    const EtcdPeer& peer = GetPeer(input, GetPeerUrl(member));
    if (member.is_learner() || GetPeerUrl(member) == input.peer_url || !peer.IsPresent()) continue;
    if (!peer.directory && peer_tail == nullptr) {
      ++evidence.unknown_count;
      continue;
    }
    const DirectorySummary& log = peer.directory ? *peer.directory : peer_tail->directory();
    if (log.member_id() != member.id()) continue;
    ++(OverwritesCommit(own_tail, log) ? evidence.conflicting_count : evidence.compatible_count);
  }
  return evidence;
}

void IgnoreForeignPeers(const std::string& own_url, std::map<std::string, EtcdPeer>& peers) {
  EtcdMembers known_members;
  for (const auto& [url, peer] : peers) {
    const EtcdMembers& members = GetMembership(peer);
    if (FindMemberByPeerUrl(members, own_url) != nullptr) known_members.MergeFrom(members);
  }
  const std::set<uint64_t> known_ids = ListIds(known_members, true);
  const auto is_known = [&](const etcd::Member& member) { return known_ids.contains(member.id()); };
  for (auto& [url, peer] : peers) {
    const EtcdMembers& members = GetMembership(peer);
    if (!known_ids.empty() && !members.empty() && url != own_url &&
        FindMemberByPeerUrl(known_members, url) == nullptr &&
        std::ranges::none_of(members, is_known)) {
      peer = {};
    }
  }
}

EtcdMembers MergeMemberships(const std::map<std::string, EtcdPeer>& peers) {
  // An id is never reused, and only goes from learner to voter to removed.
  std::map<uint64_t, etcd::Member> members_by_id;
  std::set<uint64_t> removed_ids;
  for (const auto& [url, peer] : peers) {
    if (!peer.IsPresent()) continue;
    for (const etcd::Member& member : GetMembership(peer)) {
      etcd::Member& merged = members_by_id.try_emplace(member.id(), member).first->second;
      if (IsFromCommandLine(member)) continue;
      if (IsFromCommandLine(merged)) merged = member;
      merged.set_is_learner(merged.is_learner() && member.is_learner());
    }
    if (!peer.directory) continue;
    const auto& ids = peer.directory->removed_member_ids();
    removed_ids.insert(ids.begin(), ids.end());
  }
  EtcdMembers members;
  for (auto& [id, member] : members_by_id) {
    if (!removed_ids.contains(id)) members.Add(std::move(member));
  }
  return members;
}

LaunchPlan PlanLaunchWithQuorum(const LaunchInput& input, const etcd::MemberListResponse& current) {
  const DirectorySummary& directory = input.GetDirectory();
  const EtcdMembers& members = current.members();
  const bool is_intact = directory.state() == DirectorySummary::INTACT;
  if (is_intact && directory.cluster_id() != current.header().cluster_id()) {
    return MakePlan(LaunchAction::kHalt,
                    "the data directory belongs to etcd cluster {:x}, but the other members form "
                    "cluster {:x}; start this member with its own data directory or an empty one",
                    directory.cluster_id(), current.header().cluster_id());
  }
  if (auto plan = CheckOwnPeerUrl(input, members)) return *plan;
  const etcd::Member* self = FindMemberByPeerUrl(members, input.peer_url);
  if (self == nullptr) return PlanNonMember(input, members);

  const bool has_own_log = directory.member_id() == self->id();
  if (self->is_learner() && self->client_urls().empty() && !has_own_log) {
    return PlanJoin(input, members, "joining as a learner");
  }
  LaunchPlan plan;
  if (has_own_log && !input.has_diverged && HasCurrentVoters(directory, members)) {
    plan = MakePlan(LaunchAction::kResume,
                    "resuming at term {}, index {}; the other members hold every committed entry",
                    directory.last_term(), directory.last_index());
  } else if (size_t(members.size()) > kEtcdVoterCount) {
    // After its removal, the member could not be told apart from the one that is being replaced.
    plan = PlanJoin(input, members, "joining without a log while a member is being replaced");
  } else {
    plan = MakePlan(LaunchAction::kRemoveSelf,
                    "the data directory has no current log of member {:x}, which is removed so "
                    "that it rejoins as a learner",
                    self->id());
    plan.members = members;
    return plan;
  }
  plan.needs_new_leader = plan.action != LaunchAction::kWait;
  return plan;
}

LaunchPlan PlanLaunchWithoutQuorum(const LaunchInput& input) {
  if (auto plan = CheckOwnPeerUrl(input, input.GetDirectory().members())) return *plan;
  const EtcdMembers members = MergeMemberships(input.peers);
  const std::vector<std::string> absent_urls = ListAbsentPeers(input, members);
  const bool can_use_proof = CanStartWithProof(input, members);
  if (!absent_urls.empty() && (members.empty() || !input.should_force_start) &&
      !(can_use_proof && input.has_proof)) {
    LaunchPlan plan =
        MakePlan(LaunchAction::kWait,
                 "etcd has no quorum, and an absent member may have the latest log; start {}{}",
                 fmt::join(absent_urls, " and "), DescribeAbsenceRemedy(members));
    plan.needs_proof = can_use_proof;
    return plan;
  }
  if (members.empty()) return PlanBootstrap(input);
  for (const etcd::Member& member : members) {
    if (FindMemberByPeerUrl(members, GetPeerUrl(member)) != &member) {
      return MakePlan(LaunchAction::kWait,
                      "the logs name two members at {}; empty any data directory from another etcd "
                      "cluster, and restart every member",
                      GetPeerUrl(member));
    }
  }
  const etcd::Member* self = FindMemberByPeerUrl(members, input.peer_url);
  if (self == nullptr || self->is_learner()) {
    return MakePlan(LaunchAction::kWait, "{} is not a voter, and the voters have no leader",
                    input.peer_url);
  }
  LaunchPlan plan = PlanElection(input, members, *self);
  for (const etcd::Member& member : members) {
    if (member.is_learner() || GetPeer(input, GetPeerUrl(member)).IsPresent()) continue;
    plan.absent_ids.push_back(member.id());
  }
  // The member that completes the quorum knows which ones it lacks.
  if (CountVoters(members) - plan.absent_ids.size() <= CountVoters(members) / 2) {
    plan.absent_ids.clear();
  }
  return plan;
}

}  // namespace waybill
