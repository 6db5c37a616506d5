#include "repair/repair_service.h"

#include <algorithm>

#include "common/log.h"
#include "repair/purge_guard.h"
#include "repair/row_search.h"

namespace waybill {
namespace {

// A short job ends within one request, and a long one never reaches a client's timeout.
constexpr Duration kMaxProgressDelay = 1s;
// With the 4 s that a purge may wait for segments, this stays within the gateway's timeout.
constexpr Duration kMaxRedundancyCheckDelay = 3s;
constexpr size_t kMaxRunningJobs = 2;
constexpr size_t kMaxRetainedJobs = 32;

void FillEntry(const QuarantineEntry& entry, proto::ListedQuarantineEntry* message) {
  message->set_id(entry.id);
  message->set_path(entry.path);
  message->set_byte_count(entry.byte_count);
  ToProto(entry.record, message->mutable_record());
}

void FillProgress(const RestoreCounts& counts, proto::SalvageResponse& progress) {
  progress.set_inserted_count(counts.inserted_count);
  progress.set_duplicate_count(counts.duplicate_count);
  progress.set_unreadable_count(counts.unreadable_count);
  progress.set_expired_count(counts.expired_count);
  progress.set_token_index(counts.token_index);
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
  server.AddMethod(kListQuarantineMethod,
                   [this](const proto::ListQuarantineRequest&) { return HandleList(); });
  server.AddMethod(kSalvageMethod, std::bind_front(&RepairService::HandleSalvage, this));
  server.AddMethod(kPurgeQuarantineMethod, std::bind_front(&RepairService::HandlePurge, this));
  server.AddMethod(kFindRowsMethod, std::bind_front(&RepairService::HandleFindRows, this));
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

Task<StatusOr<proto::ListQuarantineResponse>> RepairService::HandleList() {
  CO_ASSIGN_OR_RETURN(const std::vector<QuarantineEntry> entries, co_await ListEntries());
  proto::ListQuarantineResponse response;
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
  CO_ASSIGN_OR_RETURN(const std::set<PartId> needed_parts,
                      co_await FindNeededParts(replicas_, router_, entries));
  const size_t kept_count = std::erase_if(entries, [&](const QuarantineEntry& entry) {
    return needed_parts.contains(entry.record.part_id);
  });
  std::map<std::string, Status> needed_entries;
  if (!request.allows_data_loss()) {
    const TimePoint deadline = context_->GetTime() + kMaxRedundancyCheckDelay;
    CO_ASSIGN_OR_RETURN(needed_entries,
                        co_await redundancy_checker_->FindNeededEntries(entries, deadline));
    std::erase_if(entries, [&](const auto& entry) { return needed_entries.contains(entry.id); });
  }
  proto::PurgeQuarantineResponse response;
  for (const QuarantineEntry& entry : entries) FillEntry(entry, response.add_entries());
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
                      response.entries_size(), kept_count, *needed_parts.begin());
}

Task<StatusOr<proto::FindRowsResponse>> RepairService::HandleFindRows(
    proto::FindRowsRequest request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  co_return co_await FindLocalRows(context_->runtime.workers, replicas_, std::move(request));
}

Task<StatusOr<proto::SalvageResponse>> RepairService::HandleSalvage(proto::SalvageRequest request) {
  CO_RETURN_IF_ERROR(CheckStarted());
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<SalvageJob> job, FindOrStartJob(request));
  co_await job->finished.WaitUntil(context_->runtime.clock, context_->GetTime() + kMaxProgressDelay,
                                   [&] { return job->progress.is_finished(); });
  co_return job->progress;
}

StatusOr<std::shared_ptr<RepairService::SalvageJob>> RepairService::FindOrStartJob(
    const proto::SalvageRequest& request) {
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
  tasks_.Spawn(RunJob(job));
  return job;
}

Task<> RepairService::RunJob(std::shared_ptr<SalvageJob> job) {
  const Status status = co_await SalvageEntry(*job);
  job->progress.mutable_error()->assign(GetMessage(status));
  job->progress.set_is_finished(true);
  job->finished.NotifyAll();
}

Task<Status> RepairService::SalvageEntry(SalvageJob& job) {
  const proto::SalvageRequest& request = job.request;
  CO_ASSIGN_OR_RETURN(const QuarantineEntry entry,
                      co_await context_->store.FindQuarantineEntry(request.entry_id()));
  const RestoreOptions options{
      .cluster_id = context_->topology->GetClusterId(),
      .hash_range = request.has_hash_range() ? FromProto(request.hash_range()) : HashRange(),
      .allows_foreign = request.allows_foreign() || !request.should_insert(),
      .get_cutoff =
          [this, is_inspection = !request.should_insert()] {
            return is_inspection ? kNoCutoff : context_->topology->GetCutoff();
          },
      .on_progress = [&job](const RestoreCounts& counts) { FillProgress(counts, job.progress); }};
  const RowWriter write_rows = [this](ReinsertedRows rows) {
    return router_.WriteRows(std::move(rows.bytes), std::move(rows.order_versions));
  };
  CO_ASSIGN_OR_RETURN(
      const RestoreCounts counts,
      co_await RestoreQuarantineEntry(context_->runtime, entry, options,
                                      request.should_insert() ? write_rows : CountRows));
  FillProgress(counts, job.progress);
  if (request.should_insert()) {
    LogInfo("restored a quarantine entry", {{"entry", entry.id},
                                            {"inserted_rows", counts.inserted_count},
                                            {"duplicate_rows", counts.duplicate_count},
                                            {"unreadable_rows", counts.unreadable_count}});
  }
  co_return OkStatus();
}

}  // namespace waybill
