// An immutable file of index pages in key order. Every loaded byte is verified against
// IndexRunInfo::checksum.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "index/index_page.h"
#include "part/part_format.h"
#include "runtime/file_system.h"

namespace waybill {

struct IndexRunInfo {
  uint64_t byte_count = 0;
  uint64_t page_count = 0;
  uint64_t checksum = 0;  // Of the page list, which ends the file.
};

struct IndexPageEntry {
  uint64_t first_key = 0;
  uint64_t end_offset = 0;
  uint64_t checksum = 0;
};

// Thread-safe. It keeps the page list in memory, so a probe takes one read.
class IndexRun {
 public:
  // Blocks. A run of up to max_resident_bytes keeps its pages in memory too.
  static StatusOr<std::shared_ptr<const IndexRun>> Open(FileSystem& file_system, std::string path,
                                                        size_t value_size, IndexRunInfo info,
                                                        uint64_t max_resident_bytes);

  const std::string& GetPath() const { return path_; }
  const IndexRunInfo& GetInfo() const { return info_; }
  // Whether a read has found damage.
  bool IsDamaged() const { return is_damaged_; }

  // Appends the values of key.
  Status FindValues(uint64_t key, ReadMode mode, std::vector<IndexValue>& values) const;
  // Starts the read that FindValues will need.
  void PrefetchKey(uint64_t key) const;
  // The source bypasses the page cache, and must not outlive the run.
  StatusOr<std::unique_ptr<PostingSource>> CreateSource() const;

 private:
  class Source;

  // Empty if key precedes every page.
  std::optional<PageReference> FindPage(uint64_t key) const;
  PageReference GetPage(size_t page_index) const;
  Status AnnotateError(Status status) const;

  FileSystem* file_system_ = nullptr;
  std::string path_;
  size_t value_size_ = 0;
  IndexRunInfo info_;
  std::unique_ptr<File> file_;
  std::vector<IndexPageEntry> pages_;
  std::string resident_bytes_;  // Empty, or the whole file.
  mutable std::atomic<bool> is_damaged_ = false;
};

// All methods block.
class IndexRunWriter {
 public:
  IndexRunWriter(std::unique_ptr<File> file, size_t value_size)
      : file_(std::move(file)), encoder_(value_size) {}

  // As IndexPageEncoder::AddKey.
  Status AddKey(uint64_t key, std::span<const IndexValue> values);
  // Syncs the file, but not its directory.
  StatusOr<IndexRunInfo> FinishRun();

 private:
  Status WritePage();

  std::unique_ptr<File> file_;
  IndexPageEncoder encoder_;
  std::string page_;
  std::vector<IndexPageEntry> pages_;
  uint64_t byte_count_ = 0;
};

}  // namespace waybill
