#include "manifest/shard_metadata.h"

#include <algorithm>
#include <set>

#include "manifest/event_count.h"

namespace waybill {
namespace {

// Entries below this level are normally merged away within a few checkpoint rounds.
constexpr uint32_t kYoungLevelLimit = 3;
// Late events leave young entries that are never merged. These limits keep room for inserts in the
// header page, and bound its size.
constexpr size_t kMaxHeaderEntryCountForMerges = 512;
constexpr size_t kMaxHeaderEntryCount = 2048;

uint32_t GetHashedPageNumber(PartId id) {
  return 1 + HashPartId(id) % ShardMetadata::kHashedPageCount;
}

uint32_t ChoosePageNumber(const ManifestEntry& entry, uint32_t header_level_limit) {
  return entry.level < header_level_limit ? ShardMetadata::kHeaderPageNumber
                                          : GetHashedPageNumber(entry.part.id);
}

}  // namespace

uint64_t GetVisibleShare(const ManifestEntry& entry, uint64_t count) {
  if (entry.IsWhollyVisible()) return count;
  const auto get_width = [](HashRange range) { return __uint128_t{range.last - range.first} + 1; };
  return uint64_t(count * get_width(entry.visible_range) / get_width(entry.part.hash_range));
}

ShardMetadata::ShardMetadata(size_t retained_edit_count, Manifest manifest)
    : retained_edit_count_(retained_edit_count), manifest_(std::move(manifest)) {
  for (const auto& [id, entry] : manifest_.GetEntries()) {
    TrackEntry(entry, ChoosePageNumber(entry, ChooseHeaderLevelLimit(1)));
  }
}

void ShardMetadata::ApplyEffect(const proto::ShardEffect& effect,
                                absl::FunctionRef<void(uint32_t)> mark_page) {
  const proto::ShardEdit& edit = effect.edit();
  mark_page(kHeaderPageNumber);
  const auto remove_entry = [&](PartId id) {
    const std::optional<uint32_t> number = UntrackEntry(id);
    if (number && *number != kHeaderPageNumber) mark_page(*number);
  };
  for (const proto::PartId& id : edit.removed()) remove_entry(FromProto(id));
  for (const PartId id : manifest_.ListExpiredParts(ReadCutoff(edit))) remove_entry(id);
  for (const proto::ManifestEntry& entry : edit.added()) remove_entry(FromProto(entry.id()));
  for (const proto::ManifestEntry& added : edit.added()) {
    const ManifestEntry entry = FromProto(added);
    const uint32_t number = ChoosePageNumber(entry, effect.header_level_limit());
    TrackEntry(entry, number);
    if (number != kHeaderPageNumber) mark_page(number);
  }
  for (const proto::ManifestEntry& entry : edit.pending_parts()) {
    mark_page(GetHashedPageNumber(FromProto(entry.id())));
  }
  for (const proto::PartId& id : edit.resolved_parts()) {
    mark_page(GetHashedPageNumber(FromProto(id)));
  }
  manifest_.ReplayEdit(edit);

  recent_edits_.push_back({edit.previous_version(), edit.SerializeAsString(), total_edit_size_});
  total_edit_size_ += std::max(1, edit.added_size());
  if (recent_edits_.size() > retained_edit_count_) recent_edits_.pop_front();
}

void ShardMetadata::ReleaseEntries(size_t edit_count) {
  proto::ManifestSnapshot header;
  header.set_version(manifest_.GetVersion());
  manifest_ = Manifest(header);
  totals_ = {};
  ids_by_page_ = decltype(ids_by_page_)(1);
  while (recent_edits_.size() > edit_count) recent_edits_.pop_front();
}

void ShardMetadata::TrackEntry(const ManifestEntry& entry, uint32_t page_number) {
  const PartId id = entry.part.id;
  if (page_number >= ids_by_page_.size()) ids_by_page_.resize(page_number + 1);
  std::vector<PartId>& ids = ids_by_page_[page_number];
  // A successor and a loaded page add their entries in ascending order.
  ids.insert(ids.empty() || ids.back() < id ? ids.end() : std::ranges::lower_bound(ids, id), id);
  totals_.row_count += GetVisibleShare(entry, CountEvents(entry.part));
  totals_.byte_count += GetVisibleShare(entry, entry.part.byte_count);
  if (!entry.IsWhollyVisible()) ++totals_.partly_visible_count;
  totals_.entry_digest += HashPartId(id);
}

std::optional<uint32_t> ShardMetadata::UntrackEntry(PartId id) {
  const ManifestEntry* entry = manifest_.FindEntry(id);
  if (entry == nullptr) return std::nullopt;
  for (const uint32_t number : {kHeaderPageNumber, GetHashedPageNumber(id)}) {
    if (number >= ids_by_page_.size()) continue;
    std::vector<PartId>& ids = ids_by_page_[number];
    const auto found = std::ranges::equal_range(ids, id);
    if (found.empty()) continue;
    ids.erase(found.begin(), found.end());
    totals_.row_count -= GetVisibleShare(*entry, CountEvents(entry->part));
    totals_.byte_count -= GetVisibleShare(*entry, entry->part.byte_count);
    if (!entry->IsWhollyVisible()) --totals_.partly_visible_count;
    totals_.entry_digest -= HashPartId(id);
    return number;
  }
  return std::nullopt;
}

std::optional<size_t> ShardMetadata::CountEditsAfter(LogIndex version) const {
  if (version == 0) return std::nullopt;
  if (version == manifest_.GetVersion()) return 0;
  // Most callers lack only the last few edits, so the search starts from the end.
  size_t count = 1;
  while (count < recent_edits_.size() &&
         recent_edits_.end()[-ptrdiff_t(count)].previous_version > version)
    count *= 2;
  const auto first = std::ranges::lower_bound(
      recent_edits_.end() - ptrdiff_t(std::min(count, recent_edits_.size())), recent_edits_.end(),
      version, {}, &RecentEdit::previous_version);
  if (first == recent_edits_.end() || first->previous_version != version) return std::nullopt;
  return recent_edits_.end() - first;
}

size_t ShardMetadata::GetUpdateSize(LogIndex version) const {
  const std::optional<size_t> edit_count = CountEditsAfter(version);
  if (!edit_count) return manifest_.GetEntries().size();
  if (*edit_count == 0) return 0;
  return total_edit_size_ - recent_edits_[recent_edits_.size() - *edit_count].preceding_size;
}

void ShardMetadata::FillUpdate(LogIndex version, proto::ManifestUpdate* update) const {
  update->set_version(manifest_.GetVersion());
  const std::optional<size_t> edit_count = CountEditsAfter(version);
  if (!edit_count) {
    *update->mutable_snapshot() = manifest_.MakeSnapshot();
    return;
  }
  for (size_t index = recent_edits_.size() - *edit_count; index < recent_edits_.size(); ++index) {
    proto::ManifestUpdate::GetReflection()->MutableUnknownFields(update)->AddLengthDelimited(
        proto::ManifestUpdate::kEditsFieldNumber, recent_edits_[index].bytes);
  }
}

uint32_t ShardMetadata::ChooseHeaderLevelLimit(size_t added_count) const {
  const size_t entry_count = ids_by_page_[kHeaderPageNumber].size() + added_count;
  if (entry_count <= kMaxHeaderEntryCountForMerges) return kYoungLevelLimit;
  return entry_count <= kMaxHeaderEntryCount ? 1 : 0;
}

std::vector<uint32_t> ShardMetadata::ListPageNumbers() const {
  std::set<uint32_t> numbers = {kHeaderPageNumber};
  for (uint32_t number = 1; number < ids_by_page_.size(); ++number) {
    if (!ids_by_page_[number].empty()) numbers.insert(number);
  }
  for (const auto& [id, entry] : manifest_.GetPendingParts()) {
    numbers.insert(GetHashedPageNumber(id));
  }
  return {numbers.begin(), numbers.end()};
}

void ShardMetadata::FillPage(uint32_t number, proto::ManifestSnapshot* page) const {
  if (number == kHeaderPageNumber) manifest_.FillHeader(*page);
  for (const auto& [id, entry] : manifest_.GetPendingParts()) {
    if (GetHashedPageNumber(id) == number) ToProto(entry, page->add_pending_parts());
  }
  if (number >= ids_by_page_.size()) return;
  for (const PartId id : ids_by_page_[number]) {
    ToProto(*manifest_.FindEntry(id), page->add_entries());
  }
}

void ShardMetadata::LoadPage(uint32_t number, const proto::ManifestSnapshot& page,
                             std::vector<ManifestEntry>& entries) {
  if (number >= ids_by_page_.size()) ids_by_page_.resize(number + 1);
  ids_by_page_[number].reserve(page.entries_size());
  for (const proto::ManifestEntry& entry : page.entries()) {
    TrackEntry(entries.emplace_back(FromProto(entry)), number);
  }
  manifest_.AddPendingParts(page.pending_parts());
  if (page.version() != 0) manifest_.SetHeader(page);
}

}  // namespace waybill
