#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "part/block_reader.h"
#include "runtime/file_system.h"

namespace waybill {

// Reads the rows that still verify from a part file that may be damaged or truncated. All methods
// block. An I/O error counts as damage; a resource error and an unknown format are returned.
class PartSalvager {
 public:
  // Locates the blocks. Where an index page is damaged, it searches the bytes for block entries.
  static StatusOr<std::shared_ptr<PartSalvager>> Open(FileSystem& file_system,
                                                      const std::string& path);

  static StatusOr<std::shared_ptr<PartSalvager>> OpenFromMemory(std::string bytes);

  // Empty if the footer is damaged.
  const std::optional<PartDescription>& GetDescription() const { return description_; }

  // ReadRows then skips the blocks for whose hashes filter is false. The row counts become invalid.
  void SetBlockFilter(std::function<bool(HashRange)> filter) { block_filter_ = std::move(filter); }

  // Returns the concatenated rows of the next intact blocks, stopping once they reach target_bytes.
  // The result is empty at the end.
  StatusOr<std::string> ReadRows(size_t target_bytes);
  // The stamp of each row that the last ReadRows returned.
  const std::vector<RowStamp>& GetStamps() const { return stamps_; }

  // The rows that ReadRows has returned.
  uint64_t GetReadRowCount() const { return read_row_count_; }
  // Valid at the end. It is a lower bound if the footer is damaged.
  uint64_t GetUnreadableRowCount() const;
  // The first one, or OK. Another attempt may read the rows that it hid.
  const Status& GetIoError() const { return io_error_; }

 private:
  PartSalvager(std::unique_ptr<File> file, uint64_t file_size)
      : file_(std::move(file)), file_size_(file_size) {}

  Status IgnoreDamage(const Status& status);
  Status LocateBlocks(PageSource& source);
  // Leaves dictionary_ null unless an intact dictionary begins at offset.
  Status TryLoadDictionary(uint64_t offset);
  Status SearchBlockEntries(uint64_t begin_offset, uint64_t end_offset);
  Status DecodeBlock(const IndexEntry& block, bool has_ambiguous_times);

  const std::unique_ptr<File> file_;
  const uint64_t file_size_;
  std::optional<PartDescription> description_;
  std::shared_ptr<const PartDictionary> dictionary_;
  std::vector<IndexEntry> blocks_;
  uint64_t searched_block_bytes_ = 0;
  // The indexes in blocks_ of the entries that a search found, and whose times may be overwritten.
  std::set<size_t> ambiguous_block_indexes_;

  std::function<bool(HashRange)> block_filter_;
  size_t next_block_index_ = 0;
  uint64_t read_end_offset_ = 0;  // The end of the last intact block.
  uint64_t read_row_count_ = 0;
  uint64_t damaged_row_count_ = 0;
  std::vector<RowStamp> stamps_;
  Status io_error_;
  BlockScratch scratch_;
};

}  // namespace waybill
