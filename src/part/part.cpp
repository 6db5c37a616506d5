#include "part/part.h"

#include "part/column_scanner.h"
#include "part/part_cursor.h"
#include "part/part_stream.h"
#include "part/part_verifier.h"

namespace waybill {
namespace {

struct RowCounter final : ColumnVisitor {
  bool TryAddBounds(TimeRange /*time_range*/, uint64_t added_count) override {
    row_count += added_count;
    return true;
  }
  void AddBatch(ColumnBatch& /*batch*/, RowSelection& rows) override { row_count += rows.size(); }

  uint64_t row_count = 0;
};

bool SelectsAllRows(const PartInfo& info, HashRange hash_range, int64_t cutoff_us) {
  return hash_range.Contains(info.hash_range) && info.time_range.first >= cutoff_us;
}

// Visits the rows within hash_range that are not below cutoff_us.
Status VisitSelectedRows(const PageSource& source, HashRange hash_range, int64_t cutoff_us,
                         absl::FunctionRef<void(const StampedRow&)> visitor) {
  if (!hash_range.Overlaps(source.GetDescription().info.hash_range)) return OkStatus();
  for (RowCursor cursor(source, hash_range, std::nullopt, kMaxReadAheadBytes);;) {
    const auto rows = cursor.ReadNextRows();
    if (!rows.ok()) return source.AnnotateError(rows.status());
    if (rows->empty()) return OkStatus();
    for (const StampedRow& row : *rows) {
      if (row.GetTime() >= cutoff_us) visitor(row);
    }
  }
}

}  // namespace

Part::Part(ConstructorKey /*key*/, std::string bytes) : bytes_(std::move(bytes)), source_(bytes_) {}

Part::Part(ConstructorKey /*key*/, PartFile file, const PartDescription& description)
    : source_(std::move(file), description) {}

StatusOr<std::shared_ptr<const Part>> Part::OpenFromMemory(std::string bytes) {
  auto part = std::make_shared<Part>(ConstructorKey(), std::move(bytes));
  PageSource& source = part->source_;
  RETURN_IF_ERROR(source.AnnotateError(source.LoadDescription()));
  // This loads and pins every page, so the source never changes afterwards.
  RETURN_IF_ERROR(VerifyPart(source, VerificationLevel::kChecksums));

  constexpr ReadMode kMode = ReadMode::kBlocking;
  ASSIGN_OR_RETURN(const auto footer, source.LoadFooter(kMode));
  ASSIGN_OR_RETURN(const auto sections, source.LoadSections(footer->directories.front(), kMode));
  if (footer->directories.size() == 1 && sections->size() == 1) {
    ASSIGN_OR_RETURN(part->shipment_filter_, source.LoadShipmentFilter(sections->front(), kMode));
    ASSIGN_OR_RETURN(part->row_filter_, source.LoadRowFilter(sections->front(), kMode));
  }
  return part;
}

std::shared_ptr<const Part> Part::OpenFromFile(FileSystem& file_system,
                                               std::shared_ptr<PartCache> cache, std::string path,
                                               ClusterId cluster_id, const PartInfo& info) {
  WAYBILL_CHECK(cache != nullptr);
  return std::make_shared<Part>(ConstructorKey(),
                                PartFile{&file_system, std::move(cache), std::move(path)},
                                PartDescription{cluster_id, info});
}

StatusOr<PartDescription> Part::DescribeFile(FileSystem& file_system, const std::string& path) {
  PageSource source(PartFile{&file_system, std::make_shared<PartCache>(PartCacheLimits{}), path});
  RETURN_IF_ERROR(source.AnnotateError(source.LoadDescription()));
  return source.GetDescription();
}

StatusOr<uint64_t> Part::CountRows(HashRange hash_range, TimeRange time_range) const {
  RowCounter counter;
  const auto scanner = ColumnScanner::Create(*this, {hash_range, time_range});
  while (true) {
    ASSIGN_OR_RETURN(const bool has_more, scanner->ScanNextRows(counter));
    if (!has_more) return counter.row_count;
  }
}

StatusOr<RowSummary> Part::SummarizeRows(HashRange hash_range, int64_t cutoff_us) const {
  const PartInfo& info = GetInfo();
  if (SelectsAllRows(info, hash_range, cutoff_us))
    return RowSummary{info.row_count, info.row_digest};
  RowSummary summary;
  RETURN_IF_ERROR(VisitSelectedRows(source_, hash_range, cutoff_us,
                                    [&](RowView row) { summary += {1, row.ComputeDigest()}; }));
  return summary;
}

StatusOr<std::string> Part::ReadEncodedBytes(uint64_t offset, size_t size,
                                             OpenMode open_mode) const {
  const uint64_t part_size = GetInfo().byte_count;
  if (offset >= part_size) return std::string();
  if (!bytes_.empty()) return bytes_.substr(offset, size);
  std::string bytes(std::min(size, part_size - offset), '\0');
  const auto copy = open_mode == OpenMode::kRead ? nullptr : source_.MakeUncachedCopy(open_mode);
  const PageSource& source = copy ? *copy : source_;
  RETURN_IF_ERROR(source.AnnotateError(source.ReadFromFile(offset, bytes, ReadMode::kBlocking)));
  return bytes;
}

StatusOr<std::string> Part::ReadEncodedIndex(OpenMode open_mode) const {
  const auto copy = open_mode == OpenMode::kRead ? nullptr : source_.MakeUncachedCopy(open_mode);
  StatusOr<std::string> index = ReadPartIndex(copy ? *copy : source_);
  if (!index.ok()) return source_.AnnotateError(index.status());
  return index;
}

Status Part::VerifyChecksums(OpenMode open_mode) const {
  return VerifyPart(*source_.MakeUncachedCopy(open_mode), VerificationLevel::kChecksums);
}

Status Part::VerifyRows() const {
  return VerifyPart(*source_.MakeUncachedCopy(OpenMode::kRead), VerificationLevel::kRows);
}

StatusOr<VersionRange> Part::ReadCommitVersions(ReadMode mode) const {
  const auto footer = source_.LoadFooter(mode);
  if (!footer.ok()) return source_.AnnotateError(footer.status());
  return CombineCommitVersions((*footer)->directories);
}

StatusOr<uint64_t> VisiblePart::ComputeStampDigest(int64_t cutoff_us) const {
  const PageSource& source = part->GetPageSource();
  if (source.GetFormatVersion() == 1) return 0;
  if (SelectsAllRows(part->GetInfo(), visible_range, cutoff_us)) {
    const auto footer = source.LoadFooter(ReadMode::kBlocking);
    if (!footer.ok()) return source.AnnotateError(footer.status());
    return (*footer)->stamp_digest;
  }
  uint64_t digest = 0;
  RETURN_IF_ERROR(VisitSelectedRows(source, visible_range, cutoff_us, [&](const StampedRow& row) {
    digest += row.stamp.ComputeDigest(row.ComputeDigest());
  }));
  return digest;
}

}  // namespace waybill
