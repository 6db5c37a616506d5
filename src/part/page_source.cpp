#include "part/page_source.h"

#include "part/format2/part_dictionary.h"

namespace waybill {
namespace {

// Holds the footer of a 128 MiB part with a few days. A larger footer takes a second read.
constexpr size_t kFooterReadSize = 4 * kKiB;
// The allocator's and the reference count's share of a cached page.
constexpr size_t kPageOverheadBytes = 96;
// Covers the key columns of a typical block.
constexpr size_t kBlockPrefetchSize = kKiB;
constexpr size_t kMaxPrefetchSize = 8 * kKiB;

// Copies entries into the base class of Node, whose slots cannot move.
template <typename Node, typename Entry>
std::vector<Node> MakeNodes(const std::vector<Entry>& entries) {
  std::vector<Node> nodes(entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    static_cast<Entry&>(nodes[index]) = entries[index];
  }
  return nodes;
}

BloomFilter MakeFilter(const FilterBucket* buckets, const PageReference& page) {
  return BloomFilter({buckets, page.size / sizeof(FilterBucket)});
}

template <typename Entry, typename ParentEntry>
StatusOr<std::vector<Entry>> ParseChildEntries(const ParentEntry& parent, std::string_view bytes,
                                               uint16_t format_version, size_t max_entry_count) {
  ASSIGN_OR_RETURN(auto entries, ParseEntries<Entry>(bytes, format_version, max_entry_count));
  if (CombineBounds(entries) != parent.bounds ||
      CombineCommitVersions(entries) != parent.commit_versions) {
    return MakeCorruptionError("index page at offset {} differs from its parent entry",
                               parent.page.offset);
  }
  return entries;
}

StatusOr<std::unique_ptr<File>> OpenPartFile(const PartFile& file) {
  auto handle = file.file_system->OpenFile(file.path, file.open_mode);
  if (handle.status().code() == StatusCode::kNotFound)
    return MakeCorruptionError("file is missing");
  if (handle.ok() && file.is_random_access) (*handle)->DisableReadAhead();
  return handle;
}

}  // namespace

Status PageSource::LoadDescription() {
  description_.info.byte_count = bytes_.size();
  if (!IsInMemory()) {
    ASSIGN_OR_RETURN(std::unique_ptr<File> file, OpenPartFile(file_));
    ASSIGN_OR_RETURN(description_.info.byte_count, file->GetSize());
    file_.cache->InsertFile(file_slot_, std::shared_ptr<const File>(std::move(file)));
  }
  ASSIGN_OR_RETURN(PartFooter footer, ReadFooter(ReadMode::kBlocking));
  description_ = footer.description;
  is_described_ = true;
  StoreFooter(std::move(footer));
  return OkStatus();
}

std::unique_ptr<PageSource> PageSource::MakeUncachedCopy(OpenMode open_mode) const {
  PartFile file = file_;
  file.open_mode = open_mode;
  file.is_random_access = false;
  if (!IsInMemory()) {
    file.cache =
        std::make_shared<PartCache>(PartCacheLimits{.byte_count = 0, .open_file_count = 1});
  }
  auto copy = std::make_unique<PageSource>(std::move(file), description_);
  copy->bytes_ = bytes_;
  return copy;
}

void PageSource::CloseFile() const {
  if (!IsInMemory()) file_.cache->EvictValue(file_slot_);
}

std::unique_lock<std::mutex> PageSource::LockSlots() const {
  return IsInMemory() ? std::unique_lock<std::mutex>() : file_.cache->AcquireLock();
}

template <typename Value>
std::shared_ptr<const Value> PageSource::FindValue(CacheSlot& slot) const {
  const auto lock = LockSlots();
  return std::static_pointer_cast<const Value>(slot.GetValue());
}

void PageSource::StorePage(CacheSlot& slot, std::shared_ptr<const void> page, size_t byte_count,
                           CacheClass page_class) const {
  if (IsInMemory()) {
    slot.PinValue(std::move(page));
  } else {
    file_.cache->InsertPage(slot, std::move(page), byte_count + kPageOverheadBytes, page_class);
  }
}

StatusOr<std::shared_ptr<const File>> PageSource::OpenFile(ReadMode mode) const {
  if (auto file = FindValue<File>(file_slot_)) return file;
  if (mode == ReadMode::kCachedOnly) return MakeWouldBlockError();
  ASSIGN_OR_RETURN(std::shared_ptr<const File> file, OpenPartFile(file_));
  ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  if (size != description_.info.byte_count) {
    return MakeCorruptionError("file has {} bytes, expected {}", size,
                               description_.info.byte_count);
  }
  file_.cache->InsertFile(file_slot_, file);
  return file;
}

Status PageSource::ReadFromFile(uint64_t offset, std::span<char> output, ReadMode mode) const {
  ASSIGN_OR_RETURN(const auto file, OpenFile(mode));
  return file->ReadAt(offset, output, mode);
}

StatusOr<std::string_view> PageSource::ReadUnverifiedBytes(uint64_t offset, uint64_t size,
                                                           ReadMode mode,
                                                           ScratchBuffer& buffer) const {
  const uint64_t part_size = description_.info.byte_count;
  if (offset > part_size || size > part_size - offset) {
    return MakeCorruptionError("{} bytes at offset {} exceed the part size {}", size, offset,
                               part_size);
  }
  if (IsInMemory()) return bytes_.substr(offset, size);
  char* const data = buffer.Reserve(size);
  RETURN_IF_ERROR(ReadFromFile(offset, {data, size}, mode));
  return std::string_view(data, size);
}

StatusOr<std::string_view> PageSource::ReadPage(const PageReference& page, ReadMode mode,
                                                ScratchBuffer& buffer) const {
  ASSIGN_OR_RETURN(const auto bytes, ReadUnverifiedBytes(page.offset, page.size, mode, buffer));
  RETURN_IF_ERROR(VerifyPage(page, bytes));
  return bytes;
}

StatusOr<std::string_view> PageSource::ReadBlock(const PageReference& page, ReadMode mode,
                                                 ScratchBuffer& buffer) const {
  if (!IsInMemory()) return ReadPage(page, mode, buffer);
  // Part::OpenFromMemory has verified every block.
  ASSIGN_OR_RETURN(const auto bytes, ReadUnverifiedBytes(page.offset, page.size, mode, buffer));
  // A read of a few rows visits every column, in a chain of dependent cache misses.
  if (GetFormatVersion() > 1) PrefetchBytes(bytes.data(), std::min(bytes.size(), kMaxPrefetchSize));
  return bytes;
}

StatusOr<PartFooter> PageSource::ReadFooter(ReadMode mode) const {
  const uint64_t part_size = description_.info.byte_count;
  const ScratchLease<ScratchBuffer> buffer;
  const auto read_tail = [&](uint64_t size) {
    return ReadUnverifiedBytes(part_size - size, size, mode, *buffer);
  };
  ASSIGN_OR_RETURN(std::string_view tail, read_tail(std::min(part_size, kFooterReadSize)));
  ASSIGN_OR_RETURN(const size_t footer_size, ParseFooterSize(tail, part_size));
  if (footer_size > tail.size()) {
    ASSIGN_OR_RETURN(tail, read_tail(footer_size));
  }
  return ParseFooter(tail.substr(tail.size() - footer_size), part_size,
                     is_described_ ? &description_ : nullptr);
}

std::shared_ptr<const LoadedFooter> PageSource::StoreFooter(PartFooter footer) const {
  {
    const auto lock = LockSlots();
    dictionary_page_ = footer.dictionary;
  }
  auto directories = MakeNodes<Directory>(footer.directories);
  auto loaded = std::make_shared<const LoadedFooter>(
      LoadedFooter{static_cast<FooterFields&&>(footer), std::move(directories)});
  StorePage(footer_slot_, loaded,
            sizeof(LoadedFooter) + std::span(loaded->directories).size_bytes() +
                loaded->days.capacity() * sizeof(DayCount),
            CacheClass::kRoot);
  return loaded;
}

StatusOr<std::shared_ptr<const LoadedFooter>> PageSource::LoadFooter(ReadMode mode) const {
  if (auto footer = FindValue<LoadedFooter>(footer_slot_)) return footer;
  ASSIGN_OR_RETURN(PartFooter footer, ReadFooter(mode));
  return StoreFooter(std::move(footer));
}

template <typename Entry, typename ParentEntry>
StatusOr<std::vector<Entry>> PageSource::ReadEntries(const ParentEntry& parent,
                                                     size_t max_entry_count, ReadMode mode) const {
  const ScratchLease<ScratchBuffer> buffer;
  ASSIGN_OR_RETURN(const std::string_view bytes, ReadPage(parent.page, mode, *buffer));
  return ParseChildEntries<Entry>(parent, bytes, GetFormatVersion(), max_entry_count);
}

StatusOr<BlockList> PageSource::ParseBlockList(const Section& section,
                                               std::string_view bytes) const {
  return ParseChildEntries<IndexEntry>(section, bytes, GetFormatVersion(), kMaxSectionBlocks);
}

StatusOr<std::shared_ptr<const SectionList>> PageSource::LoadSections(const Directory& directory,
                                                                      ReadMode mode) const {
  if (auto sections = FindValue<SectionList>(directory.sections_slot)) return sections;
  ASSIGN_OR_RETURN(const auto entries,
                   ReadEntries<SectionEntry>(directory, kMaxDirectorySections, mode));
  auto sections = std::make_shared<const SectionList>(MakeNodes<Section>(entries));
  StorePage(directory.sections_slot, sections, std::span(*sections).size_bytes(),
            CacheClass::kRoot);
  return sections;
}

StatusOr<std::shared_ptr<const BlockList>> PageSource::LoadBlockList(const Section& section,
                                                                     ReadMode mode) const {
  if (auto blocks = FindValue<BlockList>(section.blocks_slot)) return blocks;
  ASSIGN_OR_RETURN(BlockList entries, ReadEntries<IndexEntry>(section, kMaxSectionBlocks, mode));
  auto blocks = std::make_shared<const BlockList>(std::move(entries));
  StorePage(section.blocks_slot, blocks, std::span(*blocks).size_bytes(), CacheClass::kLeaf);
  return blocks;
}

StatusOr<BlockList> PageSource::ReadBlockList(const Section& section) const {
  return ReadEntries<IndexEntry>(section, kMaxSectionBlocks, ReadMode::kBlocking);
}

StatusOr<LoadedFilter> PageSource::LoadFilter(const PageReference& page, CacheSlot& slot,
                                              ReadMode mode) const {
  if (page.size == 0) return LoadedFilter{};
  if (auto buckets = FindValue<FilterBucket>(slot)) {
    return LoadedFilter{MakeFilter(buckets.get(), page), std::move(buckets)};
  }
  if (page.size % sizeof(FilterBucket) != 0) {
    return MakeCorruptionError("filter at offset {} has the invalid size {}", page.offset,
                               page.size);
  }
  const ScratchLease<ScratchBuffer> buffer;
  ASSIGN_OR_RETURN(const std::string_view bytes, ReadPage(page, mode, *buffer));
  const auto buckets = std::make_shared<FilterBucket[]>(bytes.size() / sizeof(FilterBucket));
  std::memcpy(buckets.get(), bytes.data(), bytes.size());
  StorePage(slot, buckets, bytes.size(), CacheClass::kLeaf);
  return LoadedFilter{MakeFilter(buckets.get(), page), buckets};
}

StatusOr<LoadedFilter> PageSource::LoadShipmentFilter(const Section& section, ReadMode mode) const {
  return LoadFilter(section.shipment_filter, section.shipment_filter_slot, mode);
}

StatusOr<LoadedFilter> PageSource::LoadRowFilter(const Section& section, ReadMode mode) const {
  return LoadFilter(section.row_filter, section.row_filter_slot, mode);
}

StatusOr<std::shared_ptr<const PartDictionary>> PageSource::LoadDictionary(ReadMode mode) const {
  if (auto dictionary = FindValue<PartDictionary>(dictionary_slot_)) return dictionary;
  const PageReference reference = [this] {
    const auto lock = LockSlots();
    return dictionary_page_;
  }();
  ScratchBuffer buffer;
  ASSIGN_OR_RETURN(const std::string_view page, ReadPage(reference, mode, buffer));
  const size_t byte_count = sizeof(PartDictionary) + buffer.GetCapacity();
  ASSIGN_OR_RETURN(auto dictionary, PartDictionary::Parse(page, std::move(buffer)));
  StorePage(dictionary_slot_, dictionary, byte_count, CacheClass::kRoot);
  return dictionary;
}

void PageSource::PrefetchPage(const PageReference& page) const {
  if (IsInMemory()) return;
  // The read that follows reports an error.
  if (const auto file = OpenFile(ReadMode::kBlocking); file.ok()) {
    (*file)->Prefetch(page.offset, page.size);
  }
}

void PageSource::PrefetchBlock(const PageReference& page) const {
  if (IsInMemory()) {
    PrefetchBytes(bytes_.data() + page.offset, std::min(page.size, kBlockPrefetchSize));
  } else {
    __builtin_prefetch(file_slot_.GetValue().get());
  }
}

Status PageSource::AddPartName(const Status& status) const {
  if (!IsInMemory()) return AddContext(status, fmt::format("part file {}", file_.path));
  if (!is_described_) return AddContext(status, "encoded part");
  return AddContext(status, fmt::format("part {}", description_.info.id));
}

}  // namespace waybill
