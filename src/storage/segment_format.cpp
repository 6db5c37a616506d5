#include "storage/segment_format.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/bytes.h"
#include "common/hash.h"
#include "common/version.h"
#include "part/part.h"
#include "part/part_format.h"

namespace waybill {
namespace {

constexpr uint32_t kFileMagic = 0x47534257;    // "WBSG"
constexpr uint32_t kRecordMagic = 0x52534257;  // "WBSR"

// Both headers are the same in every format version, so that a reader can tell a newer format from
// damage. Each is followed by its checksum.
struct FileHeader {
  uint32_t magic;
  uint32_t format_version;
  ClusterId cluster_id;
};

struct RecordHeader {
  uint32_t magic;
  uint32_t format_version;
  ClusterId cluster_id;
  uint64_t generation;
  PartId part_id;
  uint64_t payload_size;
  uint64_t payload_checksum;
};

static_assert(std::has_unique_object_representations_v<FileHeader> &&
              std::has_unique_object_representations_v<RecordHeader>);
static_assert(sizeof(RecordHeader) + sizeof(uint64_t) == kSegmentRecordHeaderBytes);

RecordHeader MakeRecordHeader(const SegmentIdentity& identity, PartId part_id,
                              std::string_view payload) {
  return {.magic = kRecordMagic,
          .format_version = identity.format_version,
          .cluster_id = identity.cluster_id,
          .generation = identity.generation,
          .part_id = part_id,
          .payload_size = payload.size(),
          .payload_checksum = ComputeChecksum(payload)};
}

// The checksum is seeded with the file offset, so a header is valid only where it was written.
template <typename Header>
void AppendHeader(const Header& header, uint64_t offset, std::string& output) {
  AppendValue(output, header);
  AppendValue(output, ComputeChecksum(GetValueBytes(header), offset));
}

template <typename Header>
std::optional<Header> ReadHeader(std::string_view bytes, uint64_t offset, uint32_t magic) {
  ByteReader reader(bytes);
  const auto header = reader.ReadValue<Header>();
  const auto checksum = reader.ReadValue<uint64_t>();
  if (reader.HasFailed() || header.magic != magic ||
      checksum != ComputeChecksum(GetValueBytes(header), offset)) {
    return std::nullopt;
  }
  return header;
}

Status CheckFormatVersion(uint32_t format_version, uint64_t offset) {
  if (format_version <= kMaxReadableFormats.segment) return OkStatus();
  return MakeError(StatusCode::kUnimplemented,
                   "the header at offset {} has segment format {}; this binary reads up to {}",
                   offset, format_version, kMaxReadableFormats.segment);
}

// The first intact part footer in bytes. Its offset and byte_count count from the start of bytes.
std::optional<PartFooter> FindFooter(std::string_view bytes) {
  constexpr std::string_view kPartMagic = "WAYBPART";
  for (size_t offset = bytes.find(kPartMagic); offset != std::string_view::npos;
       offset = bytes.find(kPartMagic, offset + 1)) {
    const std::string_view part = bytes.substr(0, offset + kPartMagic.size() + sizeof(uint64_t));
    const StatusOr<size_t> size = ParseFooterSize(part, part.size());
    if (!size.ok()) continue;
    auto footer = ParseFooter(part.substr(part.size() - *size), part.size(), nullptr);
    if (footer.ok()) return *std::move(footer);
  }
  return std::nullopt;
}

// Omits what follows the payload, if the damaged header confirms its size or it is an intact part.
std::string_view TrimPayload(const RecordHeader& header, std::string_view bytes) {
  const std::string_view payload = bytes.substr(0, header.payload_size);
  if (ComputeChecksum(payload) == header.payload_checksum) return payload;
  const std::optional<PartFooter> footer = FindFooter(bytes);
  if (!footer) return bytes;
  const std::string_view part = bytes.substr(0, footer->description.info.byte_count);
  return Part::OpenFromMemory(std::string(part)).ok() ? part : bytes;
}

// Whether the header of record has all of its fields or its checksum intact, which confirms the
// generation that it names.
bool HasKnownGeneration(std::string_view bytes, const SegmentRecord& record) {
  ByteReader reader(bytes.substr(record.offset));
  const auto header = reader.ReadValue<RecordHeader>();
  const auto checksum = reader.ReadValue<uint64_t>();
  RecordHeader expected =
      MakeRecordHeader({record.cluster_id, 1, header.generation}, record.part_id, record.payload);
  for (; expected.format_version <= kMaxReadableFormats.segment; ++expected.format_version) {
    const std::string_view fields = GetValueBytes(expected);
    if (fields == GetValueBytes(header) || ComputeChecksum(fields, record.offset) == checksum) {
      return true;
    }
  }
  return false;
}

// Finds by their part footers the records from gap_offset on whose headers confirm no
// generation. Skips those that records has already.
void AddHeaderlessRecords(std::string_view bytes, uint64_t gap_offset, bool is_last_gap,
                          std::vector<SegmentRecord>& records,
                          std::vector<SegmentRecord>* ambiguous_records) {
  for (uint64_t end_offset = gap_offset; end_offset < bytes.size();) {
    const uint64_t search_offset = end_offset;
    const std::optional<PartFooter> footer = FindFooter(bytes.substr(search_offset));
    if (!footer) return;
    const PartDescription& description = footer->description;
    end_offset += description.info.byte_count;
    if (footer->directories.empty()) continue;
    const uint64_t size_before_footer = kSegmentRecordHeaderBytes + footer->dictionary.size +
                                        footer->directories.back().page.GetEndOffset();
    // A later record has overwritten the start of this one.
    if (size_before_footer > footer->offset) continue;
    const uint64_t offset = search_offset + footer->offset - size_before_footer;
    const std::string_view block = bytes.substr(offset, kDiskBlockSize);
    if (offset % kDiskBlockSize != 0) continue;
    const auto payload = bytes.substr(0, end_offset).substr(offset + kSegmentRecordHeaderBytes);
    const SegmentRecord record{description.cluster_id, description.info.id, payload, false, offset};
    if (std::ranges::count(records, offset, &SegmentRecord::offset) == 0) {
      if (ReadHeader<RecordHeader>(block, offset, kRecordMagic) ||
          HasKnownGeneration(bytes, record)) {
        continue;
      }
      // A purge fills the first block of a record with zeros. After the last record, a damaged part
      // normally remains from an earlier generation.
      const bool is_ambiguous = block.find_first_not_of('\0') == std::string_view::npos ||
                                (is_last_gap && !Part::OpenFromMemory(std::string(payload)).ok());
      if (!is_ambiguous) {
        records.push_back(record);
      } else if (ambiguous_records != nullptr) {
        ambiguous_records->push_back(record);
      }
    }
  }
}

// Empty if the record's padding has no room for it.
std::string MakeWriteMark(uint64_t generation, uint64_t record_offset, uint64_t payload_size) {
  std::string mark;
  AppendValue(mark, ComputeChecksum(GetValueBytes(generation), record_offset));
  const uint64_t padding_size =
      GetSegmentRecordSize(payload_size) - kSegmentRecordHeaderBytes - payload_size;
  return padding_size >= mark.size() ? mark : "";
}

}  // namespace

void MarkFirstRecordOfWrite(uint64_t generation, uint64_t record_offset, uint64_t payload_size,
                            std::string& output) {
  const std::string mark = MakeWriteMark(generation, record_offset, payload_size);
  output.replace(output.size() - mark.size(), mark.size(), mark);
}

uint64_t FindSyncedOffset(std::string_view bytes, uint64_t generation,
                          std::span<const SegmentRecord> records) {
  for (const SegmentRecord& record : std::views::reverse(records)) {
    const std::string mark = MakeWriteMark(generation, record.offset, record.payload.size());
    const uint64_t end_offset = record.offset + GetSegmentRecordSize(record.payload.size());
    if (!mark.empty() && bytes.substr(0, end_offset).ends_with(mark)) return record.offset;
  }
  return 0;
}

std::string EncodeSegmentHeader(const SegmentIdentity& identity) {
  std::string bytes;
  AppendHeader(FileHeader{kFileMagic, identity.format_version, identity.cluster_id}, 0, bytes);
  bytes.resize(kSegmentHeaderBytes);
  return bytes;
}

bool HasSegmentHeader(std::string_view bytes) {
  return ReadHeader<FileHeader>(bytes, 0, kFileMagic).has_value();
}

void AppendSegmentRecord(const SegmentIdentity& identity, PartId part_id, std::string_view payload,
                         uint64_t output_offset, std::string& output) {
  const size_t start = output.size();
  AppendHeader(MakeRecordHeader(identity, part_id, payload), output_offset + start, output);
  output.append(payload);
  output.resize(start + GetSegmentRecordSize(payload.size()));
}

StatusOr<std::optional<SegmentRecord>> ParseSegmentRecord(std::string_view bytes, uint64_t offset,
                                                          uint64_t generation) {
  const auto header = ReadHeader<RecordHeader>(bytes, offset, kRecordMagic);
  if (!header || header->generation != generation) return std::nullopt;
  RETURN_IF_ERROR(CheckFormatVersion(header->format_version, offset));
  const auto payload = bytes.substr(kSegmentRecordHeaderBytes, header->payload_size);
  const bool is_intact = payload.size() == header->payload_size &&
                         ComputeChecksum(payload) == header->payload_checksum;
  return SegmentRecord{header->cluster_id, header->part_id, payload, is_intact, offset};
}

StatusOr<std::vector<SegmentRecord>> ScanSegment(std::string_view bytes, uint64_t generation) {
  // Records describe themselves, so a damaged file header loses none of them.
  if (const auto header = ReadHeader<FileHeader>(bytes, 0, kFileMagic)) {
    RETURN_IF_ERROR(CheckFormatVersion(header->format_version, 0));
  }
  std::vector<SegmentRecord> records;
  uint64_t offset = kSegmentHeaderBytes;
  while (offset < bytes.size()) {
    ASSIGN_OR_RETURN(const auto record,
                     ParseSegmentRecord(bytes.substr(offset), offset, generation));
    if (record) records.push_back(*record);
    offset += record ? GetSegmentRecordSize(record->payload.size()) : kDiskBlockSize;
  }
  return records;
}

std::vector<SegmentRecord> FindDamagedHeaders(std::string_view bytes, uint64_t generation,
                                              std::span<const SegmentRecord> scanned_records,
                                              std::vector<SegmentRecord>* ambiguous_records) {
  std::vector<SegmentRecord> records;
  const auto search_gap = [&](uint64_t start_offset, uint64_t end_offset) {
    const size_t first_index = records.size();
    for (uint64_t offset = start_offset; offset + kSegmentRecordHeaderBytes <= end_offset;
         offset += kDiskBlockSize) {
      ByteReader reader(bytes.substr(offset));
      auto header = reader.ReadValue<RecordHeader>();
      // A generation is random, so only a header has it. If it is the damaged field, the checksum
      // matches once it is corrected.
      if (std::exchange(header.generation, generation) != generation &&
          reader.ReadValue<uint64_t>() != ComputeChecksum(GetValueBytes(header), offset)) {
        continue;
      }
      if (records.size() > first_index) {
        SegmentRecord& last = records.back();
        last.payload = last.payload.substr(0, offset - last.offset - kSegmentRecordHeaderBytes);
      }
      const std::string_view payload = TrimPayload(
          header, bytes.substr(offset, end_offset - offset).substr(kSegmentRecordHeaderBytes));
      records.push_back({header.cluster_id, header.part_id, payload, false, offset});
    }
    AddHeaderlessRecords(bytes.substr(0, end_offset), start_offset, end_offset == bytes.size(),
                         records, ambiguous_records);
  };
  uint64_t gap_offset = kSegmentHeaderBytes;
  for (const SegmentRecord& record : scanned_records) {
    search_gap(gap_offset, record.offset);
    gap_offset = record.offset + GetSegmentRecordSize(record.payload.size());
  }
  search_gap(gap_offset, bytes.size());
  return records;
}

StatusOr<std::vector<SegmentRecord>> ScanAllGenerations(std::string_view bytes) {
  const auto file_header = ReadHeader<FileHeader>(bytes, 0, kFileMagic);
  ClusterId cluster_id = file_header ? file_header->cluster_id : 0;
  const auto load_header = [&](uint64_t offset) {
    return ByteReader(bytes.substr(offset)).ReadValue<RecordHeader>();
  };
  const auto resembles_header = [&](const RecordHeader& header) {
    return header.magic == kRecordMagic || (cluster_id != 0 && header.cluster_id == cluster_id);
  };
  std::vector<SegmentRecord> records;
  for (uint64_t offset = kSegmentHeaderBytes; offset + kSegmentRecordHeaderBytes <= bytes.size();) {
    const RecordHeader header = load_header(offset);
    ASSIGN_OR_RETURN(const auto record,
                     ParseSegmentRecord(bytes.substr(offset), offset, header.generation));
    if (record) cluster_id = record->cluster_id;
    if (record && record->is_intact) {
      records.push_back(*record);
      offset += GetSegmentRecordSize(record->payload.size());
      continue;
    }
    // A later generation may have written its records over a payload that is not intact.
    uint64_t end_offset = offset + kDiskBlockSize;
    while (end_offset < bytes.size() && !resembles_header(load_header(end_offset))) {
      end_offset += kDiskBlockSize;
    }
    const std::string_view payload = TrimPayload(
        header, bytes.substr(offset, end_offset - offset).substr(kSegmentRecordHeaderBytes));
    if (record) {
      records.push_back(*record);
    } else if (payload.find_first_not_of('\0') != std::string_view::npos) {
      records.push_back({cluster_id, resembles_header(header) ? header.part_id : PartId{}, payload,
                         false, offset});
    }
    offset = end_offset;
  }
  return records;
}

}  // namespace waybill
