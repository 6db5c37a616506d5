#include "part/part_salvager.h"

#include "part/format2/block_header.h"
#include "part/page_source.h"

namespace waybill {
namespace {

// Also the granularity at which an I/O error is skipped during a search.
constexpr size_t kSearchWindowBytes = 64 * kKiB;
// Limits the blocks that a search finds to this multiple of the file size, so that a file full of
// overlapping entries takes linear time.
constexpr uint64_t kMaxReadAmplification = 4;

bool IsPlausibleBlockEntry(const IndexEntry& entry, uint64_t entry_offset) {
  const RowBounds& bounds = entry.bounds;
  const PageReference& page = entry.page;
  return bounds.row_count >= 1 && bounds.row_count <= kMaxBlockRows && page.size > 0 &&
         page.offset < entry_offset && page.size <= entry_offset - page.offset &&
         !bounds.hash_range.IsEmpty() && !bounds.time_range.IsEmpty();
}

// Format 1 stores its times relative to the entry's earliest time, which the block's checksum does
// not cover. The latest time confirms it, unless both were overwritten with zeros or ones.
bool HasAmbiguousTimes(const IndexEntry& entry) {
  const TimeRange times = entry.bounds.time_range;
  return times.first == times.last && (times.first == 0 || times.first == -1);
}

class MemoryFile final : public File {
 public:
  explicit MemoryFile(std::string bytes) : bytes_(std::move(bytes)) {}

  std::string_view GetBytes() const { return bytes_; }

  Status ReadAt(uint64_t offset, std::span<char> output, ReadMode /*mode*/) const override {
    if (offset > bytes_.size() || output.size() > bytes_.size() - offset) {
      return MakeCorruptionError("{} bytes at offset {} exceed the part size {}", output.size(),
                                 offset, bytes_.size());
    }
    bytes_.copy(output.data(), output.size(), offset);
    return OkStatus();
  }
  Status WriteAt(uint64_t /*offset*/, std::string_view /*bytes*/) override {
    return absl::UnknownError("a part in memory is read-only");
  }
  Status SyncData() override { return OkStatus(); }
  StatusOr<uint64_t> GetSize() const override { return bytes_.size(); }

 private:
  const std::string bytes_;
};

}  // namespace

Status PartSalvager::IgnoreDamage(const Status& status) {
  if (absl::IsInternal(status)) io_error_.Update(status);
  return IsDamage(status) ? OkStatus() : status;
}

StatusOr<std::shared_ptr<PartSalvager>> PartSalvager::Open(FileSystem& file_system,
                                                           const std::string& path) {
  ASSIGN_OR_RETURN(std::unique_ptr<File> file, file_system.OpenFile(path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t file_size, file->GetSize());
  std::shared_ptr<PartSalvager> salvager(new PartSalvager(std::move(file), file_size));
  PageSource source(PartFile{&file_system, std::make_shared<PartCache>(PartCacheLimits{}), path});
  RETURN_IF_ERROR(AddContext(salvager->LocateBlocks(source), path));
  return salvager;
}

StatusOr<std::shared_ptr<PartSalvager>> PartSalvager::OpenFromMemory(std::string bytes) {
  const uint64_t size = bytes.size();
  auto file = std::make_unique<MemoryFile>(std::move(bytes));
  const std::string_view file_bytes = file->GetBytes();
  std::shared_ptr<PartSalvager> salvager(new PartSalvager(std::move(file), size));
  PageSource source(file_bytes);
  RETURN_IF_ERROR(salvager->LocateBlocks(source));
  return salvager;
}

Status PartSalvager::LocateBlocks(PageSource& source) {
  if (const Status status = source.LoadDescription(); !status.ok()) {
    RETURN_IF_ERROR(IgnoreDamage(status));
    RETURN_IF_ERROR(TryLoadDictionary(0));
    return SearchBlockEntries(0, file_size_);
  }
  description_ = source.GetDescription();
  ASSIGN_OR_RETURN(const auto footer, source.LoadFooter(ReadMode::kBlocking));
  for (const PageReference& page : {footer->dictionary, footer->GetDictionaryCopy()}) {
    if (page.size > 0 && dictionary_ == nullptr) RETURN_IF_ERROR(TryLoadDictionary(page.offset));
  }
  uint64_t directory_end_offset = 0;
  for (const Directory& directory : footer->directories) {
    const uint64_t begin_offset =
        std::exchange(directory_end_offset, directory.page.GetEndOffset());
    const auto sections = source.LoadSections(directory, ReadMode::kBlocking);
    if (!sections.ok()) {
      RETURN_IF_ERROR(IgnoreDamage(sections.status()));
      RETURN_IF_ERROR(SearchBlockEntries(begin_offset, directory.page.offset));
      continue;
    }
    for (const Section& section : **sections) {
      const StatusOr<BlockList> blocks = source.ReadBlockList(section);
      if (blocks.ok()) {
        blocks_.insert(blocks_.end(), blocks->begin(), blocks->end());
        continue;
      }
      RETURN_IF_ERROR(IgnoreDamage(blocks.status()));
      RETURN_IF_ERROR(SearchBlockEntries(section.page.offset, section.page.GetEndOffset()));
    }
  }
  return OkStatus();
}

Status PartSalvager::TryLoadDictionary(uint64_t offset) {
  const auto load_dictionary = [&]() -> Status {
    if (offset > file_size_ || file_size_ - offset < PartDictionary::kHeaderSize) return OkStatus();
    std::array<char, PartDictionary::kHeaderSize> header{};
    RETURN_IF_ERROR(file_->ReadAt(offset, header, ReadMode::kBlocking));
    const size_t size = LoadValue<uint32_t>(header.data());
    if (size > std::min(kMaxBlockBytes, file_size_ - offset)) return OkStatus();
    ScratchBuffer buffer;
    char* const page = buffer.Reserve(size);
    RETURN_IF_ERROR(file_->ReadAt(offset, {page, size}, ReadMode::kBlocking));
    ASSIGN_OR_RETURN(dictionary_, PartDictionary::Parse({page, size}, std::move(buffer)));
    return OkStatus();
  };
  return IgnoreDamage(load_dictionary());
}

Status PartSalvager::SearchBlockEntries(uint64_t begin_offset, uint64_t end_offset) {
  end_offset = std::min(end_offset, file_size_);
  std::string window;
  for (uint64_t offset = begin_offset; offset < end_offset; offset += kSearchWindowBytes) {
    window.resize(std::min(kSearchWindowBytes + IndexEntry::kFormat1Size - 1, end_offset - offset));
    if (const Status status = file_->ReadAt(offset, window, ReadMode::kBlocking); !status.ok()) {
      RETURN_IF_ERROR(IgnoreDamage(status));
      continue;
    }
    for (size_t index = 0; index + IndexEntry::kFormat1Size <= window.size(); ++index) {
      // An entry of any format begins with one of format 1, which suffices to read the block.
      const auto entry = LoadEntry<IndexEntry>(window.data() + index, 1);
      if (!IsPlausibleBlockEntry(entry, offset + index) ||
          searched_block_bytes_ + entry.page.size > kMaxReadAmplification * file_size_) {
        continue;
      }
      searched_block_bytes_ += entry.page.size;
      if (HasAmbiguousTimes(entry)) ambiguous_block_indexes_.insert(blocks_.size());
      blocks_.push_back(entry);
      index += IndexEntry::kFormat1Size - 1;
    }
  }
  return OkStatus();
}

StatusOr<std::string> PartSalvager::ReadRows(size_t target_bytes) {
  std::string rows;
  stamps_.clear();
  while (rows.size() < target_bytes && next_block_index_ < blocks_.size()) {
    const bool has_ambiguous_times = ambiguous_block_indexes_.contains(next_block_index_);
    const IndexEntry& block = blocks_[next_block_index_++];
    // A search also finds the entries of other pages, whose rows have been counted.
    if (block.page.offset < read_end_offset_) continue;
    if (block_filter_ && !block_filter_(block.bounds.hash_range)) continue;
    if (const Status status = DecodeBlock(block, has_ambiguous_times); !status.ok()) {
      RETURN_IF_ERROR(IgnoreDamage(status));
      continue;
    }
    for (const StampedRow& row : scratch_.decoded.rows) {
      rows.append(row.GetBytes());
      stamps_.push_back(row.stamp);
    }
    read_row_count_ += block.bounds.row_count;
    read_end_offset_ = block.page.GetEndOffset();
  }
  return rows;
}

Status PartSalvager::DecodeBlock(const IndexEntry& block, bool has_ambiguous_times) {
  const PageReference& page = block.page;
  if (page.size > std::min(kMaxBlockBytes, file_size_)) {
    return MakeCorruptionError("block at offset {} has the invalid size {}", page.offset,
                               page.size);
  }
  const std::span<char> buffer(scratch_.read_buffer.Reserve(page.size), page.size);
  const std::string_view bytes(buffer.data(), buffer.size());
  Status status = file_->ReadAt(page.offset, buffer, ReadMode::kBlocking);
  if (status.ok()) status = VerifyPage(page, bytes);
  const auto header = status.ok() ? Format2BlockHeader::Parse(bytes) : Format2BlockHeader{};
  const bool is_format2 = header.marker == Format2BlockHeader::kMarker;
  BlockDecoder& decoder = scratch_.GetDecoder(is_format2 ? 2 : 1);
  // An intact page that fails to open is an index page, or a block whose dictionary is damaged.
  const bool is_block = !status.ok() || is_format2;
  if (status.ok()) status = decoder.OpenBlock(bytes, block.bounds, dictionary_.get());
  if (!status.ok()) {
    if (is_block) damaged_row_count_ += block.bounds.row_count;
    return status;
  }
  if (has_ambiguous_times && !is_format2) {
    damaged_row_count_ += block.bounds.row_count;
    return MakeCorruptionError("nothing confirms the times of the block at offset {}", page.offset);
  }
  RETURN_IF_ERROR(decoder.DecodeRows(0, block.bounds.row_count, scratch_.decoded));
  RowBounds bounds;
  for (const RowView row : scratch_.decoded.rows) bounds.IncludeRow(row.GetHash(), row.GetTime());
  if (bounds == block.bounds) return OkStatus();
  return MakeCorruptionError("rows at offset {} differ from their index entry", page.offset);
}

uint64_t PartSalvager::GetUnreadableRowCount() const {
  if (!description_) return damaged_row_count_;
  return description_->info.row_count - std::min(description_->info.row_count, read_row_count_);
}

}  // namespace waybill
