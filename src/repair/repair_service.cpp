#include "repair/repair_service.h"

#include <algorithm>

#include "common/log.h"
#include "part/row_order.h"
#include "repair/erasure_salvage.h"
#include "repair/forked_ties.h"
#include "repair/loss_salvage.h"
#include "repair/purge_guard.h"
#include "repair/row_search.h"
#include "repair/stored_order.h"
#include "repair/unproven_erasures.h"

namespace waybill {
namespace {

// A short job ends within one request, and a long one never reaches a client's timeout.
constexpr Duration kMaxProgressDelay = 1s;
// With the 4 s that a purge may wait for segments, this stays within the gateway's timeout.
constexpr Duration kMaxRedundancyCheckDelay = 3s;
constexpr size_t kMaxRunningJobs = 2;
constexpr size_t kMaxRetainedJobs = 32;
// An entry has two paths and an error message, so this many fit into a frame.
constexpr size_t kMaxEntriesPerPage = 10'000;
// Without progress, as behind a hung disk. It exceeds the retries of one batch.
constexpr Duration kJobTimeout = 90s;
constexpr Duration kMaxDisposalDelay = 3s;
constexpr Duration kDisposalPollInterval = 50ms;
constexpr Duration kPacingSuspension = 1min;

void FillEntry(const QuarantineEntry& entry, proto::ListedQuarantineEntry* message) {
  message->set_id(entry.id);
  message->set_path(entry.path);
  message->set_byte_count(entry.byte_count);
  ToProto(entry.record, message->mutable_record());
}

void FillProgress(const RestoreCounts& counts, proto::SalvageResponse& progress) {
  progress.set_inserted_count(counts.inserted_count);
  progress.set_duplicate_count(counts.duplicate_count);
  progress.set_uncertain_count(counts.uncertain_count);
  progress.set_unreadable_count(counts.unreadable_count);
  progress.set_unconfirmed_count(counts.unconfirmed_count);
  progress.set_expired_count(counts.expired_count);
  progress.set_erased_count(counts.erased_count);
  progress.set_omitted_erasure_count(counts.omitted_erasure_count);
  progress.set_is_unreadable_count_exact(counts.is_unreadable_count_exact);
  progress.set_token_index(counts.token_index);
  progress.set_token_history_id(counts.token_history_id);
  if (!counts.description) return;
  const PartInfo& info = counts.description->info;
  progress.set_cluster_id(counts.description->cluster_id);
  ToProto(ManifestEntry{.part = info, .visible_range = info.hash_range}, progress.mutable_part());
}

Task<WriteResult> CountRows(ReinsertedRows rows) {
  co_return WriteResult{.inserted_count = rows.GetRowCount()};
}

}  // namespace

RepairService::RepairService(ReplicaSet& replicas, Router& router)
    : replicas_(replicas), router_(router) {}

void RepairService::AddMethods(RpcServer& server) {
  server.AddMethod(kVerifyMethod, std::bind_front(&RepairService::HandleVerify, this));
  server.AddMethod(kListQuarantineMethod, std::bind_front(&RepairService::HandleList, this));
  server.AddMethod(kSalvageMethod, std::bind_front(&RepairService::HandleSalvage, this, false));
  server.AddMethod(kSalvageLossMethod, std::bind_front(&RepairService::HandleSalvage, this, true));
  server.AddMethod(kDescribeLossesMethod,
                   std::bind_front(&RepairService::HandleDescribeLosses, this));
  server.AddMethod(kPrepareRemovalMethod,
                   std::bind_front(&RepairService::HandlePrepareRemoval, this));
  server.AddMethod(kPurgeQuarantineMethod, std::bind_front(&RepairService::HandlePurge, this));
  server.AddMethod(kFindRowsMethod, std::bind_front(&RepairService::HandleFindRows, this));
  server.AddMethod(kCompareOrderMethod, std::bind_front(&RepairService::HandleCompareOrder, this));
  server.AddMethod(kListTiesMethod, std::bind_front(&RepairService::HandleListTies, this));
  server.AddMethod(kLowerOrderMethod, std::bind_front(&RepairService::HandleLowerOrder, this));
}

Status RepairService::CheckStarted() const {
  return context_ != nullptr ? OkStatus() : absl::UnavailableError("the node is starting");
}

Task<StatusOr<proto::VerifyResponse>> RepairService::HandleVerify(proto::VerifyRequest request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica,
                      replicas_.FindReplica(request.shard_id()));
  co_return co_await replica->GetScrubber().RunVerification(
      request.job_id(), context_->GetTime() + kMaxProgressDelay);
}

Task<StatusOr<std::vector<QuarantineEntry>>> RepairService::ListEntries() {
  CO_RETURN_IF_ERROR(CheckStarted());
  co_return co_await context_->store.ListQuarantineEntries();
}

Task<StatusOr<proto::ListQuarantineResponse>> RepairService::HandleList(
    proto::ListQuarantineRequest request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  const size_t max_count = request.has_after_id() ? kMaxEntriesPerPage : SIZE_MAX;
  CO_ASSIGN_OR_RETURN(
      const std::vector<QuarantineEntry> entries,
      co_await context_->store.ListQuarantineEntries(request.after_id(), max_count));
  proto::ListQuarantineResponse response;
  response.set_has_more(entries.size() == max_count);
  for (const QuarantineEntry& entry : entries) FillEntry(entry, response.add_entries());
  co_return response;
}

// A requested id is only compared with the listed ones, so it never becomes part of a path.
Task<StatusOr<proto::PurgeQuarantineResponse>> RepairService::HandlePurge(
    proto::PurgeQuarantineRequest request) {
  CO_ASSIGN_OR_RETURN(std::vector<QuarantineEntry> entries, co_await ListEntries());
  std::erase_if(entries, [&](const QuarantineEntry& entry) {
    return !request.is_all() && !(request.has_entry_id() && entry.id == request.entry_id());
  });
  CO_ASSIGN_OR_RETURN(const auto needed_parts,
                      co_await FindNeededParts(context_->runtime, replicas_, router_, entries));
  const size_t kept_count = std::erase_if(
      entries, [&](const QuarantineEntry& entry) { return needed_parts.contains(entry.id); });
  std::map<std::string, Status> needed_entries;
  if (!request.allows_data_loss()) {
    const TimePoint deadline = context_->GetTime() + kMaxRedundancyCheckDelay;
    CO_ASSIGN_OR_RETURN(needed_entries,
                        co_await redundancy_checker_->FindNeededEntries(entries, deadline));
    std::erase_if(entries, [&](const auto& entry) { return needed_entries.contains(entry.id); });
  }
  proto::PurgeQuarantineResponse response;
  for (const QuarantineEntry& entry : entries) {
    proto::ListedQuarantineEntry& message = *response.add_entries();
    FillEntry(entry, &message);
    if (entries.size() <= kMaxEntriesPerPage) continue;
    // The response has to fit into a frame, and the files are gone.
    message.clear_path();
    message.mutable_record()->clear_detail();
  }
  if (!entries.empty()) {
    CO_RETURN_IF_ERROR(co_await context_->store.PurgeQuarantineEntries(std::move(entries)));
  }
  if (!needed_entries.empty()) {
    co_return MakeError(StatusCode::kFailedPrecondition,
                        "purged {} entries, but kept {} that may hold the only copies of events, "
                        "such as {} ({}); run `waybill quarantine restore` first, or discard them "
                        "with --allow-data-loss",
                        response.entries_size(), needed_entries.size() + kept_count,
                        needed_entries.begin()->first, needed_entries.begin()->second);
  }
  if (kept_count == 0) co_return response;
  co_return MakeError(StatusCode::kFailedPrecondition,
                      "purged {} entries, but kept {} that may be the last copies of live parts, "
                      "such as {}; purge them once `waybill verify` finds no missing part",
                      response.entries_size(), kept_count, needed_parts.begin()->second);
}

Task<StatusOr<proto::FindRowsResponse>> RepairService::HandleFindRows(
    proto::FindRowsRequest request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  co_return co_await FindLocalRows(context_->runtime.workers, replicas_, std::move(request));
}

Task<StatusOr<proto::CompareOrderResponse>> RepairService::HandleCompareOrder(
    proto::CompareOrderRequest request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  co_return co_await CompareStoredOrder(*context_, replicas_, std::move(request));
}

Task<StatusOr<proto::ListTiesResponse>> RepairService::HandleListTies(
    proto::ListTiesRequest request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  co_return co_await ListStoredTies(*context_, replicas_, std::move(request));
}

Task<StatusOr<proto::LowerOrderResponse>> RepairService::HandleLowerOrder(
    proto::LowerOrderRequest request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  co_return co_await LowerStoredOrder(*context_, replicas_, std::move(request));
}

Task<StatusOr<proto::DescribeLossesResponse>> RepairService::HandleDescribeLosses(
    proto::DescribeLossesRequest request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica,
                      replicas_.FindReplica(request.shard_id()));
  proto::DescribeLossesResponse response;
  if (request.should_check_directory()) {
    CO_ASSIGN_OR_RETURN(const std::vector<Status> errors,
                        co_await replica->GetScrubber().CheckStrayFiles());
    for (const Status& error : errors) {
      // No operator can make a file with a damaged inode usable.
      if (!absl::IsInternal(error)) response.add_file_errors(std::string(GetMessage(error)));
    }
    // A node that starts with such a file takes it for its part, and quarantines it as unreadable.
    CO_ASSIGN_OR_RETURN(const std::vector<QuarantineEntry> entries, co_await ListEntries());
    for (const QuarantineEntry& entry : entries) {
      if (!replica->GetState().GetIncompleteParts().contains(entry.record.part_id)) continue;
      const Status error =
          co_await RunOnWorker(context_->runtime.workers, Lane::kRead,
                               [&file_system = context_->runtime.file_system, path = entry.path] {
                                 return file_system.OpenFile(path, OpenMode::kRead).status();
                               });
      if (absl::IsUnknown(error)) response.add_file_errors(std::string(GetMessage(error)));
    }
  }
  for (const ManifestEntry& loss : replica->GetState().GetManifest().GetLosses()) {
    ToProto(loss, response.add_losses());
  }
  co_return response;
}

Status RepairService::CheckNoPartsRemain(LogIndex topology_version) const {
  if (context_->topology->GetVersion() < topology_version || !replicas_.ListStates().empty()) {
    return absl::UnavailableError("it still runs a replica");
  }
  const PartStore& store = context_->store;
  if (!context_->shard_states.empty() || context_->has_unassigned_parts) {
    return MakeError(StatusCode::kUnavailable,
                     "it keeps {} parts until the current replicas confirm that they hold the rows",
                     store.ListParts().size());
  }
  const size_t file_count = store.ListResidualParts().size() +
                            store.GetPendingQuarantineMoveCount() +
                            context_->transfers->GetPartialFiles().size();
  if (file_count == 0) return OkStatus();
  return MakeError(StatusCode::kUnavailable, "it is still removing {} parts", file_count);
}

Task<StatusOr<proto::PrepareRemovalResponse>> RepairService::HandlePrepareRemoval(
    proto::PrepareRemovalRequest request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  replicas_.RequestTopology();
  const TimePoint deadline = context_->GetTime() + kMaxDisposalDelay;
  for (Status status; !(status = CheckNoPartsRemain(request.topology_version())).ok();) {
    if (context_->GetTime() >= deadline) co_return status;
    if (replicas_.ListStates().empty()) {
      context_->store.SuspendRemovalPacing(context_->GetTime() + kPacingSuspension);
    }
    co_await SleepFor(context_->runtime.clock, kDisposalPollInterval);
  }
  CO_ASSIGN_OR_RETURN(std::vector<QuarantineEntry> entries, co_await ListEntries());
  std::erase_if(entries, [](const QuarantineEntry& entry) {
    return entry.record.cause.reason == QuarantineReason::kUncommitted;
  });
  CO_ASSIGN_OR_RETURN(const auto needed_entries,
                      co_await redundancy_checker_->FindNeededEntries(
                          std::move(entries), context_->GetTime() + kMaxRedundancyCheckDelay));
  if (needed_entries.empty()) co_return proto::PrepareRemovalResponse();
  co_return MakeError(StatusCode::kFailedPrecondition,
                      "{} entries of its quarantine may hold the only copies of events, such as {} "
                      "({})",
                      needed_entries.size(), needed_entries.begin()->first,
                      needed_entries.begin()->second);
}

Task<StatusOr<proto::SalvageResponse>> RepairService::HandleSalvage(bool is_loss,
                                                                    proto::SalvageRequest request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<SalvageJob> job, FindOrStartJob(is_loss, request));
  co_await job->finished.WaitUntil(context_->runtime.clock, context_->GetTime() + kMaxProgressDelay,
                                   [&] { return job->progress.is_finished(); });
  proto::SalvageResponse response = job->progress;
  if (!response.is_finished() && job->progress_time < context_->GetTime() - kJobTimeout) {
    response.set_is_finished(true);
    response.set_error(fmt::format("the node has read nothing for {} s", kJobTimeout / 1s));
  }
  co_return response;
}

StatusOr<std::shared_ptr<RepairService::SalvageJob>> RepairService::FindOrStartJob(
    bool is_loss, const proto::SalvageRequest& request) {
  for (const auto& job : jobs_) {
    if (job->request.SerializeAsString() == request.SerializeAsString()) return job;
  }
  const auto is_finished = [](const auto& job) { return job->progress.is_finished(); };
  if (jobs_.size() - std::ranges::count_if(jobs_, is_finished) >= kMaxRunningJobs) {
    return MakeError(StatusCode::kResourceExhausted,
                     "the node is already reading {} quarantine entries", kMaxRunningJobs);
  }
  if (jobs_.size() == kMaxRetainedJobs) jobs_.erase(std::ranges::find_if(jobs_, is_finished));
  auto job = jobs_.emplace_back(std::make_shared<SalvageJob>());
  job->request = request;
  job->is_loss = is_loss;
  job->progress.set_run_id(context_->runtime.random());
  job->progress_time = context_->GetTime();
  tasks_.Spawn(RunJob(job));
  return job;
}

Task<> RepairService::RunJob(std::shared_ptr<SalvageJob> job) {
  const Status status = co_await (job->is_loss ? SalvageLoss(*job) : SalvageEntry(*job));
  job->progress.mutable_error()->assign(GetMessage(status));
  job->progress.set_is_error_retryable(IsRetryable(status));
  job->progress.set_is_finished(true);
  job->finished.NotifyAll();
}

RestoreOptions RepairService::MakeRestoreOptions(SalvageJob& job) const {
  const proto::SalvageRequest& request = job.request;
  return {.cluster_id = context_->topology->GetClusterId(),
          .hash_range = request.has_hash_range() ? FromProto(request.hash_range()) : HashRange(),
          .allows_foreign = request.allows_foreign() || !request.should_insert(),
          .get_cutoff =
              [this, is_inspection = !request.should_insert()] {
                return is_inspection ? kNoCutoff : context_->topology->GetCutoff();
              },
          .on_progress =
              [this, &job](const RestoreCounts& counts) {
                FillProgress(counts, job.progress);
                job.progress_time = context_->GetTime();
              }};
}

OrderRestorer RepairService::MakeOrderRestorer(SalvageJob& job) {
  return OrderRestorer(*context_, MakeRowWriter(),
                       [this, &job] { job.progress_time = context_->GetTime(); });
}

RowWriter RepairService::MakeRowWriter(bool should_keep_commit_versions) {
  auto write_rows = [this, should_keep_commit_versions](ReinsertedRows rows) {
    if (!should_keep_commit_versions) rows.DropEventCommitVersions();
    return router_.WriteRows(std::move(rows.bytes), std::move(rows.order_versions),
                             /*request_digest=*/{}, TimePoint::max(), rows.erasure_evidence,
                             std::move(rows.commit_versions));
  };
  return AddErasureChecks(*context_, replicas_, std::move(write_rows));
}

Task<Status> RepairService::SalvageLoss(SalvageJob& job) {
  LostParts lost_parts;
  for (const proto::PartId& id : job.request.lost_parts()) lost_parts.ids.insert(FromProto(id));
  for (const proto::ManifestEntry& loss : job.request.losses()) {
    lost_parts.ids.insert(lost_parts.losses.emplace_back(FromProto(loss)).part.id);
  }
  RestoreOptions options = MakeRestoreOptions(job);
  OrderRestorer order = MakeOrderRestorer(job);
  options.order = &order;
  Status status =
      co_await SalvageLostRows(*context_, lost_parts, options,
                               MakeRowWriter(/*should_keep_commit_versions=*/true), job.progress);
  status.Update(co_await SalvageLostErasures(*context_, replicas_, lost_parts.ids, MakeRowWriter(),
                                             [&] { job.progress_time = context_->GetTime(); }));
  status.Update(co_await order.CommitChanges());
  co_return status;
}

Task<Status> RepairService::SalvageEntry(SalvageJob& job) {
  const proto::SalvageRequest& request = job.request;
  CO_ASSIGN_OR_RETURN(const QuarantineEntry entry,
                      co_await context_->store.FindQuarantineEntry(request.entry_id()));
  // The entries are restored one by one, and a finalize between two would reverse their ties.
  if (request.should_insert() && request.allows_foreign()) {
    CO_RETURN_IF_ERROR(
        AddContext(context_->topology->CheckFeature(kOrderStampFeature), "--allow-foreign"));
  }
  RestoreOptions options = MakeRestoreOptions(job);
  OrderRestorer order = MakeOrderRestorer(job);
  if (request.should_insert()) {
    options.order = &order;
    options.foreign_erasures = &*foreign_erasures_;
  }
  options.tie_order = request.tie_order();
  CO_ASSIGN_OR_RETURN(
      const RestoreCounts counts,
      co_await RestoreQuarantineEntry(context_->runtime, entry, options,
                                      request.should_insert() ? MakeRowWriter() : CountRows));
  FillProgress(counts, job.progress);
  if (request.should_insert()) {
    LogInfo("restored a quarantine entry", {{"entry", entry.id},
                                            {"inserted_rows", counts.inserted_count},
                                            {"duplicate_rows", counts.duplicate_count},
                                            {"unreadable_rows", counts.unreadable_count}});
  }
  CO_RETURN_IF_ERROR(co_await order.CommitChanges());
  co_return counts.io_error;
}

}  // namespace waybill
