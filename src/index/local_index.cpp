#include "index/local_index.h"

#include <algorithm>
#include <set>

#include "common/log.h"

namespace waybill {
namespace {

// A build of 27,000 batches rewrites a posting 7 times, and would 22 times with a ratio of 1.
constexpr RunMergePolicy kBacklogMergePolicy{.max_run_count = 12, .cost_ratio = 8};

}  // namespace

const IndexedPart* LocalIndex::FindPart(const PartInfo& info) const {
  const auto part = parts_.find(info.id);
  const bool is_covered = part != parts_.end() && part->second.checksum == info.checksum &&
                          !pending_sources_.contains(info.id);
  return is_covered ? &part->second : nullptr;
}

uint64_t LocalIndex::GetByteCount() const {
  uint64_t byte_count = 0;
  for (const CatalogRun& run : catalog_runs_) byte_count += run.info.byte_count;
  return byte_count;
}

LocalIndex::PartList LocalIndex::ListSources(const std::shared_ptr<const Part>& part) const {
  if (FindPart(part->GetInfo()) != nullptr) return {};
  const auto pending = pending_sources_.find(part->GetInfo().id);
  return pending == pending_sources_.end() ? PartList{part} : pending->second;
}

void LocalIndex::InheritCoverage(const PartList& inputs, std::span<const PartInfo> outputs) {
  std::map<PartId, std::shared_ptr<const Part>> sources;
  for (const auto& input : inputs) {
    for (const auto& source : ListSources(input)) sources.emplace(source->GetInfo().id, source);
  }
  uint64_t source_row_count = 0;
  uint64_t output_row_count = 0;
  for (const auto& [id, source] : sources) source_row_count += source->GetInfo().row_count;
  for (const PartInfo& output : outputs) output_row_count += output.row_count;
  // Indexing the outputs instead costs little more, and pins nothing.
  if (2 * source_row_count > output_row_count) return;
  for (const PartInfo& output : outputs) {
    if (!parts_.try_emplace(output.id, IndexedPart::FromInfo(output, 0)).second) continue;
    for (const auto& [id, source] : sources) pending_sources_[output.id].push_back(source);
  }
  needs_store_ |= sources.empty();
}

void LocalIndex::RemoveParts(absl::FunctionRef<bool(PartId)> is_live) {
  for (auto part = parts_.begin(); part != parts_.end();) {
    if (is_live(part->first)) {
      ++part;
      continue;
    }
    pending_sources_.erase(part->first);
    part = parts_.erase(part);
  }
}

std::vector<IndexedPart> LocalIndex::ListParts(bool includes_pending) const {
  std::vector<IndexedPart> parts;
  parts.reserve(parts_.size());
  for (const auto& [id, part] : parts_) {
    if (includes_pending || !pending_sources_.contains(id)) parts.push_back(part);
  }
  return parts;
}

Task<Status> LocalIndex::Load() {
  CO_ASSIGN_OR_RETURN(LoadedIndex loaded, co_await files_.LoadIndex());
  WAYBILL_CHECK(runs_ == nullptr);
  catalog_runs_ = std::move(loaded.catalog.runs);
  for (const CatalogRun& run : catalog_runs_) {
    last_run_number_ = std::max(last_run_number_, run.number);
  }
  if (!loaded.runs.empty()) {
    runs_ = std::make_shared<IndexRuns::element_type>(std::move(loaded.runs));
    for (const IndexedPart& part : loaded.catalog.parts) parts_.emplace(part.id, part);
  }
  last_part_number_ = loaded.catalog.last_part_number;
  ++generation_;
  needs_cleanup_ = true;
  co_return OkStatus();
}

Task<Status> LocalIndex::AddParts(PartList parts, std::optional<PartId>& failed_part) {
  RunInput input{.number = ++last_run_number_,
                 .max_resident_bytes = GetMaxResidentBytes(catalog_runs_)};
  uint64_t row_count = 0;
  for (const auto& part : parts) {
    input.parts.push_back({part, ++last_part_number_});
    input.kept_parts.push_back(IndexedPart::FromInfo(part->GetInfo(), last_part_number_));
    row_count += part->GetInfo().row_count;
  }
  const std::vector<IndexedPart> added_parts = input.kept_parts;
  parts.clear();
  const StatusOr<BuiltRun> run = co_await files_.BuildRun(std::move(input), failed_part);

  std::set<PartId> done_ids;
  if (run.ok()) {
    ReplaceRuns(catalog_runs_.size(), &*run, row_count);
    for (const IndexedPart& part : added_parts) {
      parts_[part.id] = part;
      pending_sources_.erase(part.id);
      done_ids.insert(part.id);
    }
  }
  for (auto pending = pending_sources_.begin(); pending != pending_sources_.end();) {
    auto& [id, sources] = *pending;
    std::erase_if(sources, [&](const auto& part) { return done_ids.contains(part->GetInfo().id); });
    // After any failure the outputs are indexed themselves, so that no input stays pinned.
    if (!run.ok()) parts_.erase(id);
    pending = sources.empty() || !run.ok() ? pending_sources_.erase(pending) : std::next(pending);
  }
  needs_cleanup_ |= !run.ok();
  co_return run.status();
}

Task<Status> LocalIndex::Compact(bool has_backlog) {
  if (runs_ != nullptr && std::ranges::any_of(*runs_, &IndexRun::IsDamaged)) {
    LogWarning("rebuilding a damaged index", {{"path", files_.GetDirectory()}});
    ForgetAllParts();
  }
  uint64_t live_row_count = 0;
  for (const auto& [id, part] : parts_) live_row_count += part.row_count;
  if (parts_.empty() && runs_ != nullptr) ReplaceRuns(0, nullptr, 0);
  // A merge may take long, and a restart should not lose the run before it.
  CO_RETURN_IF_ERROR(co_await StoreChanges());
  const size_t first_index =
      PlanMerge(live_row_count, has_backlog ? kBacklogMergePolicy : RunMergePolicy{kMaxRunCount});
  if (first_index == catalog_runs_.size()) co_return OkStatus();
  Status status = co_await MergeRuns(first_index);
  needs_cleanup_ = true;
  status.Update(co_await StoreChanges());
  co_return status;
}

Task<Status> LocalIndex::RemoveShipments(
    std::function<bool(uint64_t hash)> is_removed,
    std::function<std::shared_ptr<const Part>(PartId)> find_part) {
  RemoveParts([&](PartId id) { return find_part(id) != nullptr; });
  ++reset_count_;
  if (runs_ == nullptr || parts_.empty()) co_return co_await Clear();
  const auto removed_hashes = std::make_shared<std::set<uint64_t>>();
  RunInput input{.number = ++last_run_number_,
                 .runs = *runs_,
                 .kept_parts = ListParts(/*includes_pending=*/true)};
  input.extra_filter = [removed_hashes, is_removed](std::vector<IndexValue>& values) {
    std::erase_if(values, [&](const IndexValue& value) {
      if (!is_removed(value.hash)) return false;
      removed_hashes->insert(+value.hash);
      return true;
    });
  };
  uint64_t row_count = 0;
  for (const IndexedPart& part : input.kept_parts) row_count += part.row_count;
  std::optional<PartId> failed_part;
  const StatusOr<BuiltRun> run = co_await files_.BuildRun(std::move(input), failed_part);
  if (!run.ok()) {
    LogWarning("rebuilding an index that cannot be rewritten without the erased values",
               {{"path", files_.GetDirectory()}, {"error", run.status()}});
    co_return co_await Clear();
  }
  if (!removed_hashes->empty()) {
    const std::vector hashes(removed_hashes->begin(), removed_hashes->end());
    std::set<PartId> unaffected_ids;  // A merge's output from now on is not among them.
    for (const IndexedPart& indexed : ListParts(/*includes_pending=*/true)) {
      std::shared_ptr<const Part> part = find_part(indexed.id);
      if (part != nullptr && !co_await files_.MayHaveShipments(std::move(part), hashes)) {
        unaffected_ids.insert(indexed.id);
      }
    }
    RemoveParts([&](PartId id) { return unaffected_ids.contains(id); });
    ++reset_count_;
  }
  ReplaceRuns(0, &*run, row_count);
  co_return co_await StoreChanges();
}

Task<Status> LocalIndex::Clear() {
  ForgetAllParts();
  ReplaceRuns(0, nullptr, 0);
  needs_cleanup_ = true;
  return StoreChanges();
}

void LocalIndex::ForgetAllParts() {
  parts_.clear();
  pending_sources_.clear();
  ++reset_count_;
}

// If a merge does not fit on the disk, the runs after its first one are merged by themselves.
size_t LocalIndex::PlanMerge(uint64_t live_row_count, RunMergePolicy policy) const {
  size_t first_index = PlanRunMerge(catalog_runs_, live_row_count, policy);
  while (first_index < catalog_runs_.size() &&
         !files_.CheckRunFits({.runs = {runs_->begin() + ptrdiff_t(first_index), runs_->end()}})
              .ok()) {
    ++first_index;
    // Only a merge of all runs recounts the obsolete rows.
    first_index += PlanRunMerge(std::span(catalog_runs_).subspan(first_index),
                                /*live_row_count=*/UINT64_MAX / 2, policy);
  }
  return first_index;
}

Task<Status> LocalIndex::MergeRuns(size_t first_index) {
  RunInput input{.number = ++last_run_number_,
                 .runs = {runs_->begin() + ptrdiff_t(first_index), runs_->end()},
                 .kept_parts = ListParts(/*includes_pending=*/true),
                 .max_resident_bytes = GetMaxResidentBytes(catalog_runs_)};
  uint64_t row_count = 0;
  if (first_index == 0) {
    for (const IndexedPart& part : input.kept_parts) row_count += part.row_count;
  } else {
    for (const CatalogRun& run : std::span(catalog_runs_).subspan(first_index)) {
      row_count += run.row_count;
    }
  }
  std::optional<PartId> failed_part;
  CO_ASSIGN_OR_RETURN(const BuiltRun run, co_await files_.BuildRun(std::move(input), failed_part));
  ReplaceRuns(first_index, &run, row_count);
  co_return OkStatus();
}

void LocalIndex::ReplaceRuns(size_t first_index, const BuiltRun* new_run, uint64_t row_count) {
  std::vector<std::shared_ptr<const IndexRun>> runs;
  for (size_t index = 0; index < catalog_runs_.size(); ++index) {
    (index < first_index ? runs : retired_runs_).push_back((*runs_)[index]);
  }
  catalog_runs_.resize(first_index);
  if (new_run != nullptr) {
    AppendRun(catalog_runs_, {new_run->number, new_run->run->GetInfo(), row_count});
    runs.push_back(new_run->run);
  }
  runs_ = runs.empty() ? nullptr : std::make_shared<IndexRuns::element_type>(std::move(runs));
  ++generation_;
  needs_store_ = true;
  needs_cleanup_ |= !retired_runs_.empty();
}

// The stored catalog may name the retired runs until it has been replaced.
Task<Status> LocalIndex::StoreChanges() {
  // Without runs, the cleanup removes the catalog, which needs no free space.
  if (std::exchange(needs_store_, false) && !catalog_runs_.empty()) {
    const Status status =
        co_await files_.StoreCatalog({.runs = catalog_runs_,
                                      .parts = ListParts(/*includes_pending=*/false),
                                      .last_part_number = last_part_number_});
    needs_store_ |= !status.ok();
    CO_RETURN_IF_ERROR(status);
  }
  if (!needs_cleanup_) co_return OkStatus();
  CO_RETURN_IF_ERROR(
      co_await files_.RemoveOtherRuns(catalog_runs_, std::exchange(retired_runs_, {})));
  needs_cleanup_ = false;
  co_return OkStatus();
}

}  // namespace waybill
