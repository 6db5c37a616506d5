// Loads and verifies the pages of one part, from memory or from a file.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "part/bloom_filter.h"
#include "part/part_cache.h"
#include "part/part_format.h"
#include "part/scratch.h"
#include "runtime/file_system.h"

namespace waybill {

class PartDictionary;

// The loaded forms of the pages. Each has a slot for every page that it refers to, except blocks,
// which only the operating system caches.
struct Directory : IndexEntry {
  mutable CacheSlot sections_slot;
};

struct Section : SectionEntry {
  mutable CacheSlot shipment_filter_slot;
  mutable CacheSlot row_filter_slot;
  mutable CacheSlot blocks_slot;
};

struct LoadedFooter : FooterFields {
  std::vector<Directory> directories;
};

using SectionList = std::vector<Section>;
using BlockList = std::vector<IndexEntry>;

struct LoadedFilter : BloomFilter {
  std::shared_ptr<const void> buckets;
};

inline void PrefetchBytes(const void* data, size_t size) {
  constexpr size_t kCacheLineSize = 64;
  const char* const bytes = static_cast<const char*>(data);
  for (size_t offset = 0; offset < size; offset += kCacheLineSize)
    __builtin_prefetch(bytes + offset);
}

struct PartFile {
  FileSystem* file_system = nullptr;
  std::shared_ptr<PartCache> cache;
  std::string path;
  OpenMode open_mode = OpenMode::kRead;
  // Without it, the kernel may turn a read of one page into several of megabytes.
  bool is_random_access = true;
};

// A file-backed source is thread-safe. A memory-backed source keeps every page that it loads, and
// is thread-safe once all are loaded.
class PageSource {
 public:
  // bytes must outlive the source.
  explicit PageSource(std::string_view bytes) : bytes_(bytes) {}
  PageSource(PartFile file, const PartDescription& description)
      : description_(description), file_(std::move(file)), is_described_(true) {}
  // For a file that no manifest describes.
  explicit PageSource(PartFile file) : file_(std::move(file)) {}

  // Reads the description from the footer. Call it first if the constructor had none.
  Status LoadDescription();
  const PartDescription& GetDescription() const { return description_; }
  bool IsInMemory() const { return file_.file_system == nullptr; }
  uint16_t GetFormatVersion() const { return description_.info.format_version; }

  // Returns a source that shares no page or descriptor with this one, and caches no file page.
  std::unique_ptr<PageSource> MakeUncachedCopy(OpenMode open_mode) const;
  void CloseFile() const;

  StatusOr<std::shared_ptr<const LoadedFooter>> LoadFooter(ReadMode mode) const;
  StatusOr<std::shared_ptr<const SectionList>> LoadSections(const Directory& directory,
                                                            ReadMode mode) const;
  StatusOr<std::shared_ptr<const BlockList>> LoadBlockList(const Section& section,
                                                           ReadMode mode) const;
  StatusOr<LoadedFilter> LoadShipmentFilter(const Section& section, ReadMode mode) const;
  StatusOr<LoadedFilter> LoadRowFilter(const Section& section, ReadMode mode) const;
  // The footer must have been loaded once. Fails with kDataLoss if the part has no dictionary.
  StatusOr<std::shared_ptr<const PartDictionary>> LoadDictionary(ReadMode mode) const;

  // Bypasses the cache, so that a scan does not evict the pages of lookups.
  StatusOr<BlockList> ReadBlockList(const Section& section) const;
  // For the verified bytes of section.page.
  StatusOr<BlockList> ParseBlockList(const Section& section, std::string_view bytes) const;
  // The result points into buffer or into the part's memory.
  StatusOr<std::string_view> ReadPage(const PageReference& page, ReadMode mode,
                                      ScratchBuffer& buffer) const;
  StatusOr<std::string_view> ReadBlock(const PageReference& page, ReadMode mode,
                                       ScratchBuffer& buffer) const;
  StatusOr<std::string_view> ReadUnverifiedBytes(uint64_t offset, uint64_t size, ReadMode mode,
                                                 ScratchBuffer& buffer) const;
  // The source must be file-backed.
  Status ReadFromFile(uint64_t offset, std::span<char> output, ReadMode mode) const;

  // Starts to read a page of a file. It may block to open the file.
  void PrefetchPage(const PageReference& page) const;

  // For RunProbes. The cache is null if the source is memory-backed.
  PartCache* GetCache() const { return file_.cache.get(); }
  CacheSlot& GetFooterSlot() const { return footer_slot_; }
  // Starts to load what reading the block touches first. The caller holds the cache's lock.
  void PrefetchBlock(const PageReference& page) const;

  // Prefixes an error, other than a would-block error, with the part's path or id.
  Status AnnotateError(Status status) const {
    return status.ok() || IsWouldBlock(status) ? std::move(status) : AddPartName(status);
  }

 private:
  std::unique_lock<std::mutex> LockSlots() const;
  template <typename Value>
  std::shared_ptr<const Value> FindValue(CacheSlot& slot) const;
  void StorePage(CacheSlot& slot, std::shared_ptr<const void> page, size_t byte_count,
                 CacheClass page_class) const;

  StatusOr<std::shared_ptr<const File>> OpenFile(ReadMode mode) const;
  StatusOr<PartFooter> ReadFooter(ReadMode mode) const;
  std::shared_ptr<const LoadedFooter> StoreFooter(PartFooter footer) const;
  template <typename Entry, typename ParentEntry>
  StatusOr<std::vector<Entry>> ReadEntries(const ParentEntry& parent, size_t max_entry_count,
                                           ReadMode mode) const;
  StatusOr<LoadedFilter> LoadFilter(const PageReference& page, CacheSlot& slot,
                                    ReadMode mode) const;
  Status AddPartName(const Status& status) const;

  PartDescription description_;
  PartFile file_;  // Precedes the slots, so that the cache outlives them.
  mutable CacheSlot footer_slot_;
  mutable CacheSlot file_slot_;
  mutable CacheSlot dictionary_slot_;
  mutable PageReference dictionary_page_;  // Outlives an evicted footer. Guarded like the slots.
  std::string_view bytes_;
  bool is_described_ = false;
};

}  // namespace waybill
