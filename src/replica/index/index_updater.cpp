#include "replica/index/index_updater.h"

#include <algorithm>

#include "common/log.h"
#include "runtime/backoff.h"
#include "storage/layout.h"

namespace waybill {
namespace {

// Each open part of a batch takes a descriptor, a read buffer and its dictionary.
constexpr size_t kMaxBatchPartCount = 32;
// In units of IndexOptions::idle_delay.
constexpr int kPollsPerDelay = 8;
constexpr int kDelaysPerCleanup = 4;
constexpr int kDelaysPerRetry = 40;

}  // namespace

IndexUpdater::IndexUpdater(NodeContext& context, const std::string& name,
                           std::shared_ptr<const IndexKind> kind, IndexSchedule schedule)
    : context_(context),
      schedule_(schedule),
      index_(IndexFiles(context.runtime, context.store.GetDiskSpace(), context.directory_guard,
                        JoinPath(JoinPath(context.data_directory, kIndexesDirectoryName), name),
                        std::move(kind), context.options.index.bytes_per_second)) {
  tasks_.Spawn(RunUpdates());
}

Task<> IndexUpdater::RunUpdates() {
  const Duration delay = context_.options.index.idle_delay;
  Backoff backoff(delay / kPollsPerDelay, delay * kDelaysPerRetry);
  while (true) {
    const StatusOr<bool> has_backlog = co_await UpdateIndex();
    if (has_backlog.ok()) {
      backoff.Reset();
      if (*has_backlog) continue;
    } else if (!context_.store.GetDiskSpace().IsFull()) {
      LogWarning("updating an index will be retried", {{"error", has_backlog.status()}});
    }
    co_await SleepFor(context_.runtime.clock,
                      has_backlog.ok() ? delay / kPollsPerDelay : backoff.GetNextDelay());
  }
}

Task<StatusOr<bool>> IndexUpdater::UpdateIndex() {
  if (!is_loaded_) CO_RETURN_IF_ERROR(co_await index_.Load());
  is_loaded_ = true;
  if (!context_.store.IsMaintenanceStarted()) co_return false;
  ForgetDeletedParts();
  Batch batch = SelectBatch();
  Status status;
  if (!batch.parts.empty()) {
    std::optional<PartId> failed_part;
    status = co_await index_.AddParts(std::move(batch.parts), failed_part);
    if (failed_part) {
      retry_times_[*failed_part] =
          context_.GetTime() + kDelaysPerRetry * context_.options.index.idle_delay;
    }
  }
  status.Update(co_await index_.Compact(status.ok() && batch.has_backlog));
  CO_RETURN_IF_ERROR(status);
  co_return batch.has_backlog;
}

// It visits every part, so it is rare.
void IndexUpdater::ForgetDeletedParts() {
  const TimePoint now = context_.GetTime();
  if (now < next_cleanup_time_) return;
  next_cleanup_time_ = now + kDelaysPerCleanup * context_.options.index.idle_delay;
  // A stored part may belong to a replica that has yet to load its manifest.
  index_.RemoveParts(
      [this](PartId id) { return context_.store.HasPart(id) || IsKnownPart(context_, id); });
  std::erase_if(retry_times_, [now](const auto& element) { return element.second <= now; });
}

IndexUpdater::Batch IndexUpdater::SelectBatch() {
  struct Candidate {
    std::shared_ptr<const Part> part;
    bool is_due = false;
  };
  if (std::exchange(reset_count_, index_.GetResetCount()) != index_.GetResetCount()) {
    covered_revisions_.clear();
  }
  const TimePoint now = context_.GetTime();
  std::map<DayKey, uint64_t> covered_revisions;
  std::map<PartId, Candidate> candidates;
  for (const ShardState* state : context_.shard_states) {
    if (state->IsRetired()) continue;
    for (const auto& [day_key, day] : state->GetIndex().GetDays()) {
      const DayKey key(state->GetShardId(), state->GetReplicaId(), day_key);
      const auto known = covered_revisions_.find(key);
      const bool is_unchanged = known != covered_revisions_.end() && known->second == day.revision;
      const bool is_idle = now - day.last_insert_time >= context_.options.index.idle_delay;
      bool is_covered = true;
      for (const LivePart* part : is_unchanged ? std::span<const LivePart* const>() : day.parts) {
        if (part->entry.level == 0 || index_.FindPart(part->entry.part) != nullptr) continue;
        is_covered = false;
        if (!part->stored) continue;
        for (auto& source : index_.ListSources(part->stored->part)) {
          if (retry_times_.contains(source->GetInfo().id)) continue;
          Candidate& candidate = candidates[source->GetInfo().id];
          candidate.part = std::move(source);
          candidate.is_due |= is_idle || now - part->listed_time >= schedule_.max_part_age;
        }
      }
      if (is_covered) covered_revisions.emplace(key, day.revision);
    }
  }
  covered_revisions_ = std::move(covered_revisions);

  uint64_t row_count = 0;
  for (const auto& [id, candidate] : candidates) row_count += candidate.part->GetInfo().row_count;
  Batch batch;
  for (auto& [id, candidate] : candidates) {
    if (candidate.is_due || row_count >= schedule_.max_waiting_row_count) {
      batch.parts.push_back(std::move(candidate.part));
    }
  }
  if (index_.GetRuns() == nullptr && batch.parts.size() < schedule_.min_part_count) return {};
  // Most reads concern the newest days. Adjacent days also get close part numbers, which are
  // smaller to store.
  std::ranges::stable_sort(batch.parts, std::greater(),
                           [](const auto& part) { return part->GetInfo().time_range.last; });
  size_t part_count = 0;
  for (row_count = 0; part_count < std::min(batch.parts.size(), kMaxBatchPartCount) &&
                      row_count < schedule_.max_batch_row_count;) {
    row_count += batch.parts[part_count++]->GetInfo().row_count;
  }
  batch.has_backlog = part_count < batch.parts.size();
  batch.parts.resize(part_count);
  return batch;
}

}  // namespace waybill
