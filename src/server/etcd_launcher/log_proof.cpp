#include "server/etcd_launcher/log_proof.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>
#include <string>

#include "manifest/proto_conversion.h"

namespace waybill {
namespace {

using Answers = std::vector<proto::LogEvidence>;

Status CheckEveryNodeAnswered(const proto::Topology& topology, const Answers& answers) {
  if (answers.empty()) return absl::UnavailableError("no node has answered");
  for (const proto::Process& process : topology.processes()) {
    if (process.role() == proto::ROLE_NODE &&
        std::ranges::count(answers, process.id(), &proto::LogEvidence::node_id) == 0) {
      return MakeError(StatusCode::kUnavailable, "{} has not answered from its own data directory",
                       process.name());
    }
  }
  return OkStatus();
}

// A position before the tail is older than records that this log has committed.
bool ContainsSeenRecords(const etcd::LogTail& tail, const proto::LogEvidence& evidence) {
  const auto contains_position = [&](const proto::LogPosition& position) {
    const auto next_run =
        std::ranges::upper_bound(tail.history(), position.index(), {}, &proto::LogPosition::index);
    return position.index() <= tail.last_index() &&
           (next_run == tail.history().begin() ||
            std::prev(next_run)->history_id() == position.history_id());
  };
  return std::max({evidence.incarnation(), evidence.highest_version(),
                   evidence.topology().version()}) <= tail.last_index() &&
         contains_position(evidence.topology().position()) &&
         std::ranges::all_of(evidence.positions(), contains_position);
}

// An acknowledged part has two holders. If a shard has at most one restarted replica, a holder that
// has not restarted therefore knows of the commit, or reports the part as undecided.
class PartAccounts {
 public:
  PartAccounts(const etcd::LogTail& tail, const proto::Topology& topology, const Answers& answers) {
    for (const proto::PartId& id : tail.part_ids()) logged_parts_.insert(FromProto(id));
    for (const proto::LogEvidence& answer : answers) {
      if (answer.incarnation() == 0) restarted_nodes_.insert(answer.node_id());
      for (const proto::LogEvidence& run : answer.ended_runs()) {
        reported_runs_.emplace(run.node_id(), run.incarnation());
      }
    }
    for (const proto::Shard& shard : topology.shards()) {
      const auto has_restarted = [this](const proto::ReplicaAssignment& replica) {
        return restarted_nodes_.contains(replica.node_id());
      };
      if (std::ranges::count_if(shard.replicas(), has_restarted) < 2) continue;
      for (const auto& replica : shard.replicas()) unwitnessed_nodes_.insert(replica.node_id());
    }
  }

  // Whether the undecided part id of holder_id is in the log, or cannot have been acknowledged
  // without another answer showing it.
  bool IsAccountedFor(NodeId holder_id, PartId id) const {
    if (logged_parts_.contains(id)) return true;
    if (unwitnessed_nodes_.contains(holder_id)) return false;
    // The creator's positions cover every commit that it has acknowledged, unless it has lost them.
    return restarted_nodes_.contains(holder_id) || !restarted_nodes_.contains(id.GetCreator()) ||
           reported_runs_.contains({id.GetCreator(), id.incarnation});
  }

 private:
  absl::flat_hash_set<PartId> logged_parts_;
  std::set<NodeId> restarted_nodes_;
  std::set<NodeId> unwitnessed_nodes_;  // The replicas of the shards with two restarted ones.
  std::set<std::pair<NodeId, LogIndex>> reported_runs_;
};

std::string GetNodeName(const proto::Topology& topology, NodeId id) {
  const auto process = std::ranges::find(topology.processes(), id, &proto::Process::id);
  return process == topology.processes().end() ? fmt::format("node {}", id) : process->name();
}

}  // namespace

const proto::Topology& FindLatestTopology(const Answers& answers) {
  const auto latest = std::ranges::max_element(
      answers, {}, [](const proto::LogEvidence& answer) { return answer.topology().version(); });
  return latest == answers.end() ? proto::Topology::default_instance() : latest->topology();
}

Status CheckPositionsAreInLog(const etcd::LogTail& tail, const Answers& answers) {
  if (tail.history().empty()) return absl::UnavailableError("no member has recent records");
  const proto::Topology& topology = FindLatestTopology(answers);
  const auto is_contained = [&](const auto& run) { return ContainsSeenRecords(tail, run); };
  for (const proto::LogEvidence& answer : answers) {
    if (answer.topology().cluster_id() != tail.cluster_id() || !is_contained(answer) ||
        !std::ranges::all_of(answer.ended_runs(), is_contained)) {
      return MakeError(StatusCode::kDataLoss, "{} has seen records that the present members lack",
                       GetNodeName(topology, answer.node_id()));
    }
  }
  return CheckEveryNodeAnswered(topology, answers);
}

Status CheckCanResume(const etcd::LogTail& tail, const Answers& answers) {
  RETURN_IF_ERROR(CheckPositionsAreInLog(tail, answers));
  if (std::ranges::all_of(answers, &proto::LogEvidence::is_log_suspect)) return OkStatus();
  const proto::Topology& topology = FindLatestTopology(answers);
  const PartAccounts accounts(tail, topology, answers);
  for (const proto::LogEvidence& answer : answers) {
    for (const proto::PartId& id : answer.undecided_part_ids()) {
      if (accounts.IsAccountedFor(answer.node_id(), FromProto(id))) continue;
      return MakeError(StatusCode::kUnavailable,
                       "{} holds part {}, which a node may have acknowledged before it restarted",
                       GetNodeName(topology, answer.node_id()), FromProto(id));
    }
  }
  return OkStatus();
}

}  // namespace waybill
