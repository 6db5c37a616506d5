// The records of the part formats. docs/formats/part.md gives the byte layout.
//
// A part is a tree of pages: footer -> directories -> sections -> blocks. Each page's checksum is
// stored in its parent, and the footer's checksum is PartInfo::checksum.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "common/bytes.h"
#include "common/status.h"
#include "part/day_histogram.h"
#include "part/part_info.h"
#include "part/row_stamp.h"

namespace waybill {

inline constexpr size_t kMaxFormat1BlockRows = 255;
inline constexpr size_t kMaxBlockRows = 2048;
inline constexpr size_t kMaxSectionBlocks = 64;
inline constexpr size_t kMaxDirectorySections = 32;

constexpr size_t GetMaxBlockRows(uint16_t format_version) {
  return format_version == 1 ? kMaxFormat1BlockRows : kMaxBlockRows;
}

struct PageReference {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;

  uint64_t GetEndOffset() const { return offset + size; }
};

// The tight bounds and the size of a sequence of rows.
struct RowBounds {
  HashRange hash_range = HashRange::MakeEmpty();
  TimeRange time_range = TimeRange::MakeEmpty();
  uint64_t row_count = 0;

  void IncludeRow(uint64_t hash, int64_t time_us) {
    Include({{hash, hash}, {time_us, time_us}, 1});
  }
  void Include(const RowBounds& other) {
    hash_range.Include(other.hash_range);
    time_range.Include(other.time_range);
    row_count += other.row_count;
  }
  bool operator==(const RowBounds&) const = default;
};

// Returns whether a scan must read the section or the block with these bounds.
using BoundsFilter = std::function<bool(const RowBounds&)>;

// A block of format 2 begins with the columns that most queries need, so a scan may read only one
// of its prefixes. They are numbered by size, and this index stands for the whole block.
inline constexpr size_t kBlockPrefixCount = 2;
using BlockPrefixSizes = std::array<uint32_t, kBlockPrefixCount>;

// Describes a block or a directory. Format 1 stores the first kFormat1Size bytes of an entry, and
// the other members are zero.
struct IndexEntry {
  static constexpr size_t kFormat1Size = 64;

  RowBounds bounds;
  PageReference page;
  VersionRange commit_versions{0, 0};
  // Both are zero for a directory.
  BlockPrefixSizes prefix_sizes{};
  std::array<uint64_t, kBlockPrefixCount> prefix_checksums{};

  PageReference GetPrefix(size_t prefix_index) const {
    if (prefix_index == kBlockPrefixCount || prefix_sizes[prefix_index] == 0) return page;
    return {page.offset, prefix_sizes[prefix_index], prefix_checksums[prefix_index]};
  }
};

struct SectionEntry {
  static constexpr size_t kFormat1Size = 112;

  RowBounds bounds;
  PageReference page;  // The IndexEntry of each block.
  PageReference shipment_filter;
  PageReference row_filter;  // The size is zero if the part has no row filter.
  VersionRange commit_versions{0, 0};
};

static_assert(sizeof(IndexEntry) == 104 && sizeof(SectionEntry) == 128);

// The members of a footer that readers use as they are stored. Format 1 has only days.
struct FooterFields {
  std::vector<DayCount> days;
  uint64_t stamp_digest = 0;      // The sum of RowStamp::ComputeDigest over the rows.
  Range<int64_t> order_versions;  // Tight from format 3, and otherwise the whole domain.
  PageReference dictionary;       // The first page. The size is zero if the part has none.
  uint64_t offset = 0;            // Not stored: the total size of the pages before the footer.

  // Every block depends on the dictionary, so a copy for PartSalvager precedes the footer.
  PageReference GetDictionaryCopy() const {
    return {offset - dictionary.size, dictionary.size, dictionary.checksum};
  }
};

struct PartFooter : FooterFields {
  PartDescription description;
  std::vector<IndexEntry> directories;
};

// Whether a directory's shipment filters follow its last section, instead of each its block list.
constexpr bool HasContiguousFilters(uint16_t format_version) { return format_version > 1; }

// Whether the footer has order_versions, and the dictionary may have StampCurves.
constexpr bool HasOrderRange(uint16_t format_version) { return format_version > 2; }

// The last bytes of a part have the same layout in every format version.
inline constexpr size_t kPartTrailerSize = 22;

template <typename... Arguments>
Status MakeCorruptionError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(StatusCode::kDataLoss, format, std::forward<Arguments>(arguments)...);
}

// Whether a read failed because of the stored copy: corruption or an I/O error.
inline bool IsDamage(const Status& status) {
  return status.code() == StatusCode::kDataLoss || status.code() == StatusCode::kInternal;
}

// Fails with kUnimplemented unless this binary reads and writes format_version.
Status CheckPartFormatVersion(uint16_t format_version);

// Returns the footer with its trailer, and sets the checksum and the byte count in footer.
std::string EncodeFooter(PartFooter& footer);

// Returns the size of the footer with its trailer. tail is a suffix of a part of part_size bytes.
StatusOr<size_t> ParseFooterSize(std::string_view tail, uint64_t part_size);

// bytes is the footer with its trailer. If expected is set, the footer must match it.
StatusOr<PartFooter> ParseFooter(std::string_view bytes, uint64_t part_size,
                                 const PartDescription* expected);

Status VerifyPage(const PageReference& page, std::string_view bytes);

template <typename Record>
std::string_view GetArrayBytes(const std::vector<Record>& records) {
  static_assert(std::has_unique_object_representations_v<Record>);
  return {reinterpret_cast<const char*>(records.data()), records.size() * sizeof(Record)};
}

template <typename Entry>
RowBounds CombineBounds(const std::vector<Entry>& entries) {
  RowBounds bounds;
  for (const Entry& entry : entries) bounds.Include(entry.bounds);
  return bounds;
}

template <typename Entry>
VersionRange CombineCommitVersions(const std::vector<Entry>& entries) {
  auto versions = VersionRange::MakeEmpty();
  for (const Entry& entry : entries) versions.Include(entry.commit_versions);
  return versions;
}

template <typename Entry>
constexpr size_t GetEntrySize(uint16_t format_version) {
  return format_version == 1 ? Entry::kFormat1Size : sizeof(Entry);
}

template <typename Entry>
std::string EncodeEntries(const std::vector<Entry>& entries, uint16_t format_version) {
  static_assert(std::has_unique_object_representations_v<Entry>);
  const size_t entry_size = GetEntrySize<Entry>(format_version);
  std::string bytes;
  bytes.reserve(entries.size() * entry_size);
  for (const Entry& entry : entries) bytes.append(GetValueBytes(entry).substr(0, entry_size));
  return bytes;
}

template <typename Entry>
Entry LoadEntry(const char* source, uint16_t format_version) {
  if (format_version != 1) return LoadValue<Entry>(source);
  Entry entry;
  std::memcpy(static_cast<void*>(&entry), source, Entry::kFormat1Size);
  return entry;
}

// Parses an array of IndexEntry or SectionEntry, and checks its size and its hash order.
template <typename Entry>
StatusOr<std::vector<Entry>> ParseEntries(std::string_view bytes, uint16_t format_version,
                                          size_t max_entry_count) {
  const size_t entry_size = GetEntrySize<Entry>(format_version);
  const size_t entry_count = bytes.size() / entry_size;
  if (entry_count == 0 || entry_count > max_entry_count || bytes.size() % entry_size != 0) {
    return MakeCorruptionError("index page has the invalid size {}", bytes.size());
  }
  std::vector<Entry> entries;
  entries.reserve(entry_count);
  for (size_t offset = 0; offset < bytes.size(); offset += entry_size) {
    entries.push_back(LoadEntry<Entry>(bytes.data() + offset, format_version));
  }
  uint64_t previous_hash = 0;
  for (const Entry& entry : entries) {
    const RowBounds& bounds = entry.bounds;
    if (bounds.hash_range.IsEmpty() || bounds.hash_range.first < previous_hash) {
      return MakeCorruptionError("index entry for offset {} is out of order", entry.page.offset);
    }
    previous_hash = bounds.hash_range.last;
  }
  return entries;
}

// Interpolates the index of the entry for hash, among entry_count entries within parent_range.
inline size_t EstimateEntryIndex(size_t entry_count, HashRange parent_range, uint64_t hash) {
  if (entry_count <= 1 || !parent_range.Contains(hash)) return 0;
  const uint64_t stride = (parent_range.last - parent_range.first) / entry_count + 1;
  return (hash - parent_range.first) / stride;
}

// Returns the index of the first entry whose last hash is at least hash, or entries.size().
// entries lie within parent_range. Hashes are uniform, so interpolation reads one or two cache
// lines where a binary search reads five.
template <typename Entry>
size_t FindFirstEntry(const std::vector<Entry>& entries, HashRange parent_range, uint64_t hash) {
  size_t index = EstimateEntryIndex(entries.size(), parent_range, hash);
  while (index > 0 && entries[index - 1].bounds.hash_range.last >= hash) --index;
  while (index < entries.size() && entries[index].bounds.hash_range.last < hash) ++index;
  return index;
}

// Returns the entries that overlap hash_range.
template <typename Entry>
std::span<const Entry> SelectEntries(const std::vector<Entry>& entries, HashRange parent_range,
                                     HashRange hash_range) {
  const size_t begin = FindFirstEntry(entries, parent_range, hash_range.first);
  size_t end = begin;
  while (end < entries.size() && entries[end].bounds.hash_range.first <= hash_range.last) ++end;
  return std::span(entries).subspan(begin, end - begin);
}

}  // namespace waybill
