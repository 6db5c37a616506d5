#include "index/index_catalog.h"

#include "manifest/proto_conversion.h"
#include "proto/index.pb.h"
#include "storage/metadata_record.h"

namespace waybill {
namespace {

// IndexCatalog::definition versions the contents.
constexpr uint16_t kRecordFormat = 1;

}  // namespace

std::string FormatRunFileName(uint64_t number) { return fmt::format("{}.run", number); }

std::string EncodeCatalog(const IndexCatalog& catalog) {
  proto::IndexCatalog message;
  message.set_definition(catalog.definition);
  message.set_last_part_number(catalog.last_part_number);
  for (const CatalogRun& run : catalog.runs) {
    proto::IndexCatalog::Run& output = *message.add_runs();
    output.set_number(run.number);
    output.set_byte_count(run.info.byte_count);
    output.set_page_count(run.info.page_count);
    output.set_checksum(run.info.checksum);
    output.set_row_count(run.row_count);
    output.set_later_byte_count(run.later_byte_count);
  }
  for (const IndexedPart& part : catalog.parts) {
    proto::IndexCatalog::Part& output = *message.add_parts();
    ToProto(part.id, output.mutable_id());
    output.set_checksum(part.checksum);
    output.set_number(part.number);
    output.set_row_count(part.row_count);
    ToProto(part.hash_range, output.mutable_hash_range());
    output.set_first_time_us(part.first_time_us);
  }
  std::string bytes;
  AppendMetadataRecord(MetadataMagic::kIndexCatalog, kRecordFormat, message, bytes);
  return bytes;
}

StatusOr<IndexCatalog> DecodeCatalog(std::string_view bytes) {
  proto::IndexCatalog message;
  ByteReader reader(bytes);
  RETURN_IF_ERROR(ReadMetadataRecord(MetadataMagic::kIndexCatalog, reader, message));
  IndexCatalog catalog{.definition = message.definition(),
                       .last_part_number = message.last_part_number()};
  for (const proto::IndexCatalog::Run& run : message.runs()) {
    catalog.runs.push_back({run.number(),
                            {run.byte_count(), run.page_count(), run.checksum()},
                            run.row_count(),
                            run.later_byte_count()});
  }
  for (const proto::IndexCatalog::Part& part : message.parts()) {
    catalog.parts.push_back({FromProto(part.id()), part.checksum(), part.number(), part.row_count(),
                             FromProto(part.hash_range()), part.first_time_us()});
  }
  return catalog;
}

void AppendRun(std::vector<CatalogRun>& runs, CatalogRun run) {
  const uint64_t max_resident_bytes = GetMaxResidentBytes(runs);
  for (CatalogRun& earlier : runs) {
    // Merging a large run would not have spared the small ones.
    if (run.info.byte_count > max_resident_bytes || earlier.info.byte_count <= max_resident_bytes) {
      earlier.later_byte_count += run.info.byte_count;
    }
  }
  runs.push_back(run);
}

size_t PlanRunMerge(std::span<const CatalogRun> runs, uint64_t live_row_count,
                    RunMergePolicy policy) {
  uint64_t row_count = 0;
  uint64_t remaining_byte_count = 0;
  for (const CatalogRun& run : runs) {
    row_count += run.row_count;
    remaining_byte_count += run.info.byte_count;
  }
  if (row_count > 2 * live_row_count) return 0;  // Most postings are obsolete.
  for (size_t index = 0; index + 1 < runs.size(); ++index) {
    remaining_byte_count -= runs[index].info.byte_count;
    if (runs[index].later_byte_count >= policy.cost_ratio * runs[index].info.byte_count ||
        (index + 1 == policy.max_run_count && remaining_byte_count > GetMaxResidentBytes(runs))) {
      return index;
    }
  }
  return runs.size();
}

}  // namespace waybill
