#include "manifest/shard_metadata.h"

#include <algorithm>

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

}  // namespace

void ShardMetadata::ApplyEffect(const proto::ShardEffect& effect,
                                absl::FunctionRef<void(uint32_t)> mark_page) {
  const proto::ShardEdit& edit = effect.edit();
  mark_page(kHeaderPageNumber);
  const auto remove_entry = [&](const proto::PartId& id) {
    const std::optional<uint32_t> number = UntrackEntry(FromProto(id));
    if (number && *number != kHeaderPageNumber) mark_page(*number);
  };
  for (const proto::PartId& id : edit.removed()) remove_entry(id);
  for (const proto::ManifestEntry& entry : edit.added()) remove_entry(entry.id());
  for (const proto::ManifestEntry& entry : edit.added()) {
    const uint32_t number = entry.level() < effect.header_level_limit()
                                ? kHeaderPageNumber
                                : GetHashedPageNumber(FromProto(entry.id()));
    TrackEntry(entry, number);
    mark_page(number);
  }
  manifest_.ReplayEdit(edit);

  recent_edits_.push_back({edit.previous_version(), edit.SerializeAsString(), total_edit_size_});
  total_edit_size_ += std::max(1, edit.added_size());
  if (recent_edits_.size() > retained_edit_count_) recent_edits_.pop_front();
}

void ShardMetadata::TrackEntry(const proto::ManifestEntry& entry, uint32_t page_number) {
  const PartId id = FromProto(entry.id());
  entries_by_page_.emplace(page_number, id);
  if (page_number == kHeaderPageNumber) ++header_entry_count_;
  totals_.row_count += entry.row_count();
  totals_.byte_count += entry.byte_count();
  totals_.entry_digest += HashPartId(id);
}

std::optional<uint32_t> ShardMetadata::UntrackEntry(PartId id) {
  const ManifestEntry* entry = manifest_.FindEntry(id);
  if (entry == nullptr) return std::nullopt;
  for (const uint32_t number : {kHeaderPageNumber, GetHashedPageNumber(id)}) {
    if (entries_by_page_.erase({number, id}) == 0) continue;
    if (number == kHeaderPageNumber) --header_entry_count_;
    totals_.row_count -= entry->part.row_count;
    totals_.byte_count -= entry->part.byte_count;
    totals_.entry_digest -= HashPartId(id);
    return number;
  }
  return std::nullopt;
}

std::optional<size_t> ShardMetadata::CountEditsAfter(LogIndex version) const {
  if (version == 0) return std::nullopt;
  if (version == manifest_.GetVersion()) return 0;
  const auto first =
      std::ranges::lower_bound(recent_edits_, version, {}, &RecentEdit::previous_version);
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
    WAYBILL_CHECK(update->add_edits()->ParseFromString(recent_edits_[index].bytes));
  }
}

uint32_t ShardMetadata::ChooseHeaderLevelLimit(size_t added_count) const {
  const size_t entry_count = header_entry_count_ + added_count;
  if (entry_count <= kMaxHeaderEntryCountForMerges) return kYoungLevelLimit;
  return entry_count <= kMaxHeaderEntryCount ? 1 : 0;
}

proto::ManifestSnapshot ShardMetadata::MakePage(uint32_t number) const {
  proto::ManifestSnapshot page;
  if (number == kHeaderPageNumber) {
    page.set_version(manifest_.GetVersion());
    ToProto(manifest_.GetHead(), page.mutable_head());
    page.set_head_version(manifest_.GetHeadVersion());
  }
  for (auto member = entries_by_page_.lower_bound({number, PartId{}});
       member != entries_by_page_.end() && member->first == number; ++member) {
    ToProto(*manifest_.FindEntry(member->second), page.add_entries());
  }
  return page;
}

void ShardMetadata::LoadPage(uint32_t number, const proto::ManifestSnapshot& page) {
  for (const proto::ManifestEntry& entry : page.entries()) TrackEntry(entry, number);
  manifest_.MergeSnapshot(page);
}

}  // namespace waybill
