// Reads an immutable part. Every loaded byte is verified against PartInfo::checksum; a mismatch is
// kDataLoss, and a format that this binary does not know is kUnimplemented.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "event/row.h"
#include "part/erasure_set.h"
#include "part/page_source.h"
#include "part/part_cache.h"
#include "part/part_info.h"
#include "part/row_stamp.h"
#include "runtime/file_system.h"

namespace waybill {

// The position of a row in its shipment's timeline.
struct TimelineKey {
  static TimelineKey FromRow(RowView row) { return {row.GetTime(), row.ComputeTieBreaker()}; }

  int64_t time_us = 0;
  Fingerprint tie_breaker;
  auto operator<=>(const TimelineKey&) const = default;
};

// The only block of a part that may hold a shipment.
struct BlockAddress {
  PageReference page;
  uint32_t row_count = 0;
};

struct ShipmentScan {
  std::string_view shipment_id;
  uint64_t hash = 0;
  TimeRange time_range;
  bool is_descending = false;
  // The scan may omit the rows that precede this key in its direction.
  std::optional<TimelineKey> start;
  // If it is set, the scan reads no filter or index page.
  std::optional<BlockAddress> block;
  // If it is set, the scan may omit the rows that these cover.
  const PartErasures* erasures = nullptr;
};

// Receives rows that are valid only during the call. Returns false to end the scan.
using RowVisitor = absl::FunctionRef<bool(const StampedRow&)>;
// The visit_erased_row of a scan whose work has no budget.
inline constexpr auto kSkipErasedRow = [](const StampedRow&) { return true; };

// Thread-safe. A memory-backed part never blocks.
class Part {
  struct ConstructorKey {
    explicit ConstructorKey() = default;
  };

 public:
  // Verifies every checksum in bytes. The caller compares GetInfo() with what it expected.
  static StatusOr<std::shared_ptr<const Part>> OpenFromMemory(std::string bytes);
  // Performs no I/O: the file is opened, and compared with info, at the first read.
  static std::shared_ptr<const Part> OpenFromFile(FileSystem& file_system,
                                                  std::shared_ptr<PartCache> cache,
                                                  std::string path, ClusterId cluster_id,
                                                  const PartInfo& info);
  // Reads the identity of a file that no manifest describes. Blocks.
  static StatusOr<PartDescription> DescribeFile(FileSystem& file_system, const std::string& path);

  Part(ConstructorKey, std::string bytes);
  Part(ConstructorKey, PartFile file, const PartDescription& description);

  ClusterId GetClusterId() const { return source_.GetDescription().cluster_id; }
  const PartInfo& GetInfo() const { return source_.GetDescription().info; }
  // The encoded part if it is memory-backed, otherwise empty.
  std::string_view GetMemoryBytes() const { return bytes_; }
  const PageSource& GetPageSource() const { return source_; }
  // Both are absent unless the part is memory-backed and has one section, as most insert parts do.
  BloomFilter GetShipmentFilter() const { return shipment_filter_; }
  BloomFilter GetRowFilter() const { return row_filter_; }

  // Visits the shipment's rows within scan.time_range, in row order or its reverse. An error, also
  // a would-block error, can follow some visited rows.
  Status ScanShipment(const ShipmentScan& scan, ReadMode mode, RowVisitor visitor) const;

  // Appends to indexes the index of each element of rows that this part contains. rows must be in
  // row order, and digests[i] must be rows[i].ComputeDigest(). The appended indexes ascend. An
  // error leaves indexes unchanged. If stamps is set, it gets the stored stamp of each of them, and
  // is unspecified after an error.
  Status FindRows(std::span<const RowView> rows, std::span<const uint64_t> digests, ReadMode mode,
                  std::vector<uint32_t>& indexes, std::vector<RowStamp>* stamps = nullptr) const;

  // The lowest and the highest commit version of the rows.
  StatusOr<VersionRange> ReadCommitVersions(ReadMode mode) const;

  // The remaining methods block.

  StatusOr<uint64_t> CountRows(HashRange hash_range, TimeRange time_range) const;
  // Of the rows within hash_range and not below cutoff_us. Decodes them unless these are all rows.
  StatusOr<RowSummary> SummarizeRows(HashRange hash_range, int64_t cutoff_us = kNoCutoff) const;
  // Unverified bytes for a transfer. The result is shorter than size at the end of the part.
  StatusOr<std::string> ReadEncodedBytes(uint64_t offset, size_t size,
                                         OpenMode open_mode = OpenMode::kRead) const;
  // The index with which PartStreamVerifier verifies those bytes.
  StatusOr<std::string> ReadEncodedIndex(OpenMode open_mode = OpenMode::kRead) const;

  // Reads every byte from the backing store, ignoring cached copies, and checks every checksum.
  Status VerifyChecksums(OpenMode open_mode = OpenMode::kRead) const;
  // As VerifyChecksums, and decodes every row to check the order, the ranges, the index, the
  // filters, the row count and the digests.
  Status VerifyRows() const;
  // Drops the cached descriptor, so that the next read opens the path again.
  void CloseFile() const { source_.CloseFile(); }

 private:
  BloomFilter shipment_filter_;
  BloomFilter row_filter_;
  std::string bytes_;
  PageSource source_;
};

// A part as one manifest version shows it. Holding it keeps the part's file from being deleted.
struct VisiblePart {
  std::shared_ptr<const Part> part;
  HashRange visible_range;
  // ScanParts and ScanShipment apply them. So does a ColumnScanner that has them.
  PartErasures erasures;

  // As Part::ScanShipment, for the rows that are visible and not erased. Each other row that it has
  // decoded goes to visit_erased_row. It reads no block that lies within an erased time range.
  Status ScanShipment(const ShipmentScan& scan, ReadMode mode, RowVisitor visitor,
                      RowVisitor visit_erased_row = kSkipErasedRow) const;
  // The digest of the stamps of the visible rows that are not below cutoff_us. Its sum over the
  // inputs of a merge equals its sum over the outputs. Blocks, and decodes the rows unless all of
  // them count.
  StatusOr<uint64_t> ComputeStampDigest(int64_t cutoff_us = kNoCutoff) const;
};

// The parts of one selection share their ErasureSet. Returns null if they have none.
inline const ErasureSet* FindErasureSet(std::span<const VisiblePart> parts) {
  return parts.empty() ? nullptr : parts.front().erasures.set.get();
}

}  // namespace waybill
