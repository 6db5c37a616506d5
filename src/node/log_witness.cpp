#include "node/log_witness.h"

#include <algorithm>
#include <limits>
#include <set>

#include "manifest/cluster_state.h"
#include "storage/file_operations.h"
#include "storage/layout.h"
#include "storage/store_recovery.h"

namespace waybill {
namespace {

constexpr Duration kReportTimeout = 250ms;
// Below the timeout of the coordinator's call.
constexpr Duration kStorageTimeout = 2s;
constexpr Duration kRefreshInterval = 100ms;
constexpr Duration kSuspicionRetryDelay = 50ms;
// An empty file in the data directory. It exists while the node has a suspicion to report.
constexpr std::string_view kMarkerFileName = "LOG_SUSPECT";
constexpr LogIndex kNoTrustedIndex = std::numeric_limits<LogIndex>::max();

}  // namespace

void LogWitness::AddMethods(RpcServer& server) {
  server.AddMethod(kLogEvidenceMethod, [this](const proto::LogEvidenceRequest& request) {
    return HandleRequest(request);
  });
  server.AddMethod(kReportEndedRunMethod, [this](proto::LogEvidence evidence) {
    return HandleEndedRun(std::move(evidence));
  });
}

void LogWitness::Start(NodeContext& context, CoordinatorClient& coordinators) {
  context_ = &context;
  context.min_trusted_index = kNoTrustedIndex;
  tasks_.Spawn(ReportSuspicions(coordinators));
}

Task<Status> LogWitness::SuspectLog() {
  if (is_changing_marker_) co_return absl::UnavailableError("the marker file is being changed");
  if (context_ == nullptr && journals_ == nullptr) {
    co_return absl::UnavailableError("the node is starting");
  }
  ++suspicion_count_;
  if (context_ != nullptr) context_->min_trusted_index = kNoTrustedIndex;
  const Future<Status> result;
  tasks_.Spawn(WriteMarker(result));  // It outlives a cancelled request.
  co_return co_await result.TakeValue();
}

Task<> LogWitness::WriteMarker(Future<Status> result) {
  is_changing_marker_ = true;
  auto write_marker = [&file_system = runtime_.file_system, path = data_directory_] {
    return ReplaceFileDurably(file_system, path, kMarkerFileName, "");
  };
  Status status = co_await RunOnWorker(runtime_.workers, Lane::kSync, std::move(write_marker));
  is_changing_marker_ = false;
  suspicion_changed_.NotifyAll();
  result.SetValue(std::move(status));
}

Task<> LogWitness::ReportSuspicions(CoordinatorClient& coordinators) {
  FileSystem& file_system = runtime_.file_system;
  const std::string path = JoinPath(data_directory_, kMarkerFileName);
  const Status read_status = co_await RunOnWorker(
      runtime_.workers, Lane::kSync,
      [&file_system, path] { return ReadFileContents(file_system, path).status(); });
  // An unreadable marker counts, unless the cluster version has none.
  if (!absl::IsNotFound(read_status) && context_->topology->HasFeature(kUndecidedPartsFeature)) {
    ++suspicion_count_;
  }
  if (suspicion_count_ == 0) context_->min_trusted_index = 0;
  while (true) {
    while (reported_suspicion_count_ == suspicion_count_ || is_changing_marker_) {
      co_await suspicion_changed_.Wait();
    }
    const uint64_t count = suspicion_count_;
    proto::SyncRequest request;
    request.mutable_sender()->set_node_id(context_->node_id);
    request.mutable_sender()->set_incarnation(context_->incarnation);
    request.set_mode(proto::SYNC_MODE_IMMEDIATE);
    request.set_topology_version(context_->topology->GetVersion());
    request.set_is_log_suspect(true);
    const auto response = co_await coordinators.Call(kSyncMethod, std::move(request));
    if (!response.ok() || count != suspicion_count_) {
      co_await SleepFor(runtime_.clock, kSuspicionRetryDelay);
      continue;
    }
    reported_suspicion_count_ = count;
    context_->min_trusted_index = response->log_index();
    is_changing_marker_ = true;
    // A marker that remains only makes the next run report again.
    co_await RunOnWorker(runtime_.workers, Lane::kSync, [&file_system, path] {
      return RemoveFileIfPresent(file_system, path).ok();
    });
    is_changing_marker_ = false;
  }
}

Task<> LogWitness::ReportEndOfRun() {
  if (context_ == nullptr) co_return;
  proto::LogEvidence evidence = CollectLiveEvidence();
  if (std::ranges::none_of(evidence.undecided_part_ids(), [&](const proto::PartId& id) {
        return FromProto(id).GetCreator() == context_->node_id;
      })) {
    co_return;
  }
  evidence.clear_topology();
  const Topology& topology = *context_->topology;
  std::map<NodeId, Task<StatusOr<proto::ReportEndedRunResponse>>> calls;
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    if (FindAssignment(shard, context_->node_id) == nullptr) continue;
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      const NodeId id = replica.node_id();
      if (id == context_->node_id || calls.contains(id)) continue;
      calls.emplace(id, context_->rpc.Call(kReportEndedRunMethod,
                                           {topology.FindProcess(id)->rpc_address(), id}, evidence,
                                           kReportTimeout));
    }
  }
  for (auto& [id, call] : calls) (co_await call).IgnoreError();
}

Task<StatusOr<proto::ReportEndedRunResponse>> LogWitness::HandleEndedRun(
    proto::LogEvidence evidence) {
  proto::ReportEndedRunResponse response;
  if (context_ == nullptr || context_->topology->FindProcess(evidence.node_id()) == nullptr) {
    co_return response;
  }
  ended_runs_[evidence.node_id()] = evidence;
  // Only a coordinator uses this node's id.
  if (evidence.node_id() == context_->node_id && !evidence.positions().empty()) {
    CO_RETURN_IF_ERROR(
        co_await StorePosition(evidence.positions(0), evidence.topology().version()));
    response.set_is_stored(true);
  }
  co_return response;
}

// The topology goes with the position, because a recovery takes the change from it.
Task<Status> LogWitness::StorePosition(proto::LogPosition position, LogIndex topology_version) {
  const TimePoint deadline = runtime_.clock.GetTime() + kStorageTimeout;
  SharedTopology topology = watcher_.GetTopology();
  for (; topology->GetVersion() < topology_version; topology = watcher_.GetTopology()) {
    const TimePoint now = runtime_.clock.GetTime();
    if (now >= deadline) co_return absl::ResourceExhaustedError("the topology has not arrived");
    watcher_.RequestRefresh(*topology);
    co_await watcher_.WaitForChange(*topology, std::min(deadline, now + kRefreshInterval));
  }
  // A later topology covers position, or is the evidence of a history that the log has lost.
  if (topology->GetVersion() > topology_version) {
    position = topology->GetMessage().position();
    position.set_index(topology->GetVersion());
  }
  if (co_await keeper_.StorePosition(position, deadline)) co_return OkStatus();
  co_return absl::ResourceExhaustedError("the write of TOPOLOGY has not finished");
}

Task<StatusOr<proto::LogEvidence>> LogWitness::HandleRequest(proto::LogEvidenceRequest request) {
  if (request.should_suspect_log()) CO_RETURN_IF_ERROR(co_await SuspectLog());
  CO_ASSIGN_OR_RETURN(proto::LogEvidence evidence, co_await CollectEvidence());
  evidence.set_is_log_suspect(request.should_suspect_log() &&
                              reported_suspicion_count_ != suspicion_count_);
  co_return evidence;
}

Task<StatusOr<proto::LogEvidence>> LogWitness::CollectEvidence() {
  if (context_ != nullptr) {
    proto::LogEvidence evidence = CollectLiveEvidence();
    for (const auto& [id, run] : ended_runs_) *evidence.add_ended_runs() = run;
    co_return evidence;
  }
  auto list_parts = [&file_system = runtime_.file_system, path = data_directory_] {
    return ListStoredPartIds(file_system, path);
  };
  CO_ASSIGN_OR_RETURN(
      std::set<PartId> part_ids,
      co_await RunOnWorker(runtime_.workers, Lane::kBackground, std::move(list_parts)));
  if (journals_ == nullptr) co_return absl::UnavailableError("the node is starting");
  if (keeper_.HasLostFiles()) co_return absl::DataLossError("the node has lost files");

  proto::LogEvidence evidence;
  evidence.set_node_id(keeper_.GetStored().node_id());
  *evidence.mutable_topology() = keeper_.GetStored().topology();
  for (const RecoveredJournal& journal : *journals_) {
    *evidence.add_positions() = journal.position;
    evidence.set_highest_version(
        std::max(evidence.highest_version(), journal.manifest.GetVersion()));
    for (const auto& [id, entry] : journal.manifest.GetEntries()) part_ids.erase(id);
    for (const PartId id : journal.retired_parts) part_ids.erase(id);
  }
  for (const PartId id : part_ids) ToProto(id, evidence.add_undecided_part_ids());
  co_return evidence;
}

proto::LogEvidence LogWitness::CollectLiveEvidence() const {
  proto::LogEvidence evidence;
  evidence.set_node_id(context_->node_id);
  evidence.set_incarnation(context_->incarnation);
  *evidence.mutable_topology() = context_->topology->GetMessage();
  for (const ShardState* shard : context_->shard_states) {
    proto::ShardCursor cursor;
    shard->FillCursor(&cursor);
    *evidence.add_positions() = cursor.position();
    evidence.set_highest_version(std::max(evidence.highest_version(), cursor.version()));
    for (const auto& [id, part] : shard->GetUnlistedParts()) {
      if (part.state == UnlistedPart::State::kPendingInsert) {
        ToProto(id, evidence.add_undecided_part_ids());
      }
    }
  }
  return evidence;
}

}  // namespace waybill
