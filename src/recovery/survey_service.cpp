#include "recovery/survey_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "common/bytes.h"
#include "common/log.h"
#include "manifest/cluster_state.h"
#include "manifest/retention.h"
#include "recovery/pending_part_file.h"
#include "storage/damaged_segments.h"
#include "storage/layout.h"

namespace waybill {
namespace {

// Each part that moves to the quarantine needs a record there.
constexpr uint64_t kMinAvailableBytes = 4 * kMiB;

// Of the journals that overlap range.
LogIndex FindLowestJournalIndex(const std::vector<RecoveredJournal>& journals, HashRange range) {
  LogIndex index = UINT64_MAX;
  for (const RecoveredJournal& journal : journals) {
    if (!journal.identity.hash_range.Overlaps(range)) continue;
    index = std::min(index, journal.position.index());
  }
  return index;
}

// Blocks.
StatusOr<proto::SurveyReplicaResponse> ListPartFiles(FileSystem& file_system,
                                                     const std::string& data_directory,
                                                     ClusterId cluster_id, LogIndex journal_index) {
  proto::SurveyReplicaResponse response;
  *response.mutable_pending_part_list() =
      ReadPendingPartList(file_system, data_directory, cluster_id);
  response.set_has_lost_segments(HasLostSegments(file_system, data_directory, journal_index));
  const auto entries =
      file_system.ListDirectoryWithErrors(JoinPath(data_directory, kPartsDirectoryName));
  if (absl::IsNotFound(entries.status())) return response;
  RETURN_IF_ERROR(entries.status());
  for (const DirectoryEntry& entry : *entries) {
    const std::optional<PartId> id = ParseAnyPartFileName(entry.name);
    if (!id || entry.is_directory || !entry.status.ok()) continue;
    proto::PartFile& file = *response.add_files();
    ToProto(*id, file.mutable_id());
    file.set_byte_count(entry.size);
  }
  return response;
}

// Blocks.
proto::VerifyCopiesResponse VerifyCopies(const CopyScanner& scanner,
                                         const proto::VerifyCopiesRequest& request) {
  std::vector<PartInfo> parts;
  for (const proto::ManifestEntry& entry : request.parts()) parts.push_back(FromProto(entry).part);
  proto::VerifyCopiesResponse response;
  for (const auto& [id, copy] : scanner.FindIntactCopies(parts)) {
    ToProto(id, copy.is_in_parts_directory ? response.add_file_ids() : response.add_other_ids());
  }
  return response;
}

}  // namespace

SurveyService::SurveyService(Runtime& runtime, const TopologyKeeper& keeper, std::string node_name,
                             std::string rpc_address, Callbacks callbacks)
    : runtime_(runtime),
      keeper_(keeper),
      node_name_(std::move(node_name)),
      rpc_address_(std::move(rpc_address)),
      callbacks_(std::move(callbacks)) {}

void SurveyService::AddMethods(RpcServer& server) {
  server.AddMethod(kSurveyNodeMethod, [this](proto::SurveyNodeRequest request) {
    return HandleSurveyNode(std::move(request));
  });
  server.AddMethod(kSurveyReplicaMethod, [this](proto::SurveyReplicaRequest request) {
    return HandleSurveyReplica(std::move(request));
  });
  server.AddMethod(kVerifyCopiesMethod, std::bind_front(&SurveyService::HandleVerifyCopies, this));
  server.AddMethod(kStorePendingPartsMethod,
                   std::bind_front(&SurveyService::HandleStorePendingParts, this));
}

void SurveyService::SetDirectory(const DataDirectory& directory,
                                 const std::vector<RecoveredJournal>& journals) {
  directory_ = &directory;
  journals_ = &journals;
  identity_ = directory.GetIdentity().value_or(NodeIdentity{.node_name = node_name_});
}

void SurveyService::MarkRegistered() {
  run_.Clear();
  if (!keeper_.HasLostFiles()) run_.set_start_index(FindHighestIndex());
  journals_ = nullptr;
}

LogIndex SurveyService::FindHighestIndex() const {
  LogIndex index = keeper_.GetStored().topology().version();
  if (journals_ == nullptr) return index;
  for (const RecoveredJournal& journal : *journals_) {
    // A restore after a rollback can raise the commit version to a later epoch. Its other bits are
    // no log index.
    const uint64_t commit_epoch = GetEpoch(journal.manifest.GetHeadCommitVersion());
    index = std::max({index, journal.manifest.GetVersion(), commit_epoch << kEpochShift});
  }
  return index;
}

Status SurveyService::CheckSurvey(bool should_fence) const {
  if (directory_ == nullptr) return absl::UnavailableError("the node is starting");
  if (identity_.node_name != node_name_) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "node {:?} was started on the data directory of node {:?}", node_name_,
                     identity_.node_name);
  }
  if (journals_ != nullptr) return OkStatus();
  if (callbacks_.get_coordinator_error().ok()) {
    return absl::UnavailableError("the node is registered, and its coordinators answer it");
  }
  if (!should_fence) return OkStatus();
  callbacks_.on_fatal_error(absl::AbortedError("a recovery is surveying the node"));
  return absl::UnavailableError("the node is restarting");
}

Task<StatusOr<proto::SurveyNodeResponse>> SurveyService::HandleSurveyNode(
    proto::SurveyNodeRequest request) {
  CO_RETURN_IF_ERROR(CheckSurvey(request.should_fence()));
  proto::SurveyNodeResponse response;
  if (request.should_fence()) {
    const StatusOr<uint64_t> available_bytes =
        co_await RunOnWorker(runtime_.workers, Lane::kSync,
                             [&file_system = runtime_.file_system, path = directory_->GetPath()] {
                               return file_system.GetAvailableBytes(path);
                             });
    CO_RETURN_IF_ERROR(CheckSurvey(true));
    response.set_is_disk_full(available_bytes.ok() && *available_bytes < kMinAvailableBytes);
    if (request.has_fenced_run()) run_ = request.fenced_run();
  }
  *response.mutable_current_ranges() = run_.current_ranges();
  response.set_known_index(run_.known_index());
  response.set_start_index(run_.start_index());
  for (const ShardState* shard : callbacks_.list_shards()) {
    if (!HasBecomeIntact(*shard)) continue;
    ToProto(shard->GetHashRange(), response.add_current_ranges());
    response.set_known_index(std::max(response.known_index(), shard->GetKnownIndex()));
  }
  const proto::StoredTopology& stored = keeper_.GetStored();
  response.set_cluster_id(stored.has_topology() ? stored.topology().cluster_id()
                                                : identity_.cluster_id);
  response.set_node_id(stored.has_topology() ? stored.node_id() : identity_.node_id);
  response.set_node_name(node_name_);
  response.set_rpc_address(rpc_address_);
  *response.mutable_topology() = stored.topology();
  *response.mutable_intact_ranges() = stored.intact_ranges();
  response.set_has_lost_files(keeper_.HasLostFiles());
  response.set_highest_index(FindHighestIndex());
  if (journals_ != nullptr) {
    for (const RecoveredJournal& journal : *journals_) {
      response.set_highest_order_version(
          std::max(response.highest_order_version(), journal.manifest.GetHeadOrderVersion()));
      // A peer can pass on a cutoff that the node has not stored with its topology.
      if (journal.identity.cluster_id == response.cluster_id() &&
          journal.manifest.GetCutoff() != kNoCutoff) {
        RaiseCutoff(journal.manifest.GetCutoff(),
                    *response.mutable_topology()->mutable_retention());
      }
    }
  }
  co_return response;
}

Task<StatusOr<proto::SurveyReplicaResponse>> SurveyService::HandleSurveyReplica(
    proto::SurveyReplicaRequest request) {
  CO_RETURN_IF_ERROR(CheckSurvey(true));
  const HashRange range = FromProto(request.hash_range());
  const LogIndex journal_index = FindLowestJournalIndex(*journals_, range);
  CO_ASSIGN_OR_RETURN(
      proto::SurveyReplicaResponse response,
      co_await RunOnWorker(runtime_.workers, Lane::kSync,
                           [&file_system = runtime_.file_system, path = directory_->GetPath(),
                            cluster_id = identity_.cluster_id, journal_index] {
                             return ListPartFiles(file_system, path, cluster_id, journal_index);
                           }));
  CO_RETURN_IF_ERROR(CheckSurvey(true));
  if (!keeper_.IsIntactWithin(range)) {
    co_return MakeError(StatusCode::kFailedPrecondition,
                        "node {:?} has no intact replica for hashes [{:#x}, {:#x}]", node_name_,
                        range.first, range.last);
  }
  for (const RecoveredJournal& journal : *journals_) {
    const JournalIdentity& identity = journal.identity;
    if (identity.cluster_id != identity_.cluster_id || !identity.hash_range.Overlaps(range))
      continue;
    proto::SurveyedJournal& surveyed = *response.add_journals();
    ToProto(identity.hash_range, surveyed.mutable_hash_range());
    *surveyed.mutable_manifest() = journal.manifest.MakeSnapshot();
    for (const PartId id : journal.retired_parts) ToProto(id, surveyed.add_retired_parts());
  }
  co_await AddUnlistedParts(range, response);
  co_return response;
}

Task<StatusOr<proto::StorePendingPartsResponse>> SurveyService::HandleStorePendingParts(
    proto::PendingPartList list) {
  CO_RETURN_IF_ERROR(CheckSurvey(/*should_fence=*/false));
  if (journals_ == nullptr) co_return absl::UnavailableError("the node is not fenced");
  if (list.cluster_id() != identity_.cluster_id) {
    co_return MakeError(StatusCode::kFailedPrecondition,
                        "the list belongs to cluster {:016x}, and the node to cluster {:016x}",
                        list.cluster_id(), identity_.cluster_id);
  }
  if (std::exchange(is_storing_list_, true)) {
    co_return absl::UnavailableError("the node is storing an earlier list of pending parts");
  }
  const absl::Cleanup end_storing = [this] { is_storing_list_ = false; };
  const Status status =
      co_await RunOnWorker(runtime_.workers, Lane::kSync,
                           [&file_system = runtime_.file_system, path = directory_->GetPath(),
                            guard = directory_->GetGuard(), list = std::move(list)] {
                             RETURN_IF_ERROR(guard->CheckPaths());
                             return WritePendingPartList(file_system, path, list);
                           });
  // A full node still restores, and the list of any other replica keeps the shard from serving.
  if (absl::IsResourceExhausted(status)) {
    LogWarning("cannot store the list of pending parts", {{"error", status}});
  } else if (!status.ok()) {
    co_return absl::UnavailableError(status.message());
  }
  co_return proto::StorePendingPartsResponse();
}

Task<> SurveyService::AddUnlistedParts(HashRange range, proto::SurveyReplicaResponse& response) {
  std::set<PartId> journaled_ids;
  for (const RecoveredJournal& journal : *journals_) {
    for (const auto& [id, entry] : journal.manifest.GetEntries()) journaled_ids.insert(id);
    journaled_ids.insert(journal.retired_parts.begin(), journal.retired_parts.end());
  }
  const proto::Topology& topology = keeper_.GetStored().topology();
  // An earlier recovery has accounted for the quarantine entries of earlier epochs.
  auto describe_parts = [scanner = MakeScanner(), journaled_ids = std::move(journaled_ids),
                         epoch = GetEpoch(topology.version()),
                         should_skip_decided =
                             kUndecidedPartsFeature.IsEnabledIn(topology.cluster_version())] {
    return scanner.DescribeParts([&](PartId id) { return !journaled_ids.contains(id); }, epoch,
                                 should_skip_decided);
  };
  const auto parts =
      co_await RunOnWorker(runtime_.workers, Lane::kBackground, std::move(describe_parts));
  for (const auto& [id, part] : parts) {
    if (!part) {
      ToProto(id, response.add_undescribed_parts());
    } else if (part->hash_range.Overlaps(range)) {
      ToProto(MakeEntry(*part), response.add_unlisted_parts());
    }
  }
}

// A repeated request joins the running scan, so a slow disk only needs a longer --timeout.
Task<StatusOr<proto::VerifyCopiesResponse>> SurveyService::HandleVerifyCopies(
    proto::VerifyCopiesRequest request) {
  if (directory_ == nullptr) co_return absl::UnavailableError("the node is starting");
  const auto [running, is_new] = scans_.try_emplace(request.SerializeAsString());
  if (is_new) running->second = std::make_shared<Scan>();
  const std::shared_ptr<Scan> scan = running->second;
  if (is_new) tasks_.Spawn(RunScan(std::move(request), scan));
  while (!scan->response) co_await scan->finished.Wait();
  co_return *scan->response;
}

Task<> SurveyService::RunScan(proto::VerifyCopiesRequest request, std::shared_ptr<Scan> scan) {
  scan->response = co_await RunOnWorker(
      runtime_.workers, Lane::kBackground,
      [scanner = MakeScanner(), request] { return VerifyCopies(scanner, request); });
  scans_.erase(request.SerializeAsString());
  scan->finished.NotifyAll();
}

CopyScanner SurveyService::MakeScanner() const {
  return {runtime_.file_system, directory_->GetPath(), identity_.cluster_id};
}

}  // namespace waybill
