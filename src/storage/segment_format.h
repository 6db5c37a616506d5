// The contents of a segment file. Performs no I/O. See docs/formats/storage.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "runtime/file_system.h"

namespace waybill {

inline constexpr size_t kSegmentHeaderBytes = kDiskBlockSize;
inline constexpr size_t kSegmentRecordHeaderBytes = 64;

struct SegmentIdentity {
  ClusterId cluster_id = 0;
  uint16_t format_version = 0;
  // Random, and replaced when the segment is recycled. The file's name is the authoritative copy.
  uint64_t generation = 0;
};

struct SegmentRecord {
  ClusterId cluster_id = 0;
  PartId part_id;
  std::string_view payload;
  bool is_intact = false;  // False if the payload is truncated or fails its checksum.
  uint64_t offset = 0;
};

constexpr uint64_t RoundUpToBlock(uint64_t size) {
  return (size + kDiskBlockSize - 1) / kDiskBlockSize * kDiskBlockSize;
}

// Includes the header and the padding.
constexpr uint64_t GetSegmentRecordSize(uint64_t payload_size) {
  return RoundUpToBlock(kSegmentRecordHeaderBytes + payload_size);
}

// The first block of the file. It omits the generation, so recycling never rewrites it.
std::string EncodeSegmentHeader(const SegmentIdentity& identity);

// Whether bytes starts with the intact header of a segment file.
bool HasSegmentHeader(std::string_view bytes);

// output holds the bytes that will be written at the file offset output_offset.
void AppendSegmentRecord(const SegmentIdentity& identity, PartId part_id, std::string_view payload,
                         uint64_t output_offset, std::string& output);

// Marks the record that output ends with, which starts at the file offset record_offset, as the
// first of a write that followed a successful sync. Has no effect if its padding has no room.
void MarkFirstRecordOfWrite(uint64_t generation, uint64_t record_offset, uint64_t payload_size,
                            std::string& output);
// The file offset before which all of records, the result of ScanSegment for bytes, were synced.
uint64_t FindSyncedOffset(std::string_view bytes, uint64_t generation,
                          std::span<const SegmentRecord> records);

// Returns the record of generation that begins at the file offset offset, if its header is valid.
// bytes holds the file from that offset on. Fails only with kUnimplemented, for an unknown format.
StatusOr<std::optional<SegmentRecord>> ParseSegmentRecord(std::string_view bytes, uint64_t offset,
                                                          uint64_t generation);

// Returns each record of generation whose header is valid, in file order; the payloads point into
// bytes. Damage is skipped. Fails only with kUnimplemented, for an unknown format.
StatusOr<std::vector<SegmentRecord>> ScanSegment(std::string_view bytes, uint64_t generation);
// The records of generation that ScanSegment has skipped for a damaged header, none of them intact.
// A payload ends at the next record unless its checksum or its part's footer gives its size.
// If nothing is left of a header, the record may be of an earlier generation. One whose bytes a
// purge or a recycling can also produce is added to ambiguous_records instead, unless that is null.
std::vector<SegmentRecord> FindDamagedHeaders(
    std::string_view bytes, uint64_t generation, std::span<const SegmentRecord> scanned_records,
    std::vector<SegmentRecord>* ambiguous_records = nullptr);
// As ScanSegment, for a file that has lost its name: it returns the records of every generation.
// The bytes between them become records that are not intact. Those have the part id zero unless
// they begin with a damaged header, since they are normally the remainder of an overwritten record.
StatusOr<std::vector<SegmentRecord>> ScanAllGenerations(std::string_view bytes);

}  // namespace waybill
