#include "replica/state/erasure_index.h"

#include "part/erased_rows.h"

namespace waybill {
namespace {

// Whether the rows of entry were all in the manifest of version. A recovery lists the entries of
// earlier epochs one record after the other.
bool IsReplacement(const ManifestEntry& entry, LogIndex version) {
  const LogIndex insert_version = entry.insert_versions.last;
  return version != 0 && insert_version <= version && GetEpoch(insert_version) == GetEpoch(version);
}

}  // namespace

void ErasureIndex::InheritRuns(const ErasureIndex& predecessor) {
  for (const auto& [id, part] : predecessor.parts_) {
    if (part.run) retired_runs_.emplace(id, part.run);
  }
  lost_runs_.insert(predecessor.lost_runs_.begin(), predecessor.lost_runs_.end());
  has_changed_ |= !retired_runs_.empty();
}

void ErasureIndex::AddPart(const LivePart& part) {
  if (!HasErasureRows(part.entry.part)) return;
  auto inherited = retired_runs_.extract(part.entry.part.id);
  parts_[part.entry.part.id] = {&part, inherited ? std::move(inherited.mapped()) : nullptr};
  has_changed_ = true;
}

void ErasureIndex::RemovePart(PartId id) {
  auto removed = parts_.extract(id);
  if (!removed) return;
  if (removed.mapped().run && !removed.mapped().part->stored) lost_runs_[id] = removed.mapped().run;
  if (removed.mapped().run) retired_runs_.emplace(id, std::move(removed.mapped().run));
  std::erase(missing_parts_, removed.mapped().part);
  has_changed_ = true;
}

void ErasureIndex::AttachPart(const LivePart& part) {
  if (!HasErasureRows(part.entry.part)) return;
  PartRun& entry = parts_.at(part.entry.part.id);
  if (entry.run) return;
  if (!part.stored->part->GetMemoryBytes().empty()) {
    entry.run = ReadErasureRun(*part.stored->part).value_or(nullptr);
  }
  if (!entry.run) return load_needed_.NotifyAll();
  // Within an edit, FinishEdit follows.
  if (!has_changed_) UpdateSet();
}

void ErasureIndex::FinishEdit(LogIndex version) {
  if (!has_changed_ && missing_parts_.empty()) complete_version_ = version;
  version_ = version;
  if (std::exchange(has_changed_, false)) UpdateSet();
}

std::vector<const LivePart*> ErasureIndex::ListUnloadedParts() const {
  std::vector<const LivePart*> parts;
  for (const auto& [id, entry] : parts_) {
    if (!entry.run && entry.part->stored) parts.push_back(entry.part);
  }
  return parts;
}

std::vector<PartId> ErasureIndex::ListPartIds() const {
  std::vector<PartId> ids;
  ids.reserve(parts_.size());
  for (const auto& [id, entry] : parts_) ids.push_back(id);
  return ids;
}

void ErasureIndex::SetRun(PartId id, std::shared_ptr<const ErasureRun> run) {
  const auto entry = parts_.find(id);
  if (entry == parts_.end()) return;
  entry->second.run = std::move(run);
  UpdateSet();
}

void ErasureIndex::UpdateSet() {
  missing_parts_.clear();
  std::vector<std::shared_ptr<const ErasureRun>> runs;
  for (const auto& [id, entry] : parts_) {
    if (entry.run) {
      runs.push_back(entry.run);
    } else if (!IsReplacement(entry.part->entry, complete_version_)) {
      missing_parts_.push_back(entry.part);
    }
  }
  if (missing_parts_.empty()) complete_version_ = version_;
  if (runs.size() == parts_.size()) retired_runs_.clear();
  for (const auto& [id, run] : retired_runs_) runs.push_back(run);
  set_ = runs.empty() ? nullptr : std::make_shared<const ErasureSet>(std::move(runs));
}

const LivePart* ErasureIndex::FindMissingPart(HashRange hash_range) const {
  for (const LivePart* part : missing_parts_) {
    if (part->entry.visible_range.Overlaps(hash_range)) return part;
  }
  return nullptr;
}

std::shared_ptr<const ErasureSet> ErasureIndex::MakeLostSet(const std::set<PartId>& ids) const {
  std::vector<std::shared_ptr<const ErasureRun>> runs;
  for (const auto& [id, run] : lost_runs_) {
    if (ids.contains(id)) runs.push_back(run);
  }
  return runs.empty() ? nullptr : std::make_shared<const ErasureSet>(std::move(runs));
}

}  // namespace waybill
