#include "part/part_format.h"

#include "common/hash.h"
#include "common/version.h"
#include "event/row.h"

namespace waybill {
namespace {

constexpr std::string_view kPartMagic = "WAYBPART";
// Limits the allocation that a corrupt trailer can cause. It suffices for 500 million blocks.
constexpr size_t kMaxFooterSize = 16 * kMiB;

struct FooterHeader {
  ClusterId cluster_id = 0;
  PartId id;
  HashRange hash_range;
  uint64_t row_digest = 0;
};
static_assert(sizeof(FooterHeader) == 48);

struct Trailer {
  uint32_t footer_size = 0;
  uint16_t format_version = 0;
  std::string_view magic;
  uint64_t checksum = 0;
};

Trailer ParseTrailer(std::string_view tail) {
  ByteReader reader(tail.substr(tail.size() - kPartTrailerSize));
  return {.footer_size = reader.ReadValue<uint32_t>(),
          .format_version = reader.ReadValue<uint16_t>(),
          .magic = reader.ReadBytes(kPartMagic.size()),
          .checksum = reader.ReadValue<uint64_t>()};
}

std::string_view GetColumnList() {
  static const std::string kColumnList = [] {
    std::string list = "shipment_id:s,event_time:t";
    for (const std::string_view name : kStringFieldNames) list += fmt::format(",{}:s", name);
    for (const std::string_view name : kNumberFieldNames) list += fmt::format(",{}:f", name);
    return list + ",*:j";
  }();
  return kColumnList;
}

void AppendLengthPrefixed(std::string& output, std::string_view bytes) {
  AppendVarint(output, bytes.size());
  output.append(bytes);
}

// Sets everything except the fields that the trailer and the part's size determine.
Status ParseFooterBody(std::string_view body, uint16_t format_version, PartFooter& footer) {
  ByteReader reader(body);
  const auto header = reader.ReadValue<FooterHeader>();
  std::string_view column_list = GetColumnList();
  if (format_version == 1) {
    column_list = reader.ReadLengthPrefixed();
  } else {
    footer.stamp_digest = reader.ReadValue<uint64_t>();
    footer.dictionary = reader.ReadValue<PageReference>();
  }
  if (HasOrderRange(format_version)) footer.order_versions = reader.ReadValue<Range<int64_t>>();
  ByteReader day_reader(reader.ReadLengthPrefixed());
  const size_t day_byte_count = day_reader.GetRemaining().size();
  if (reader.HasFailed() || day_byte_count % sizeof(DayCount) != 0) {
    return MakeCorruptionError("footer of {} bytes is malformed", body.size());
  }
  if (column_list != GetColumnList()) {
    return MakeError(StatusCode::kUnimplemented, "column list differs from \"{}\"",
                     GetColumnList());
  }
  while (!day_reader.IsAtEnd()) footer.days.push_back(day_reader.ReadValue<DayCount>());
  ASSIGN_OR_RETURN(footer.directories,
                   ParseEntries<IndexEntry>(reader.GetRemaining(), format_version, SIZE_MAX));

  const RowBounds bounds = CombineBounds(footer.directories);
  if (!header.hash_range.Contains(bounds.hash_range)) {
    return MakeCorruptionError("rows lie outside the hash range {:016x}-{:016x}",
                               header.hash_range.first, header.hash_range.last);
  }
  footer.description = {header.cluster_id,
                        {.id = header.id,
                         .hash_range = header.hash_range,
                         .time_range = bounds.time_range,
                         .row_count = bounds.row_count,
                         .row_digest = header.row_digest}};
  return OkStatus();
}

}  // namespace

Status CheckPartFormatVersion(uint16_t format_version) {
  if (format_version >= 1 && format_version <= kMaxReadableFormats.part) return OkStatus();
  return MakeError(StatusCode::kUnimplemented,
                   "part format version {} is not supported; this binary supports 1 to {}",
                   format_version, kMaxReadableFormats.part);
}

std::string EncodeFooter(PartFooter& footer) {
  PartInfo& info = footer.description.info;
  std::string bytes;
  bytes.reserve(512);
  AppendValue(bytes, FooterHeader{footer.description.cluster_id, info.id, info.hash_range,
                                  info.row_digest});
  if (info.format_version == 1) {
    AppendLengthPrefixed(bytes, GetColumnList());
  } else {
    AppendValue(bytes, footer.stamp_digest);
    AppendValue(bytes, footer.dictionary);
  }
  if (HasOrderRange(info.format_version)) AppendValue(bytes, footer.order_versions);
  AppendLengthPrefixed(bytes, GetArrayBytes(footer.days));
  bytes.append(EncodeEntries(footer.directories, info.format_version));

  const size_t footer_size = bytes.size() + kPartTrailerSize;
  WAYBILL_CHECK(footer_size <= kMaxFooterSize);
  AppendValue(bytes, uint32_t(footer_size));
  AppendValue(bytes, info.format_version);
  bytes.append(kPartMagic);
  info.checksum = ComputeChecksum(bytes);
  info.byte_count = footer.offset + footer_size;
  AppendValue(bytes, info.checksum);
  return bytes;
}

StatusOr<size_t> ParseFooterSize(std::string_view tail, uint64_t part_size) {
  if (tail.size() < kPartTrailerSize || ParseTrailer(tail).magic != kPartMagic) {
    return MakeCorruptionError("the {} bytes do not end with a part trailer", part_size);
  }
  const size_t footer_size = ParseTrailer(tail).footer_size;
  if (footer_size < kPartTrailerSize || footer_size > std::min(part_size, kMaxFooterSize)) {
    return MakeCorruptionError("footer size {} is invalid for {} bytes", footer_size, part_size);
  }
  return footer_size;
}

StatusOr<PartFooter> ParseFooter(std::string_view bytes, uint64_t part_size,
                                 const PartDescription* expected) {
  const Trailer trailer = ParseTrailer(bytes);
  const std::string_view covered_bytes = bytes.substr(0, bytes.size() - sizeof trailer.checksum);
  PartFooter footer;
  footer.offset = part_size - bytes.size();
  RETURN_IF_ERROR(VerifyPage({footer.offset, bytes.size(), trailer.checksum}, covered_bytes));
  if (expected != nullptr && trailer.checksum != expected->info.checksum) {
    return MakeCorruptionError("part checksum is {:016x}, expected {:016x}", trailer.checksum,
                               expected->info.checksum);
  }
  RETURN_IF_ERROR(CheckPartFormatVersion(trailer.format_version));
  RETURN_IF_ERROR(ParseFooterBody(bytes.substr(0, bytes.size() - kPartTrailerSize),
                                  trailer.format_version, footer));

  PartDescription& description = footer.description;
  description.info.byte_count = part_size;
  description.info.checksum = trailer.checksum;
  description.info.format_version = trailer.format_version;
  if (expected != nullptr && description != *expected) {
    return MakeCorruptionError(
        "footer (cluster {:016x}, part {}, {} rows) differs from the expected description "
        "(cluster {:016x}, part {}, {} rows)",
        description.cluster_id, description.info.id, description.info.row_count,
        expected->cluster_id, expected->info.id, expected->info.row_count);
  }
  return footer;
}

Status VerifyPage(const PageReference& page, std::string_view bytes) {
  const uint64_t checksum = ComputeChecksum(bytes);
  if (checksum == page.checksum) return OkStatus();
  return MakeCorruptionError("checksum of the {} bytes at offset {} is {:016x}, expected {:016x}",
                             page.size, page.offset, checksum, page.checksum);
}

}  // namespace waybill
