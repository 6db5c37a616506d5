#include "backup/entry_attacher.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>
#include <utility>

#include "common/log.h"
#include "manifest/attach.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

// One part is copied or rewritten while others reach the peers.
constexpr int kConcurrentEntryCount = 4;
// An update visits every entry. An outdated one only wastes a copy.
constexpr Duration kUpdateInterval = 200ms;

}  // namespace

EntryAttacher::EntryAttacher(const BackupTaskContext& context,
                             const proto::BackupTaskRequest& request, RestoreRules rules)
    : context_(context), request_(request), rules_(std::move(rules)) {
  source_->should_stop = [this] { return request_.should_stop() || HasMissedErasure(); };
}

// An attach outlives a cancelled task.
EntryAttacher::~EntryAttacher() {
  source_->should_stop = [] { return true; };
}

StatusOr<std::shared_ptr<Replica>> EntryAttacher::FindReplica() const {
  ASSIGN_OR_RETURN(const ShardState* const state,
                   context_.FindState(FromProto(request_.range().hash_range()), 0));
  return context_.replicas.FindReplica(state->GetShardId());
}

StatusOr<std::shared_ptr<const ErasureSet>> EntryAttacher::GetShardErasures() const {
  const HashRange hash_range = FromProto(request_.range().hash_range());
  ASSIGN_OR_RETURN(const ShardState* const state, context_.FindState(hash_range, 0));
  return state->GetErasures(hash_range);
}

RestoreRules EntryAttacher::MakeRules(const std::shared_ptr<const ErasureSet>& erasures) const {
  if (erasures == nullptr) return rules_;
  if (rules_.erasures == nullptr) return {rules_.origin, erasures};
  return {rules_.origin, std::make_shared<ErasureSet>(*rules_.erasures, *erasures)};
}

bool EntryAttacher::HasMissedErasure() const {
  const auto erasures = GetShardErasures();
  if (!erasures.ok()) return true;
  return *erasures != nullptr && std::ranges::any_of(copies_, [&](const Copy& copy) {
    return (*erasures)->MayCover(copy.hash_range, copy.time_range,
                                 {.first = copy.erasure_version + 1});
  });
}

// Such a part shares no row with the backup's other entries. Its own entry may follow the
// checkpoint, and is then inserted, which counts its rows.
void EntryAttacher::FindAttachedParts(const std::vector<PartInfo>& backup_parts) {
  const auto replica = FindReplica();
  if (!replica.ok()) return;
  std::map<ContentKey, TimeRange> backup_times;
  for (const PartInfo& part : backup_parts) backup_times[GetContentKey(part)] = part.time_range;
  for (const auto& [id, entry] : (*replica)->GetState().GetManifest().GetEntries()) {
    const auto match = backup_times.find(GetContentKey(entry.part));
    if (match == backup_times.end() || match->second != entry.part.time_range ||
        entry.insert_versions.first <= request_.start_version() ||
        entry.level < kAttachedPartLevel) {
      continue;
    }
    source_->occupied.AddAttachedPart(id);
    attached_keys_->insert(match->first);
  }
}

EntryPredicate EntryAttacher::MakePredicate() {
  const auto replica = FindReplica();
  if (!replica.ok() || !context_.node.topology->HasFeature(kAttachFeature)) return nullptr;
  if (const TimePoint now = context_.node.GetTime(); update_time_ < now - kUpdateInterval) {
    update_time_ = now;
    source_->occupied.Update((*replica)->GetState().GetManifest());
  }
  return
      [occupied = source_->occupied, attached_keys = attached_keys_](const ManifestEntry& entry) {
        return !HasErasureRows(entry.part) && !attached_keys->contains(GetContentKey(entry.part)) &&
               !occupied.Overlaps(entry.visible_range, entry.part.time_range);
      };
}

Task<std::vector<BackupEntry>> EntryAttacher::AttachEntries(std::vector<BackupEntry> entries) {
  had_complete_counts_ = context_.response.has_complete_counts();
  std::deque<BackupEntry> queue(entries.begin(), entries.end());
  std::vector<BackupEntry> failed_entries;
  TaskGroup workers;
  for (int count = 0; count < kConcurrentEntryCount; ++count) {
    workers.Spawn(RunWorker(queue, failed_entries));
  }
  co_await workers.WaitForAll();
  co_return failed_entries;
}

Task<> EntryAttacher::RunWorker(std::deque<BackupEntry>& queue,
                                std::vector<BackupEntry>& failed_entries) {
  while (!queue.empty()) {
    const BackupEntry entry = queue.front();
    queue.pop_front();
    const Status status = co_await AttachEntry(entry);
    if (status.ok()) continue;
    failed_entries.push_back(entry);
    if (request_.should_stop()) continue;
    LogInfo("a restore inserts a part that it could not attach",
            {{"part", entry.entry.part.id}, {"cause", status}});
  }
}

Task<Status> EntryAttacher::AttachEntry(BackupEntry entry) {
  if (request_.should_stop()) co_return absl::CancelledError("the task was stopped");
  CO_ASSIGN_OR_RETURN(const auto erasures, GetShardErasures());
  const RestoreRules rules = MakeRules(erasures);
  const auto copy =
      copies_.insert(copies_.end(), {entry.entry.visible_range, entry.entry.part.time_range,
                                     erasures == nullptr ? 0 : erasures->GetVersion()});
  const absl::Cleanup remove_copy = [this, copy] { copies_.erase(copy); };
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<DownloadedParts> download,
                      co_await DownloadEntry(context_, entry, rules));
  if (request_.should_stop()) co_return absl::CancelledError("the task was stopped");
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Replica> replica, FindReplica());
  StagedParts staged = download->TakeParts();
  uint64_t row_count = 0;
  for (const PartInfo& part : staged.parts) row_count += part.row_count;
  proto::BackupTaskResponse& response = context_.response;
  if (row_count > 0) {
    ++attach_count_;
    response.clear_has_complete_counts();
    const Attacher::Result result =
        co_await replica->GetAttacher().AttachParts(source_, std::move(staged));
    has_unknown_outcome_ |= result.may_have_committed && !result.status.ok();
    response.set_has_complete_counts(--attach_count_ == 0 && had_complete_counts_ &&
                                     !has_unknown_outcome_);
    CO_RETURN_IF_ERROR(result.status);
  }
  proto::BackupCounts& counts = *response.mutable_counts();
  counts.set_inserted_count(counts.inserted_count() + row_count);
  // As in a write, the erased rows count as duplicates.
  const uint64_t erased_count = download->GetErasedRowCount();
  counts.set_duplicate_count(counts.duplicate_count() + erased_count);
  counts.set_erased_count(counts.erased_count() + erased_count);
  counts.set_expired_count(counts.expired_count() + download->GetSourceRowCount() - row_count -
                           erased_count);
  co_return OkStatus();
}

}  // namespace waybill
