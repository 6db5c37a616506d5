#include "repair/erasure_purge.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "manifest/pending_parts.h"
#include "repair/quarantine_erasure.h"
#include "router/erasure_methods.h"

namespace waybill {
namespace {

constexpr Duration kMaxProgressDelay = 1s;
constexpr Duration kPollInterval = 100ms;
// A job ends this long after the last request for it.
constexpr Duration kJobLifetime = 1min;
constexpr Duration kStartIntervalPerNode = 100ms;
constexpr size_t kMaxJobCount = 64;
constexpr int kMaxFailureCount = 100;

bool IsLivePart(const NodeContext& context, PartId id) {
  return std::ranges::any_of(context.shard_states, [id](const ShardState* state) {
    return !state->IsRetired() && state->GetIndex().FindPart(id) != nullptr;
  });
}

// The parts with bytes outside the quarantine that no manifest lists, in id order.
std::vector<PartId> ListUnlistedParts(const NodeContext& context) {
  std::vector<PartId> ids = context.store.ListParts();
  std::ranges::copy(context.store.ListScheduledRemovals(), std::back_inserter(ids));
  for (const auto& [id, size] : context.transfers->GetPartialFiles()) ids.push_back(id);
  std::erase_if(ids, [&](PartId id) { return IsLivePart(context, id); });
  std::ranges::sort(ids);
  return ids;
}

// The expected head of a recovered insert part is unknown, so only the next insert would decide it,
// and an idle shard has none. No commit counts on such a copy, because a holder is named with its
// incarnation.
void QuarantineRecoveredParts(const NodeContext& context, std::span<const PartId> ids) {
  for (ShardState* state : context.shard_states) {
    if (state->IsRetired() || !state->IsConfirmed() || !state->IsCaughtUp()) continue;
    for (const PartId id : ids) {
      const auto part = state->GetUnlistedParts().find(id);
      if (part != state->GetUnlistedParts().end() && part->second.is_recovered &&
          part->second.state == UnlistedPart::State::kPendingInsert) {
        state->QuarantinePart(id, QuarantineReason::kUnknown,
                              "from an earlier run, and undecided when erased rows were purged");
      }
    }
  }
}

// Unlike ShardState::GetErasures, it also fails while a pending part has some.
StatusOr<std::shared_ptr<const ErasureSet>> GetAllErasures(const ShardState& state,
                                                           HashRange hash_range) {
  RETURN_IF_ERROR(
      CheckNoPendingPart(state.GetManifest(), hash_range, {kErasureTime, kErasureTime}));
  return state.GetErasures(hash_range);
}

Task<Status> MakeReadyTask(Status status) { co_return status; }

Status MakeWaitError(size_t count, std::string_view activity) {
  if (count == 0) return OkStatus();
  return MakeError(StatusCode::kUnavailable, "{} {}", count, activity);
}

}  // namespace

void ErasurePurgeService::AddMethods(RpcServer& server) {
  server.AddMethod(kPurgeErasedRowsMethod,
                   std::bind_front(&ErasurePurgeService::HandlePurge, this));
  server.AddMethod(kFindErasedRowsMethod,
                   std::bind_front(&ErasurePurgeService::HandleFindErasedRows, this));
}

Task<StatusOr<proto::FindErasedRowsResponse>> ErasurePurgeService::HandleFindErasedRows(
    proto::FindErasedRowsRequest request) {
  const HashRange hash_range = FromProto(request.hash_range());
  CO_ASSIGN_OR_RETURN(const std::vector<RowView> rows, ParseRows(request.rows()));
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica, replicas_.FindReplica(hash_range));
  proto::ReadOptions options;
  options.set_consistency(proto::CONSISTENCY_STRONG);
  CO_RETURN_IF_ERROR(co_await replica->WaitUntilFresh(options));
  CO_ASSIGN_OR_RETURN(const auto erasures, GetAllErasures(replica->GetState(), hash_range));
  proto::FindErasedRowsResponse response;
  for (size_t index = 0; erasures != nullptr && index < rows.size(); ++index) {
    if (erasures->CoversRow(rows[index])) response.add_indexes(index);
  }
  co_return response;
}

Task<StatusOr<proto::PurgeErasedRowsResponse>> ErasurePurgeService::HandlePurge(
    proto::PurgeErasedRowsRequest request) {
  proto::PurgeErasedRowsResponse response;
  if (context_ == nullptr || !replicas_.CheckServing().ok()) {
    response.set_activity("the node is starting or stopping");
    co_return response;
  }
  const TimePoint now = context_->GetTime();
  std::erase_if(jobs_, [now](const auto& job) { return job->request_time < now - kJobLifetime; });
  auto found = std::ranges::find_if(jobs_, [&](const auto& job) {
    return job->request.job_id() == request.job_id() &&
           job->request.should_remove_copies() == request.should_remove_copies();
  });
  if (found == jobs_.end()) {
    const auto is_running = [](const auto& job) { return !job->progress.activity().empty(); };
    if (size_t(std::ranges::count_if(jobs_, is_running)) >= kMaxJobCount) {
      response.set_activity(fmt::format("the node is running {} other purges", kMaxJobCount));
      co_return response;
    }
    found = jobs_.insert(jobs_.end(), std::make_shared<Job>(request));
    (*found)->request_time = now;
    (*found)->progress.set_activity("checking the parts");
    tasks_.Spawn(RunJob(*found));
  }
  const std::shared_ptr<Job> job = *found;
  job->request_time = now;
  co_await job->finished.WaitUntil(context_->runtime.clock, now + kMaxProgressDelay,
                                   [&job] { return job->progress.activity().empty(); });
  response = job->progress;
  if (job->wait_time > context_->GetTime() - kMaxProgressDelay) {
    response.set_stall_duration_ms((job->wait_time - job->progress_time) / 1ms);
    if (!response.activity().empty() && context_->store.GetDiskSpace().IsFull()) {
      response.add_failures("the disk is full");
    }
  }
  co_return response;
}

Task<> ErasurePurgeService::RunJob(std::shared_ptr<Job> job) {
  // Each stage replaces files on every node. All at once, that stalls the syncs of a shared disk,
  // so nodes with writes start in turn (journal/background-work.md).
  if (context_->transfers->GetPacer().HasRecentSyncs()) {
    co_await SleepFor(context_->runtime.clock, context_->GetStartRank() * kStartIntervalPerNode);
  }
  const ErasureVersions purged_versions = live_part_versions_;
  Status status = co_await WaitForManifests(*job);
  if (status.ok()) status = co_await WaitForUnlistedParts(*job);
  ErasureVersions versions;  // Later erasures must not prolong the job.
  if (status.ok() && job->request.should_remove_copies()) {
    status = co_await RemoveCopies(*job);
    if (status.ok()) status = co_await PurgeIndexes(*job, purged_versions);
  } else if (status.ok()) {
    status = co_await RepeatStep(*job, [&] { return PurgeLiveParts(versions); });
    if (status.ok()) {
      for (auto& [shard_id, version] : versions) {
        version = std::max(version, live_part_versions_[shard_id]);
      }
      live_part_versions_ = std::move(versions);
    }
  }
  if (status.ok()) job->progress.clear_activity();
  job->finished.NotifyAll();
  if (status.ok() && !job->request.should_remove_copies()) co_await PurgeForPeers(*job);
}

Task<> ErasurePurgeService::PurgeForPeers(const Job& job) {
  const auto is_second_stage = [&job](const auto& other) {
    return other->request.job_id() == job.request.job_id() && other->request.should_remove_copies();
  };
  while (true) {
    co_await SleepFor(context_->runtime.clock, kMaxProgressDelay);
    if (job.request_time < context_->GetTime() - kJobLifetime) co_return;
    if (std::ranges::any_of(jobs_, is_second_stage)) co_return;
    ErasureVersions versions;
    (co_await PurgeLiveParts(versions)).IgnoreError();  // The peers report what remains.
  }
}

Task<Status> ErasurePurgeService::RepeatStep(Job& job, std::function<Task<Status>()> step) {
  for (Status status, previous_status; !(status = co_await step()).ok(); previous_status = status) {
    // A step that takes long has done some work.
    const TimePoint now = context_->GetTime();
    if (status != previous_status || job.wait_time < now - kMaxProgressDelay) {
      job.progress_time = now;
    }
    job.wait_time = now;
    job.progress.mutable_activity()->assign(GetMessage(status));
    if (job.request_time < context_->GetTime() - kJobLifetime) co_return status;
    co_await SleepFor(context_->runtime.clock, kPollInterval);
  }
  co_return OkStatus();
}

Task<Status> ErasurePurgeService::RepeatCheck(Job& job, std::function<Status()> check) {
  co_return co_await RepeatStep(job, [&check] { return MakeReadyTask(check()); });
}

Task<Status> ErasurePurgeService::RepeatIndexCheck(Job& job, std::function<Status()> check) {
  co_return co_await RepeatCheck(job, [&] {
    job.progress_time = std::max(job.progress_time, context_->index_resume_time);
    return check();
  });
}

Task<Status> ErasurePurgeService::WaitForManifests(Job& job) {
  const TimePoint start_time = context_->GetTime();
  co_return co_await RepeatCheck(job, [&] {
    replicas_.RequestSync();
    const auto is_outdated = [start_time](const ShardState* state) {
      return state->GetCurrentTime() <= start_time;
    };
    return MakeWaitError(std::ranges::count_if(replicas_.ListStates(), is_outdated),
                         "replicas wait for a coordinator");
  });
}

Task<Status> ErasurePurgeService::WaitForUnlistedParts(Job& job) {
  std::vector<PartId> ids = ListUnlistedParts(*context_);
  co_return co_await RepeatIndexCheck(job, [&] {
    context_->purge_wait_time = context_->GetTime();
    QuarantineRecoveredParts(*context_, ids);
    const std::vector<PartId> current_ids = ListUnlistedParts(*context_);
    std::erase_if(ids, [&](PartId id) { return !std::ranges::binary_search(current_ids, id); });
    return MakeWaitError(ids.size(), "unlisted parts wait for their removal");
  });
}

// A replica that does not serve loses its erased rows with the manifest that the others produce.
Task<Status> ErasurePurgeService::PurgeLiveParts(ErasureVersions& versions) {
  std::vector<ShardId> shard_ids;
  for (const ShardState* state : replicas_.ListStates()) {
    if (!state->IsSeeding()) shard_ids.push_back(state->GetShardId());
  }
  // A shard that waits for a peer's merge must not delay one for which a peer waits.
  Status result;
  for (const ShardId shard_id : shard_ids) result.Update(co_await PurgeShard(shard_id, versions));
  co_return result;
}

Task<Status> ErasurePurgeService::PurgeShard(ShardId shard_id, ErasureVersions& versions) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica, replicas_.FindReplica(shard_id));
  const ShardState& state = replica->GetState();
  CO_RETURN_IF_ERROR(state.CheckServing());
  if (state.IsRestoring()) co_return replica->MakeRestoringError();
  CO_ASSIGN_OR_RETURN(const auto erasures, GetAllErasures(state, state.GetHashRange()));
  // A shard without erasures may share a part with one that has some.
  const uint64_t version =
      versions.try_emplace(shard_id, erasures ? erasures->GetVersion() : 0).first->second;
  CO_ASSIGN_OR_RETURN(const size_t part_count,
                      co_await replica->GetMerger().PurgeErasedRows(version));
  co_return MakeWaitError(part_count, fmt::format("parts of shard {} wait for a merge", shard_id));
}

// A rewrite of an index takes long, so a node repeats none for the same erasures, unless a replica
// may have come and left meanwhile.
Task<Status> ErasurePurgeService::PurgeIndexes(Job& job, const ErasureVersions& versions) {
  const bool is_seeding = std::ranges::any_of(replicas_.ListStates(), &ShardState::IsSeeding);
  const std::pair current(versions, FindLastShardChange(context_->topology->GetMessage()));
  if (std::exchange(index_versions_, current) != current || is_seeding) ++index_purge_number_;
  const uint64_t purge_number = index_purge_number_;
  co_return co_await RepeatIndexCheck(job,
                                      [&] { return replicas_.RemoveErasedValues(purge_number); });
}

Task<Status> ErasurePurgeService::RemoveCopies(Job& job) {
  PartStore& store = context_->store;
  // A recycled segment keeps the bytes of its old records.
  store.DiscardUsedSegments();
  CO_RETURN_IF_ERROR(co_await RepeatCheck(job, [&] {
    return MakeWaitError(store.SpillDiscardedSegments(), "segments wait for their removal");
  }));
  co_return co_await RepeatStep(job, [&] { return PurgeQuarantine(job); });
}

Task<Status> ErasurePurgeService::PurgeQuarantine(Job& job) {
  // Another job's replacement of an entry may have this job's rows, and be missing from its
  // listing.
  job.progress.set_activity("waiting for another purge of the quarantine");
  while (is_purging_quarantine_) co_await SleepFor(context_->runtime.clock, kPollInterval);
  is_purging_quarantine_ = true;
  const absl::Cleanup release = [this] { is_purging_quarantine_ = false; };
  PartStore& store = context_->store;
  if (!co_await store.WaitForQuarantineMoves(context_->GetTime() + kMaxProgressDelay)) {
    co_return absl::UnavailableError("parts are being moved to the quarantine");
  }
  CO_ASSIGN_OR_RETURN(const std::vector<QuarantineEntry> entries,
                      co_await store.ListQuarantineEntries());
  job.progress.clear_failures();
  for (const QuarantineEntry& entry : entries) {
    job.progress.set_activity(fmt::format("checking the quarantine entry {}", entry.id));
    const Status status =
        AddContext(co_await RemoveErasedRows(*context_, replicas_, router_, entry),
                   "quarantine entry " + entry.id);
    if (IsRetryable(status)) co_return status;
    if (!status.ok() && job.progress.failures_size() < kMaxFailureCount) {
      job.progress.add_failures(std::string(GetMessage(status)));
    }
  }
  co_return OkStatus();
}

}  // namespace waybill
