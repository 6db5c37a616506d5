#include "replica/index/index_updater.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

#include "common/log.h"
#include "manifest/settings.h"
#include "runtime/backoff.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr Feature kLocalIndexFeature{"a local index", 4};

// Each part of a batch takes up to kMaxBufferBytes, for its read buffer and its dictionary.
constexpr uint64_t kMaxBufferBytes = 512 * kKiB;
constexpr uint64_t kMaxBatchBufferBytes = 16 * kMiB;
constexpr size_t kMaxBatchPartCount = 1024;
// In units of IndexOptions::idle_delay.
constexpr int kPollsPerDelay = 8;
constexpr int kStartsPerDelay = 256;
constexpr int kDelaysPerCleanup = 4;
constexpr int kDelaysPerRetry = 40;
// The cost, as in PostingSource, that takes about 1 ms of CPU time.
constexpr uint64_t kCostPerMillisecond = 256 * kKiB;
// The event loop of a machine with half of its CPU time idle is about as late as target_delay.
constexpr BackgroundPacerOptions kCpuPacerOptions{
    .target_delay = 250us, .max_pause_ratio = 127, .max_pause = 1s};

}  // namespace

IndexBuildResources::IndexBuildResources(NodeContext& context)
    : cpu_pacer(context.runtime.clock, kCpuPacerOptions,
                [&context] { return context.transfers->GetPacer().HasRecentSyncs(); }) {}

IndexUpdater::IndexUpdater(NodeContext& context, IndexBuildResources& resources,
                           const std::string& name, std::shared_ptr<const IndexKind> kind,
                           IndexSchedule schedule, ReadErrorHandler report_read_error)
    : context_(context),
      resources_(resources),
      schedule_(schedule),
      report_read_error_(std::move(report_read_error)),
      index_(IndexFiles(context.runtime, std::bind_front(&IndexUpdater::CheckGrowthFits, this),
                        context.directory_guard,
                        JoinPath(JoinPath(context.data_directory, kIndexesDirectoryName), name),
                        std::move(kind), std::bind_front(&IndexUpdater::PaceBuild, this))) {
  tasks_.Spawn(RunSpaceChecks());
}

// The transfers' pacer protects the disk. A max_transfer_rate below its default floor is meant for
// copies. The charge shrinks with it, so that a build keeps that floor.
Task<> IndexUpdater::PaceBuild(uint64_t cost) {
  resources_.cpu_pacer.AddCpuTime(Duration(1ms) * int64_t(cost) / int64_t{kCostPerMillisecond});
  const uint64_t default_min_rate = Settings().min_transfer_bytes_per_second;
  const uint64_t max_rate =
      FromProto(context_.topology->GetMessage().settings()).max_transfer_bytes_per_second;
  co_await context_.transfers->GetPacer().WaitForBytes(
      cost * std::min(max_rate, default_min_rate) / default_min_rate, PacedWork::kIndexBuild);
  if (co_await resources_.cpu_pacer.WaitForStart(/*deadline=*/context_.GetTime())) co_return;
  co_await resources_.cpu_pacer.WaitForStart();
  context_.index_resume_time = context_.GetTime();
}

Status IndexUpdater::CheckGrowthFits(uint64_t byte_count) const {
  return context_.store.GetDiskSpace().CheckDerivedDataFits(byte_count, schedule_.margin_count + 1);
}

// An update may wait for the pacer or for a worker, so it is cancelled instead of awaited.
Task<> IndexUpdater::RunSpaceChecks() {
  DiskSpaceMonitor& disk_space = context_.store.GetDiskSpace();
  while (true) {
    TaskScope updates;
    updates.Spawn(RunUpdates());
    Status space_status;
    while (space_status.ok() || !context_.topology->HasFeature(kLocalIndexFeature)) {
      co_await disk_space.GetPollSignal().Wait();
      space_status = disk_space.CheckDerivedDataFits(0, schedule_.margin_count);
    }
    updates.CancelTasks();
    last_error_ = space_status;
    built_replica_ids_.reset();
    const uint64_t byte_count = index_.GetByteCount();
    if (byte_count > 0) {
      LogWarning("removing an index", {{"byte_count", byte_count}, {"error", space_status}});
    }
    do {
      // It is repeated, because a job of the cancelled update may still create a file.
      if (const Status status = co_await index_.Clear(); !status.ok()) {
        LogWarning("removing an index will be retried", {{"error", status}});
      } else {
        completed_purge_number_ = requested_purge_number_;
      }
      co_await SleepFor(context_.runtime.clock, context_.options.index.idle_delay / kPollsPerDelay);
      co_await disk_space.GetPollSignal().Wait();
      // The space that the removal has freed would only be filled and freed again.
      last_error_ = CheckGrowthFits(byte_count);
    } while (!last_error_.ok());
  }
}

Task<> IndexUpdater::RunUpdates() {
  const Duration delay = context_.options.index.idle_delay;
  Backoff backoff(delay / kPollsPerDelay, delay * kDelaysPerRetry);
  DiskSpaceMonitor& disk_space = context_.store.GetDiskSpace();
  while (true) {
    const uint64_t available_bytes = disk_space.GetAvailableBytes();
    const uint64_t purge_number = requested_purge_number_;
    const StatusOr<bool> has_backlog = co_await UpdateIndex();
    last_error_ = has_backlog.status();
    if (has_backlog.ok()) {
      backoff.Reset();
      if (*has_backlog) continue;
    } else {
      LogWarning("updating an index will be retried", {{"error", has_backlog.status()}});
    }
    co_await SleepFor(context_.runtime.clock, delay / kPollsPerDelay);
    if (has_backlog.ok()) continue;
    // A purge, or space that an operator adds, ends the backoff.
    const auto has_new_purge = [&] {
      return requested_purge_number_ != purge_number || context_.IsPurgeWaiting();
    };
    co_await disk_space.GetPollSignal().WaitUntil(
        context_.runtime.clock, context_.GetTime() + backoff.GetNextDelay(), [&] {
          return has_new_purge() ||
                 disk_space.GetAvailableBytes() > available_bytes + available_bytes / 4;
        });
    if (has_new_purge()) backoff.Reset();
  }
}

Task<StatusOr<bool>> IndexUpdater::UpdateIndex() {
  if (!context_.topology->HasFeature(kLocalIndexFeature)) co_return false;
  if (!is_loaded_) {
    CO_RETURN_IF_ERROR(co_await index_.Load());
    is_loaded_ = true;
    // All nodes get a new index at once, and a build starts with a burst of page faults. So they
    // start in turn (journal/peak-season.md).
    if (index_.GetRuns() == nullptr) {
      co_await SleepFor(
          context_.runtime.clock,
          context_.GetStartRank() * context_.options.index.idle_delay / kStartsPerDelay);
    }
  }
  if (!context_.store.IsMaintenanceStarted()) co_return false;
  ForgetDeletedParts();
  Batch batch = SelectBatch();
  if (schedule_.has_buffered_batches && resources_.is_buffer_in_use && !batch.parts.empty()) {
    batch = {};  // Its parts would stay pinned during the wait.
    while (resources_.is_buffer_in_use) co_await resources_.buffer_released.Wait();
    batch = SelectBatch();
  }
  Status status;
  if (!batch.parts.empty()) status = co_await AddBatch(std::exchange(batch.parts, {}));
  status.Update(co_await index_.Compact(status.ok() && batch.has_backlog));
  if (status.ok() && !batch.has_backlog && read_failures_.empty()) {
    built_replica_ids_ = std::move(batch.replica_ids);
  }
  const bool has_purge = completed_purge_number_ < requested_purge_number_;
  if (has_purge) status.Update(co_await RunRequestedPurge());
  CO_RETURN_IF_ERROR(status);
  co_return batch.has_backlog || has_purge;
}

Status IndexUpdater::RemoveErasedValues(uint64_t purge_number) {
  if (completed_purge_number_ >= purge_number) return OkStatus();
  requested_purge_number_ = std::max(requested_purge_number_, purge_number);
  return MakeError(StatusCode::kUnavailable, "an index is being rewritten (step {}){}{}",
                   index_.GetStepCount(), last_error_.ok() ? "" : ": ", GetMessage(last_error_));
}

// A seeding replica may lack erasures. Its parts are indexed again, like those of no replica.
Task<Status> IndexUpdater::RunRequestedPurge() {
  const uint64_t purge_number = requested_purge_number_;
  std::vector<std::shared_ptr<const ErasureSet>> erasure_sets;
  std::set<ReplicaId> replica_ids;
  for (const ShardState* state : context_.shard_states) {
    if (state->IsRetired() || state->IsSeeding()) continue;
    CO_ASSIGN_OR_RETURN(auto erasures, state->GetErasures(state->GetHashRange()));
    if (erasures != nullptr) erasure_sets.push_back(std::move(erasures));
    replica_ids.insert(state->GetReplicaId());
  }
  auto has_erasure = [erasure_sets = std::move(erasure_sets)](uint64_t hash) {
    return std::ranges::any_of(erasure_sets, [hash](const auto& erasures) {
      return erasures->MayCover({hash, hash}, TimeRange());
    });
  };
  auto find_part = [this, &replica_ids](PartId id) -> std::shared_ptr<const Part> {
    for (const ShardState* state : context_.shard_states) {
      if (state->IsRetired() || !replica_ids.contains(state->GetReplicaId())) continue;
      const LivePart* const part = state->GetIndex().FindPart(id);
      if (part != nullptr && part->stored) return part->stored->part;
    }
    return nullptr;
  };
  CO_RETURN_IF_ERROR(co_await index_.RemoveShipments(std::move(has_erasure), std::move(find_part)));
  completed_purge_number_ = purge_number;
  co_return OkStatus();
}

Task<Status> IndexUpdater::AddBatch(LocalIndex::PartList parts) {
  if (schedule_.has_buffered_batches) {
    WAYBILL_CHECK(!resources_.is_buffer_in_use);
    resources_.is_buffer_in_use = true;
  }
  const absl::Cleanup release_buffer = [this] {
    if (!schedule_.has_buffered_batches) return;
    resources_.is_buffer_in_use = false;
    resources_.buffer_released.NotifyAll();
  };
  std::optional<PartId> failed_part;
  const Status status = co_await index_.AddParts(parts, failed_part);
  if (failed_part) {
    report_read_error_(*failed_part, status);
    const auto part =
        std::ranges::find(parts, *failed_part, [](const auto& part) { return part->GetInfo().id; });
    WAYBILL_CHECK(part != parts.end());
    read_failures_[*failed_part] = {
        *part, context_.GetTime() + kDelaysPerRetry * context_.options.index.idle_delay, status};
  } else if (status.ok()) {
    for (const auto& part : parts) read_failures_.erase(part->GetInfo().id);
  }
  co_return status;
}

bool IndexUpdater::IsBuilt() const {
  return built_replica_ids_ &&
         std::ranges::all_of(context_.shard_states, [this](const ShardState* state) {
           return state->IsRetired() || built_replica_ids_->contains(state->GetReplicaId());
         });
}

// It visits every part, so it is rare.
void IndexUpdater::ForgetDeletedParts() {
  const TimePoint now = context_.GetTime();
  if (now < next_cleanup_time_ && !context_.IsPurgeWaiting()) return;
  next_cleanup_time_ = now + kDelaysPerCleanup * context_.options.index.idle_delay;
  // A stored part may belong to a replica that has yet to load its manifest.
  index_.RemoveParts(
      [this](PartId id) { return context_.store.HasPart(id) || IsKnownPart(context_, id); });
  std::erase_if(read_failures_, [now](const auto& element) {
    return element.second.retry_time <= now || element.second.part.expired();
  });
}

bool IndexUpdater::IsCovered(const PartIndex::Day& day) const {
  return reset_count_ == index_.GetResetCount() && covered_revisions_.contains(day.revision);
}

PartIndex::PartList IndexUpdater::ListUncoveredParts(const ShardState& state) const {
  PartIndex::PartList parts;
  for (const auto& [key, part] : state.GetIndex().GetInsertParts()) parts.push_back(part);
  for (const auto& [day_key, day] : state.GetIndex().GetDays()) {
    if (IsCovered(day)) continue;
    for (const LivePart* part : day.parts) {
      if (part->entry.level > 0 && index_.FindPart(part->entry.part) == nullptr)
        parts.push_back(part);
    }
  }
  return parts;
}

void IndexUpdater::FillStatus(proto::IndexStatusResponse::Index& status) const {
  status.set_byte_count(index_.GetByteCount());
  status.set_is_built(IsBuilt());
  Status error = last_error_;
  if (!read_failures_.empty()) error.Update(read_failures_.begin()->second.error);
  status.mutable_error()->assign(GetMessage(error));
  uint64_t row_count = 0;
  uint64_t uncovered_row_count = 0;
  for (const ShardState* state : context_.shard_states) {
    if (state->IsRetired()) continue;
    for (const auto& [id, part] : state->GetIndex().GetParts())
      row_count += part.entry.part.row_count;
    for (const LivePart* part : ListUncoveredParts(*state))
      uncovered_row_count += part->entry.part.row_count;
  }
  status.set_row_count(row_count);
  status.set_indexed_row_count(row_count - uncovered_row_count);
}

IndexUpdater::Batch IndexUpdater::SelectBatch() {
  struct Candidate {
    std::shared_ptr<const Part> part;
    bool is_due = false;
  };
  if (std::exchange(reset_count_, index_.GetResetCount()) != index_.GetResetCount()) {
    covered_revisions_.clear();
    built_replica_ids_.reset();
  }
  Batch batch;
  const TimePoint now = context_.GetTime();
  std::set<uint64_t> covered_revisions;
  std::map<PartId, Candidate> candidates;
  size_t due_count = 0;
  for (const ShardState* state : context_.shard_states) {
    if (state->IsRetired()) continue;
    const bool is_built = built_replica_ids_ && built_replica_ids_->contains(state->GetReplicaId());
    if (state->IsCaughtUp()) batch.replica_ids.insert(state->GetReplicaId());
    for (const auto& [day_key, day] : state->GetIndex().GetDays() | std::views::reverse) {
      // The older days are left to later batches.
      if (due_count > kMaxBatchPartCount && !IsCovered(day)) continue;
      const bool is_idle = now - day.last_insert_time >= context_.options.index.idle_delay;
      bool is_covered = true;
      for (const LivePart* part : IsCovered(day) ? std::span<const LivePart* const>() : day.parts) {
        if (part->entry.level == 0 || index_.FindPart(part->entry.part) != nullptr) continue;
        is_covered = false;
        if (!part->stored) continue;
        for (auto& source : index_.ListSources(part->stored->part)) {
          const auto failure = read_failures_.find(source->GetInfo().id);
          if (failure != read_failures_.end() && failure->second.part.lock() == source) continue;
          Candidate& candidate = candidates[source->GetInfo().id];
          candidate.part = std::move(source);
          if (candidate.is_due) continue;
          // A retired source stays on the disk until it is indexed.
          candidate.is_due = (candidate.part != part->stored->part && context_.IsPurgeWaiting()) ||
                             is_idle || now - part->listed_time >= schedule_.max_part_age ||
                             !is_built;
          due_count += candidate.is_due;
        }
      }
      if (is_covered) covered_revisions.insert(day.revision);
    }
  }
  covered_revisions_ = std::move(covered_revisions);

  uint64_t row_count = 0;
  for (const auto& [id, candidate] : candidates) row_count += candidate.part->GetInfo().row_count;
  for (auto& [id, candidate] : candidates) {
    if (candidate.is_due || row_count >= schedule_.max_waiting_row_count) {
      batch.parts.push_back(std::move(candidate.part));
    }
  }
  if (index_.GetRuns() == nullptr && batch.parts.size() < schedule_.min_part_count)
    batch.parts.clear();
  // Most reads concern the newest days. Adjacent days also get close part numbers, which are
  // smaller to store.
  std::ranges::stable_sort(batch.parts, std::greater(),
                           [](const auto& part) { return part->GetInfo().time_range.last; });
  size_t part_count = 0;
  row_count = 0;
  for (uint64_t buffer_bytes = 0; part_count < std::min(batch.parts.size(), kMaxBatchPartCount) &&
                                  row_count < schedule_.max_batch_row_count &&
                                  buffer_bytes < kMaxBatchBufferBytes;) {
    const PartInfo& info = batch.parts[part_count++]->GetInfo();
    row_count += info.row_count;
    buffer_bytes += std::min(info.byte_count, kMaxBufferBytes);
  }
  batch.has_backlog = part_count < batch.parts.size();
  if (batch.has_backlog) built_replica_ids_.reset();
  batch.parts.resize(part_count);
  return batch;
}

}  // namespace waybill
