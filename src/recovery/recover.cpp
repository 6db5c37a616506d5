#include "recovery/recover.h"

#include <algorithm>
#include <optional>
#include <set>
#include <span>

#include "common/version.h"
#include "coordinator_client/coordinator_client.h"
#include "coordinator_client/last_inserts_method.h"
#include "coordinator_client/process_probe.h"
#include "event/erasure.h"
#include "manifest/pending_parts.h"
#include "manifest/quorum.h"
#include "manifest/upgrade_rules.h"
#include "part/erasure_set.h"
#include "recovery/epoch_writer.h"
#include "recovery/manifest_verifier.h"
#include "recovery/node_survey.h"
#include "recovery/omitted_erasures.h"
#include "recovery/replica_survey.h"
#include "recovery/retry.h"
#include "repair/order_restorer.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr int kMaxAttempts = 3;
constexpr Duration kInspectionTimeout = 5s;
// For a coordinator that has yet to notice the loss of the log.
constexpr Duration kInspectionRetryTimeout = 1s;
constexpr size_t kCoordinatorCount = 3;
constexpr size_t kMaxDescribedReplicaCount = 6;
constexpr uint64_t kMaxEpoch = GetEpoch(std::numeric_limits<LogIndex>::max()) - 1;

bool IsConfirmed(const proto::ClusterStatusResponse& status) {
  return status.freeze_reason().empty() && status.coordinator_error().empty();
}

const proto::NodeStatus& FindNodeStatus(const proto::ClusterStatusResponse& status, NodeId id) {
  const auto node = std::ranges::find(status.nodes(), id, &proto::NodeStatus::node_id);
  return node == status.nodes().end() ? proto::NodeStatus::default_instance() : *node;
}

std::vector<std::string> ListAbsentNodes(const proto::ClusterStatusResponse& status) {
  std::set<NodeId> ids;
  for (const proto::Shard& shard : status.topology().shards()) {
    for (const proto::ReplicaAssignment& replica : shard.replicas()) ids.insert(replica.node_id());
  }
  std::vector<std::string> names;
  for (const proto::Process& process : status.topology().processes()) {
    if (ids.contains(process.id()) && !FindNodeStatus(status, process.id()).is_up()) {
      names.push_back(process.name());
    }
  }
  return names;
}

std::vector<proto::Process> ListRunningNodes(const proto::ClusterStatusResponse& status) {
  std::vector<proto::Process> nodes;
  for (const proto::Process& process : status.topology().processes()) {
    if (FindNodeStatus(status, process.id()).is_up()) nodes.push_back(process);
  }
  return nodes;
}

// addresses may be a whole set of new control hosts. A coordinator that is removed here and still
// runs, or returns, registers again.
void RemoveLostCoordinators(const std::vector<std::string>& addresses, proto::Topology& topology) {
  const std::set<std::string> named_addresses(addresses.begin(), addresses.end());
  if (named_addresses.size() < kCoordinatorCount) return;
  auto& processes = *topology.mutable_processes();
  const auto is_lost = [&](const proto::Process& process) {
    return process.role() == proto::ROLE_COORDINATOR &&
           !named_addresses.contains(process.rpc_address());
  };
  processes.erase(std::remove_if(processes.begin(), processes.end(), is_lost), processes.end());
}

bool HasMissingParts(const proto::ClusterStatusResponse& status) {
  return std::ranges::any_of(status.nodes(), [](const proto::NodeStatus& node) {
    return node.is_up() &&
           std::ranges::any_of(node.reports(), &proto::ReplicaReport::missing_part_count);
  });
}

// A part of which every surveyed replica has a file enters the manifest unread.
Status CheckPartsAreAvailable(const proto::ClusterStatusResponse& status) {
  const Topology topology(status.topology());
  for (const proto::NodeStatus& node : status.nodes()) {
    for (const proto::ReplicaReport& report : node.reports()) {
      const proto::Shard* shard = topology.FindShard(report.shard_id());
      if (!node.is_up() || report.unavailable_parts().empty() || shard == nullptr ||
          shard->restoring_replica_ids().empty()) {
        continue;
      }
      return MakeError(
          StatusCode::kDataLoss,
          "shard {} cannot be restored, because no running replica has an intact copy "
          "of part {}; start its other replicas or put the file back, and run `waybill "
          "recover` again, or run `waybill recover --force --allow-data-loss`",
          shard->id(), FromProto(report.unavailable_parts(0)));
    }
  }
  return OkStatus();
}

// The text changes whenever a restore makes progress.
std::string DescribeRestores(const proto::ClusterStatusResponse& status) {
  const Topology topology(status.topology());
  std::vector<std::string> replicas;
  uint64_t entry_count = 0;
  uint64_t row_count = 0;
  for (const proto::Shard& shard : status.topology().shards()) {
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      if (!IsRestoringReplica(shard, replica.replica_id())) continue;
      const proto::NodeStatus& node = FindNodeStatus(status, replica.node_id());
      for (const proto::ReplicaReport& report : node.reports()) {
        if (report.shard_id() != shard.id()) continue;
        entry_count += report.unrestored_entry_count();
        row_count += report.restored_row_count();
      }
      replicas.push_back(fmt::format("shard {} on {}{}", shard.id(),
                                     topology.FindProcess(replica.node_id())->name(),
                                     !node.is_up()           ? " (down)"
                                     : node.disk().is_full() ? " (its disk is full)"
                                                             : ""));
    }
  }
  const size_t replica_count = replicas.size();
  replicas.resize(std::min(replica_count, kMaxDescribedReplicaCount));
  return fmt::format("{} replicas are restoring ({} events done, {} quarantine entries left): {}{}",
                     replica_count, row_count, entry_count, fmt::join(replicas, ", "),
                     replica_count > replicas.size() ? ", ..." : "");
}

class Recovery {
 public:
  Recovery(Runtime& runtime, RecoverOptions options)
      : runtime_(runtime),
        clock_(runtime.clock),
        options_(std::move(options)),
        rpc_(runtime),
        coordinators_(runtime, rpc_, options_.coordinator_addresses),
        replica_survey_(clock_, rpc_, options_.timeout) {}

  Task<StatusOr<RecoverResult>> RunSteps() {
    StatusOr<RecoverResult> result = co_await RebuildAndVerify(options_.should_force);
    if (!absl::IsDataLoss(result.status()) || !options_.allows_data_loss) co_return result;
    ReportProgress("some parts have no intact copy; recovering again without them");
    co_return co_await RebuildAndVerify(/*should_force=*/true);
  }

 private:
  Task<StatusOr<RecoverResult>> RebuildAndVerify(bool should_force) {
    CO_ASSIGN_OR_RETURN(RecoverResult result, co_await RebuildLog(should_force));
    result.omitted_erasure_count = co_await ReportOmittedErasures();
    CO_RETURN_IF_ERROR(co_await VerifyParts());
    co_return result;
  }

  // Records the pending parts of plan_ that have erasures, and names them in case this run ends
  // before it has checked them.
  void RecordUnprovenParts() {
    for (const auto& [shard_id, entries] : plan_.pending_parts) {
      for (const ManifestEntry& entry : entries) {
        if (HasErasureRows(entry.part) && entry.part.id.GetOrigin() == PartOrigin::kInsert) {
          unproven_part_ids_.insert(entry.part.id);
        }
      }
    }
    if (unproven_part_ids_.empty()) return;
    ReportProgress(fmt::format("these parts have erasures that may not have committed: {}",
                               fmt::join(unproven_part_ids_, ", ")));
  }

  // Returns their number. The shards serve already, so a failure is only reported.
  Task<uint64_t> ReportOmittedErasures() {
    if (unproven_part_ids_.empty()) co_return 0;
    const auto omissions = co_await FindOmittedErasures(runtime_, rpc_, running_nodes_,
                                                        unproven_part_ids_, options_.timeout);
    if (!omissions.ok()) {
      ReportProgress(fmt::format(
          "cannot tell whether an erasure was omitted ({}); run `waybill quarantine restore`, and "
          "repeat the last acknowledged erasures if it skips any",
          omissions.status()));
      co_return 0;
    }
    uint64_t count = 0;
    for (const OmittedErasures& omission : *omissions) {
      ReportProgress(fmt::format("omitted {} erasures of quarantine entry {} on {}", omission.count,
                                 omission.entry_id, omission.node_name));
      count += omission.count;
    }
    co_return count;
  }

  Task<StatusOr<RecoverResult>> RebuildLog(bool should_force) {
    node_runs_ = {};
    has_started_epoch_ = false;
    for (int attempt = 1;; ++attempt) {
      CO_ASSIGN_OR_RETURN(const proto::InspectLogResponse log, co_await ConfirmNeed(should_force));
      if (!log.needs_recovery()) break;
      StatusOr<proto::Topology> message = co_await PlanEpoch(log);
      if (message.ok() && !kPendingPartsFeature.IsEnabledIn(message->cluster_version())) {
        const Topology planned(*message);
        const Status status =
            co_await replica_survey_.StorePendingParts(planned, plan_.pending_parts);
        if (!status.ok()) message = status;
      }
      if (!message.ok()) {
        // The last record of an interrupted run may have been appended after the inspection. The
        // nodes then register, and refuse the survey.
        const auto current_log = co_await InspectLog(false);
        if (current_log.ok() && !current_log->needs_recovery() && attempt < kMaxAttempts) continue;
        co_return message.status();
      }
      RemoveLostCoordinators(options_.coordinator_addresses, *message);
      const Topology topology(*std::move(message));
      RecordUnprovenParts();
      const Status status = co_await WriteEpoch(log, topology);
      if (status.ok()) break;
      // The last request of an interrupted run may have moved the head after the inspection.
      if (!absl::IsFailedPrecondition(status) || has_started_epoch_ || attempt == kMaxAttempts) {
        co_return status;
      }
    }
    co_return co_await WaitForRestores();
  }

  Task<Status> VerifyParts() {
    ReportProgress(
        "every shard serves again; reading one copy of each part, which `waybill verify` can do "
        "instead");
    co_return AddContext(
        co_await VerifyRecoveredParts(clock_, coordinators_, replica_survey_,
                                      std::exchange(plan_.pending_parts, {}), options_.timeout),
        "the log is recovered, but verifying its parts failed");
  }

  void ReportProgress(const std::string& line) const {
    if (options_.on_progress) options_.on_progress(line);
  }

  Task<StatusOr<proto::InspectLogResponse>> InspectLog(bool should_freeze) {
    proto::InspectLogRequest request;
    request.set_should_freeze(should_freeze);
    request.set_max_cluster_version(kMaxClusterVersion);
    return RetryCall(clock_, options_.timeout,
                     [this, request] { return coordinators_.Call(kInspectLogMethod, request); });
  }

  // Succeeds if the log needs a recovery, or if an earlier one has rows left to insert.
  Task<StatusOr<proto::InspectLogResponse>> ConfirmNeed(bool should_force) {
    const TimePoint deadline = clock_.GetTime() + options_.timeout + options_.grace_period;
    // Nodes can register only from the time at which a coordinator serves.
    std::optional<TimePoint> grace_end;
    while (true) {
      CO_ASSIGN_OR_RETURN(proto::InspectLogResponse log, co_await InspectLog(should_force));
      if (log.needs_recovery()) co_return log;
      if (log.has_topology()) CO_RETURN_IF_ERROR(CheckIsServed(log.topology()));
      const auto status = co_await coordinators_.Call(kClusterStatusMethod, {});
      const TimePoint now = clock_.GetTime();
      if (status.ok() && IsConfirmed(*status)) {
        if (HasRestoringReplicas(status->topology()) || log.pending_parts_size() > 0) co_return log;
        if (!grace_end) grace_end = now + options_.grace_period;
        // A node that has not registered yet may still prove that the log has regressed.
        if (ListAbsentNodes(*status).empty() || now >= *grace_end) {
          // An earlier run may have been interrupted before its verification.
          if (GetEpoch(log.head().index()) > 1 && HasMissingParts(*status)) {
            const Status verification = co_await VerifyParts();
            if (absl::IsDataLoss(verification)) co_return verification;
          }
          co_return MakeError(StatusCode::kAlreadyExists,
                              "no node contradicts the log of cluster {:016x}, so there is nothing "
                              "to recover; see `waybill status`",
                              status->topology().cluster_id());
        }
      }
      if (now >= deadline) {
        co_return MakeError(StatusCode::kDeadlineExceeded,
                            "no coordinator confirmed the state of the log within {} s",
                            options_.timeout / 1.0s);
      }
      co_await SleepFor(clock_, kRecoveryRetryDelay);
    }
  }

  Task<StatusOr<ClusterSurvey>> Survey(const proto::InspectLogResponse& log, bool should_fence,
                                       Duration grace_period) {
    if (options_.seed_addresses.empty() && logs_.empty()) {
      co_return absl::InvalidArgumentError(
          "the coordinators know no node; pass the RPC address of one with --seed");
    }
    ReportProgress(should_fence ? "restarting the nodes" : "surveying the nodes");
    SurveyOptions options{
        .seed_addresses = options_.seed_addresses,
        .allows_data_loss = options_.allows_data_loss,
        .allows_absent_nodes = options_.allows_absent_nodes,
        .should_fence = should_fence,
        .selected_node_names = selected_node_names_,
        .should_skip_full_nodes = plan_.losses.empty() && !options_.allows_data_loss,
        .head_index = log.head().index(),
        .grace_period = grace_period,
        .timeout = options_.timeout,
        .on_wait = [this](const Status& cause) {
          ReportProgress(fmt::format("waiting: {}", cause));
        }};
    auto survey = co_await SurveyNodes(runtime_, rpc_, logs_, std::move(options), node_runs_);
    if (survey.ok()) co_return survey;
    co_return MakeError(survey.status().code(),
                        "{}; no data was changed, and commits remain stopped; start the missing "
                        "nodes on their own data "
                        "directories, and run `waybill recover` again",
                        survey.status());
  }

  // Fences the nodes, sets plan_ and returns the new topology.
  Task<StatusOr<proto::Topology>> PlanEpoch(const proto::InspectLogResponse& log) {
    plan_ = {};
    co_await InspectCoordinators(log);
    // The first survey leaves the nodes serving reads, in case it ends in a refusal.
    CO_ASSIGN_OR_RETURN(const ClusterSurvey survey,
                        co_await Survey(log, false, options_.grace_period));
    CO_RETURN_IF_ERROR(CheckErasureHolders(co_await InspectOldQuarantines(survey)));
    // So do the other nodes, while these may have to wait for an absent one. The shards of these
    // need every answer, so no grace period is necessary.
    selected_node_names_ = survey.ListNodesBesideMissingReplicas();
    if (!selected_node_names_.empty() && !options_.allows_data_loss) {
      CO_RETURN_IF_ERROR((co_await CheckParts(log, /*grace_period=*/{})).status());
    }
    selected_node_names_.clear();
    CO_ASSIGN_OR_RETURN(proto::Topology topology, co_await CheckParts(log, options_.grace_period));
    CO_RETURN_IF_ERROR(CheckErasureHolders(plan_.unchecked_node_names));
    co_return topology;
  }

  // Returns the running nodes of release 4.0 that may have an unproven erasure in their quarantine.
  // The survey of a fenced node omits most entries, and covers only its present shards.
  Task<std::set<std::string>> InspectOldQuarantines(const ClusterSurvey& survey) {
    std::set<std::string> names;
    const proto::Topology& topology = survey.GetTopology();
    if (!kErasureFeature.IsEnabledIn(topology.cluster_version())) co_return names;
    for (const proto::Process& node : topology.processes()) {
      if (node.role() != proto::ROLE_NODE || !node.binary_version().starts_with("4.0.")) continue;
      StatusOr<bool> has_erasures = absl::UnavailableError("it did not answer");
      if (survey.FindNode(node) != nullptr) {
        has_erasures = co_await HasQuarantinedErasures(runtime_, rpc_, node, topology.cluster_id(),
                                                       options_.timeout);
      }
      if (!has_erasures.ok()) {
        ReportProgress(fmt::format(
            "warning: cannot inspect the quarantine of {} ({}); with release 4.0, it would store a "
            "refused erasure",
            node.name(), has_erasures.status()));
      } else if (*has_erasures) {
        names.insert(node.name());
      }
    }
    co_return names;
  }

  Status CheckErasureHolders(const std::set<std::string>& node_names) const {
    if (node_names.empty()) return OkStatus();
    const std::string hazard = fmt::format(
        "these nodes run release 4.0, and have too many quarantine entries to inspect, or hold an "
        "erasure that may have been refused, with which they would delete later events: {}",
        fmt::join(node_names, ", "));
    if (!options_.allows_data_loss) {
      return MakeError(StatusCode::kFailedPrecondition,
                       "{}; no data was changed; restart them with this binary, and run `waybill "
                       "recover` again, or pass --allow-data-loss",
                       hazard);
    }
    ReportProgress("accepting a possible loss: " + hazard);
    return OkStatus();
  }

  // Does what PlanEpoch does, for selected_node_names_.
  Task<StatusOr<proto::Topology>> CheckParts(const proto::InspectLogResponse& log,
                                             Duration grace_period) {
    CO_ASSIGN_OR_RETURN(proto::Topology topology, co_await SurveyReplicas(log, grace_period));
    if (!plan_.losses.empty() && !options_.allows_data_loss) {
      ReportProgress("waiting for every node: " + DescribeLosses());
      CO_ASSIGN_OR_RETURN(topology, co_await SurveyReplicas(log, options_.timeout));
    }
    if (plan_.losses.empty()) co_return topology;
    if (!options_.allows_data_loss) {
      co_return MakeError(StatusCode::kFailedPrecondition,
                          "{}; no data was changed; start the missing nodes or put the files back, "
                          "and run `waybill recover` again, or pass --allow-data-loss",
                          DescribeLosses());
    }
    for (const std::string& loss : plan_.losses) ReportProgress("accepting a loss: " + loss);
    co_return topology;
  }

  std::string DescribeLosses() const {
    const size_t count = std::min(plan_.losses.size(), kMaxDescribedReplicaCount);
    return fmt::format("{}{}", fmt::join(std::span(plan_.losses).first(count), "; "),
                       count < plan_.losses.size() ? "; ..." : "");
  }

  std::set<std::string> ListCoordinatorAddresses(const proto::Topology& topology) const {
    std::set<std::string> addresses(options_.coordinator_addresses.begin(),
                                    options_.coordinator_addresses.end());
    for (const proto::Process& process : topology.processes()) {
      if (process.role() == proto::ROLE_COORDINATOR) addresses.insert(process.rpc_address());
    }
    return addresses;
  }

  // The coordinator that answered with log may have restarted, while another still has its state.
  Task<> InspectCoordinators(const proto::InspectLogResponse& log) {
    logs_.clear();
    AddLog(log);
    std::set<std::string> addresses = ListCoordinatorAddresses(log.topology());
    addresses.erase(log.header().rpc_address());
    TaskGroup inspections;
    for (const std::string& address : addresses) inspections.Spawn(InspectCoordinator(address));
    co_await inspections.WaitForAll();
  }

  Task<> InspectCoordinator(std::string address) {
    const auto log = co_await RetryCall(clock_, kInspectionRetryTimeout, [&] {
      return rpc_.Call(kInspectLogMethod, {address}, proto::InspectLogRequest(),
                       kInspectionTimeout);
    });
    if (log.ok()) AddLog(*log);
  }

  // A stored address may have passed to another cluster's coordinator.
  void AddLog(const proto::InspectLogResponse& log) {
    if (log.has_topology() &&
        (logs_.empty() || logs_.front().topology().cluster_id() == log.topology().cluster_id())) {
      logs_.push_back(log);
    }
  }

  Task<StatusOr<proto::Topology>> SurveyReplicas(const proto::InspectLogResponse& log,
                                                 Duration grace_period) {
    CO_ASSIGN_OR_RETURN(const ClusterSurvey survey, co_await Survey(log, true, grace_period));
    const uint64_t epoch = std::max(survey.GetHighestEpoch(), GetEpoch(log.head().index())) + 1;
    if (epoch > kMaxEpoch) {
      co_return MakeError(StatusCode::kOutOfRange, "epoch {} is above the limit of {}", epoch,
                          kMaxEpoch);
    }
    proto::Topology message = survey.MakeRecoveredTopology(epoch);
    if (!IsServed(message)) {
      CO_RETURN_IF_ERROR(co_await CheckNoOlderProcessAnswers(runtime_, message));
      message.set_cluster_version(kMinServedClusterVersion);
    }
    head_order_version_ = survey.GetHighestOrderVersion();
    RecordEpochStart(head_order_version_, message);
    const Topology topology(std::move(message));
    ReportProgress("verifying the parts that only some replicas have");
    std::vector<proto::InspectLogResponse> logs = logs_;
    TaskGroup requests;
    for (const std::string& address : ListCoordinatorAddresses(topology.GetMessage())) {
      requests.Spawn(AddStoredInserts(address, topology.GetClusterId(), logs));
    }
    co_await requests.WaitForAll();
    CO_ASSIGN_OR_RETURN(plan_,
                        co_await replica_survey_.PlanManifests(topology, logs, selected_node_names_,
                                                               survey.AreAllCoordinatorsCurrent()));
    co_return topology.GetMessage();
  }

  // Adds what the coordinator has seen commit in any of its runs.
  Task<> AddStoredInserts(std::string address, ClusterId cluster_id,
                          std::vector<proto::InspectLogResponse>& logs) {
    const auto inserts = co_await RetryCall(clock_, kInspectionRetryTimeout, [&] {
      return rpc_.Call(kGetLastInsertsMethod, {address}, proto::GetLastInsertsRequest(),
                       kInspectionTimeout);
    });
    if (inserts.ok() && inserts->cluster_id() == cluster_id) {
      *logs.emplace_back().mutable_last_inserts() = inserts->entries();
    }
  }

  Task<Status> WriteEpoch(const proto::InspectLogResponse& log, const Topology& topology) {
    ReportProgress(fmt::format("writing the manifests of {} shards in epoch {}",
                               topology.GetMessage().shards_size(),
                               GetEpoch(topology.GetVersion())));
    EpochWriter writer(topology.GetMessage(), runtime_.random() | 1, log.header().rpc_address());
    head_ = log.head();
    CO_RETURN_IF_ERROR(co_await AppendRecord(writer.MakeFirstRecord(head_order_version_), writer));
    has_started_epoch_ = true;
    for (const proto::KeyBucket& bucket : topology.GetMessage().api_keys().buckets()) {
      CO_RETURN_IF_ERROR(co_await AppendRecord(writer.MakeKeyRecord(bucket), writer));
    }
    if (topology.HasFeature(kPendingPartsFeature)) {
      CO_RETURN_IF_ERROR(co_await WriteEntries(std::exchange(plan_.pending_parts, {}),
                                               &EpochWriter::MakePendingRecord, writer));
      CO_RETURN_IF_ERROR(co_await WriteEntries(std::exchange(plan_.accepted_losses, {}),
                                               &EpochWriter::MakeLossRecord, writer));
    }
    CO_RETURN_IF_ERROR(co_await WriteEntries(std::exchange(plan_.manifests, {}),
                                             &EpochWriter::MakeEntryRecord, writer));
    const Status status = co_await AppendRecord(writer.MakeLastRecord(), writer);
    if (!absl::IsFailedPrecondition(status)) co_return status;
    // If only the reply was lost, other records have followed the last one.
    CO_ASSIGN_OR_RETURN(const proto::InspectLogResponse current_log, co_await InspectLog(false));
    co_return current_log.needs_recovery() ? status : OkStatus();
  }

  Task<Status> WriteEntries(EntriesByShard entries_by_shard,
                            decltype(&EpochWriter::MakeEntryRecord) make_record,
                            EpochWriter& writer) {
    for (const auto& [shard_id, all_entries] : entries_by_shard) {
      for (std::span<const ManifestEntry> entries = all_entries; !entries.empty();) {
        const size_t count = std::min(entries.size(), EpochWriter::kMaxEntriesPerRecord);
        CO_RETURN_IF_ERROR(
            co_await AppendRecord((writer.*make_record)(shard_id, entries.first(count)), writer));
        entries = entries.subspan(count);
      }
    }
    co_return OkStatus();
  }

  // record is the one that writer made last.
  Task<Status> AppendRecord(std::string record, const EpochWriter& writer) {
    proto::AppendRecoveryRecordRequest request;
    *request.mutable_expected_head() = std::exchange(head_, writer.GetHead());
    request.set_record(std::move(record));
    co_return (co_await RetryCall(clock_, options_.timeout, [&] {
      return coordinators_.Call(kAppendRecoveryRecordMethod, request);
    })).status();
  }

  Task<StatusOr<RecoverResult>> WaitForRestores() {
    TimePoint progress_time = clock_.GetTime();
    std::string progress;
    std::string obstacle;
    Status part_error;
    while (clock_.GetTime() < progress_time + options_.timeout) {
      const auto status = co_await coordinators_.Call(kClusterStatusMethod, {});
      if (status.ok()) part_error = CheckPartsAreAvailable(*status);
      if (!status.ok()) {
        obstacle = GetMessage(status.status());
      } else if (!IsConfirmed(*status)) {
        obstacle = status->freeze_reason() + status->coordinator_error();
      } else if (!HasRestoringReplicas(status->topology())) {
        running_nodes_ = ListRunningNodes(*status);
        co_return MakeResult(*status);
      } else if (obstacle = DescribeRestores(*status); obstacle != progress) {
        progress = obstacle;
        progress_time = clock_.GetTime();
        ReportProgress(progress);
      }
      co_await SleepFor(clock_, 5 * kRecoveryRetryDelay);
    }
    CO_RETURN_IF_ERROR(part_error);
    co_return MakeError(
        StatusCode::kDeadlineExceeded,
        "no progress for {} s: {}; run `waybill recover` to keep waiting, or "
        "`waybill recover --force` if a listed replica is lost, with --allow-absent "
        "if it cannot return or its disk is full",
        options_.timeout / 1.0s, obstacle);
  }

  static RecoverResult MakeResult(const proto::ClusterStatusResponse& status) {
    RecoverResult result{.epoch = GetEpoch(status.log_index()),
                         .absent_node_names = ListAbsentNodes(status)};
    for (const proto::ShardStatus& shard : status.shards()) {
      result.part_count += shard.part_count();
      result.row_count += shard.row_count();
    }
    for (const proto::Shard& shard : status.topology().shards()) {
      if (size_t(shard.replicas_size()) > kReplicasPerShard) {
        result.overreplicated_shard_ids.push_back(shard.id());
      }
    }
    return result;
  }

  Runtime& runtime_;
  Clock& clock_;
  const RecoverOptions options_;
  RpcClient rpc_;
  CoordinatorClient coordinators_;
  ReplicaSurvey replica_survey_;
  std::vector<proto::InspectLogResponse> logs_;  // Of the coordinators that have a state.
  NodeRuns node_runs_;
  std::set<std::string> selected_node_names_;  // As in SurveyOptions.
  ManifestPlan plan_;
  std::set<PartId> unproven_part_ids_;
  std::vector<proto::Process> running_nodes_;  // As of the end of the restores.
  proto::LogHead head_;
  bool has_started_epoch_ = false;
  uint64_t head_order_version_ = 0;
};

}  // namespace

Task<StatusOr<RecoverResult>> RecoverCluster(Runtime& runtime, RecoverOptions options) {
  Recovery recovery(runtime, std::move(options));
  co_return co_await recovery.RunSteps();
}

}  // namespace waybill
