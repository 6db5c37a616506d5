// Row generators, a reference model and an observable file system for the part tests.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "part/part_builder.h"
#include "part/part_merger.h"
#include "simulation/world/simulated_disk.h"

namespace waybill {

inline constexpr ClusterId kTestClusterId = 0xc1;
// One shipment per block, so that 64 shipments fill a section and 2,048 a directory.
inline constexpr PartEncoding kTinyBlockEncoding = {.target_block_rows = 1};

// A format and its writer's choices.
struct PartLayout {
  uint16_t format_version = 1;
  PartEncoding encoding;
};

enum class FormatVariant : uint8_t {
  kFormat1,
  kFormat2,
  kFormat2WithDictionary,
  kFormat3WithDictionary
};

// The base of the tests that hold for every format.
class FormatTest : public testing::TestWithParam<FormatVariant> {
 protected:
  static uint16_t GetFormatVersion() {
    if (GetParam() == FormatVariant::kFormat3WithDictionary) return 3;
    return GetParam() == FormatVariant::kFormat1 ? 1 : 2;
  }
  static size_t GetDictionaryCount() {
    return GetParam() >= FormatVariant::kFormat2WithDictionary ? 1 : 0;
  }
  static PartLayout MakeLayout(PartEncoding encoding = {}) {
    encoding.dictionary_sample_bytes = GetDictionaryCount() * kKiB;
    return {GetFormatVersion(), encoding};
  }
};

inline auto ListFormatVariants() {
  return testing::Values(FormatVariant::kFormat1, FormatVariant::kFormat2,
                         FormatVariant::kFormat2WithDictionary,
                         FormatVariant::kFormat3WithDictionary);
}

// The reference model of a part: its distinct rows, in row order.
using RowList = std::vector<std::string>;

inline RowView GetView(const std::string& row) { return RowView(row.data()); }
std::vector<RowView> GetViews(const RowList& rows);
RowList SortRows(RowList rows);
RowList SelectRows(const RowList& rows, HashRange hash_range, TimeRange time_range = {});
RowSummary SummarizeRowList(const RowList& rows);

std::string MakeRow(std::string_view shipment_id, int64_t time_us,
                    std::string_view description = "");
// All of these ids have the same hash.
std::string MakeCollidingShipmentId(uint64_t index);
// One row for each of the shipments PREFIX0, PREFIX1 and so on.
RowList MakeShipmentRows(size_t row_count, int64_t time_us = 0, std::string_view prefix = "S");
// Arbitrary fields, with hash collisions, long timelines, equal times and extreme times.
RowList GenerateRows(Random& random, size_t max_row_count);
PartLayout GenerateLayout(Random& random);
// The bounds are at or next to values in rows, or unbounded. The range may be empty.
HashRange GenerateHashRange(Random& random, const RowList& rows);
TimeRange GenerateTimeRange(Random& random, const RowList& rows);

// Each row's stamp is a function of its bytes.
std::string BuildPart(const RowList& rows, const PartLayout& layout = {}, PartId id = {7, 8},
                      HashRange hash_range = {});
std::shared_ptr<const Part> OpenMemoryPart(const RowList& rows, const PartLayout& layout = {});

StatusOr<RowList> ReadAllRows(const std::shared_ptr<const Part>& part);
StatusOr<RowList> ReadShipment(const Part& part, std::string_view shipment_id,
                               ReadMode mode = ReadMode::kBlocking);
StatusOr<std::vector<uint32_t>> FindRowIndexes(const Part& part, const RowList& rows,
                                               ReadMode mode = ReadMode::kBlocking);

struct FileStatistics {
  size_t open_file_count = 0;
  size_t max_open_file_count = 0;
  std::map<uint64_t, size_t> read_counts_by_offset;
  size_t read_count = 0;
  size_t read_byte_count = 0;
  size_t max_unsynced_byte_count = 0;
  size_t unsynced_close_count = 0;
};

// Part files on a simulated disk. It is the FileSystem of its parts, and counts their operations.
class PartFiles final : public FileSystem {
 public:
  explicit PartFiles(PartCacheLimits limits = {});

  static std::string GetPath(PartId id) { return "/parts/" + FormatPartId(id); }
  void WriteFile(PartId id, std::string_view bytes);
  std::shared_ptr<const Part> OpenPart(const PartInfo& info);
  std::shared_ptr<const Part> StorePart(const RowList& rows, const PartLayout& layout = {},
                                        HashRange hash_range = {});
  MergeOptions MakeMergeOptions();

  SimulatedDisk& GetDisk() { return disk_; }
  PartCache& GetCache() { return *cache_; }
  const FileStatistics& GetStatistics() const { return statistics_; }
  void ResetStatistics() { statistics_ = {.open_file_count = statistics_.open_file_count}; }
  void SetOpenError(Status error) { open_error_ = std::move(error); }

  StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override;
  Status RenameFile(const std::string& source_path, const std::string& target_path) override {
    return disk_.RenameFile(source_path, target_path);
  }
  Status RemoveFile(const std::string& path) override { return disk_.RemoveFile(path); }
  Status CreateDirectories(const std::string& path) override {
    return disk_.CreateDirectories(path);
  }
  StatusOr<std::vector<DirectoryEntry>> ListDirectory(const std::string& path) override {
    return disk_.ListDirectory(path);
  }
  Status SyncDirectory(const std::string& path) override { return disk_.SyncDirectory(path); }
  Status RemoveDirectory(const std::string& path) override { return disk_.RemoveDirectory(path); }
  StatusOr<std::unique_ptr<DirectoryLock>> LockDirectory(const std::string& path) override {
    return disk_.LockDirectory(path);
  }
  StatusOr<uint64_t> GetAvailableBytes(const std::string& path) override {
    return disk_.GetAvailableBytes(path);
  }
  StatusOr<uint64_t> GetCapacityBytes(const std::string& path) override {
    return disk_.GetCapacityBytes(path);
  }

 private:
  PartId GenerateId() { return {1, ++part_count_}; }

  Scheduler scheduler_{1};
  EventOwner owner_;
  SimulatedDisk disk_{scheduler_, owner_};
  std::shared_ptr<PartCache> cache_;
  FileStatistics statistics_;
  Status open_error_;
  uint64_t part_count_ = 0;
};

}  // namespace waybill
