#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <string>
#include <vector>

#include "manifest/log_record.h"
#include "manifest/manifest.h"

namespace waybill {

// Hashes are uniform, so this estimates how much of count belongs to the visible rows.
uint64_t GetVisibleShare(const ManifestEntry& entry, uint64_t count);

// A partly visible entry adds rows and bytes in proportion to its visible share of hashes.
struct ShardTotals {
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
  uint64_t entry_digest = 0;  // The sum of HashPartId over the entries.
  uint64_t partly_visible_count = 0;

  bool operator==(const ShardTotals&) const = default;
};

// What a coordinator keeps for one shard: the manifest, its totals, its recent edits, and the
// checkpoint page of each entry.
class ShardMetadata {
 public:
  static constexpr uint32_t kHeaderPageNumber = 0;
  static constexpr uint32_t kHashedPageCount = 256;  // Numbered from 1.

  explicit ShardMetadata(size_t retained_edit_count) : retained_edit_count_(retained_edit_count) {}
  // A successor. Its pages depend on manifest alone.
  ShardMetadata(size_t retained_edit_count, Manifest manifest);

  const Manifest& GetManifest() const { return manifest_; }
  const ShardTotals& GetTotals() const { return totals_; }

  // Idempotent and unchecked. Calls mark_page with the number of each page that changes.
  void ApplyEffect(const proto::ShardEffect& effect, absl::FunctionRef<void(uint32_t)> mark_page);

  // Keeps only the version and the last edit_count edits.
  void ReleaseEntries(size_t edit_count);

  bool HasEditsAfter(LogIndex version) const { return CountEditsAfter(version).has_value(); }
  // Fills in the edits after version if they are retained, and otherwise a snapshot. The edits stay
  // encoded, so they appear only once update has been serialized and parsed.
  void FillUpdate(LogIndex version, proto::ManifestUpdate* update) const;
  // The number of entries that FillUpdate would produce, in edits or in a snapshot.
  size_t GetUpdateSize(LogIndex version) const;

  // The ShardEffect::header_level_limit for an edit that adds added_count entries.
  uint32_t ChooseHeaderLevelLimit(size_t added_count) const;
  // The header page and the hashed pages that have entries.
  std::vector<uint32_t> ListPageNumbers() const;
  void FillPage(uint32_t number, proto::ManifestSnapshot* page) const;
  // number is at most kHashedPageCount. Appends the page's entries to entries, which the caller
  // passes to LoadEntries.
  void LoadPage(uint32_t number, const proto::ManifestSnapshot& page,
                std::vector<ManifestEntry>& entries);
  void LoadEntries(std::span<const ManifestEntry> entries) { manifest_.AddEntries(entries); }

 private:
  // Encoded, because that takes a third of the memory of a parsed message.
  struct RecentEdit {
    LogIndex previous_version;
    std::string bytes;
    uint64_t preceding_size;  // The value of total_edit_size_ before this edit.
  };

  // Returns nullopt if a snapshot is needed.
  std::optional<size_t> CountEditsAfter(LogIndex version) const;
  void TrackEntry(const ManifestEntry& entry, uint32_t page_number);
  // Returns the number of the entry's page, or nullopt if the entry is not tracked.
  std::optional<uint32_t> UntrackEntry(PartId id);

  size_t retained_edit_count_;
  Manifest manifest_;
  ShardTotals totals_;
  std::deque<RecentEdit> recent_edits_;
  uint64_t total_edit_size_ = 0;  // The entries of all applied edits, at least one for each.
  // Indexed by page number, up to the highest that has had an entry. Each is in ascending order.
  std::vector<std::vector<PartId>> ids_by_page_{1};
};

}  // namespace waybill
