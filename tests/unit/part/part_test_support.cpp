#include "unit/part/part_test_support.h"

#include <algorithm>

namespace waybill {
namespace {

class ObservedFile final : public File {
 public:
  ObservedFile(std::unique_ptr<File> file, FileStatistics& statistics)
      : file_(std::move(file)), statistics_(statistics) {
    statistics_.max_open_file_count =
        std::max(statistics_.max_open_file_count, ++statistics_.open_file_count);
  }
  ~ObservedFile() override {
    --statistics_.open_file_count;
    if (unsynced_byte_count_ > 0) ++statistics_.unsynced_close_count;
  }

  Status ReadAt(uint64_t offset, std::span<char> output, ReadMode mode) const override {
    ++statistics_.read_counts_by_offset[offset];
    ++statistics_.read_count;
    statistics_.read_byte_count += output.size();
    return file_->ReadAt(offset, output, mode);
  }
  Status WriteAt(uint64_t offset, std::string_view bytes) override {
    unsynced_byte_count_ += bytes.size();
    statistics_.max_unsynced_byte_count =
        std::max(statistics_.max_unsynced_byte_count, unsynced_byte_count_);
    return file_->WriteAt(offset, bytes);
  }
  Status SyncData() override {
    unsynced_byte_count_ = 0;
    return file_->SyncData();
  }
  StatusOr<uint64_t> GetSize() const override { return file_->GetSize(); }

 private:
  std::unique_ptr<File> file_;
  FileStatistics& statistics_;
  size_t unsynced_byte_count_ = 0;
};

// The sizes surround the limits of the short copy and of a one-byte varint.
std::string GenerateText(Random& random) {
  const size_t size =
      random.DrawBool(0.001)
          ? 20'000
          : random.DrawChoice<size_t>({0, 1, 5, 5, 9, 9, 36, 47, 48, 127, 128, 129});
  std::string text(size, 'a');
  if (random.DrawBool(0.5)) std::ranges::generate(text, [&] { return char(random.DrawBits()); });
  return text;
}

std::string GenerateShipmentId(Random& random, size_t shipment_count) {
  if (random.DrawBool(0.1)) return MakeCollidingShipmentId(random.DrawIndex(3));
  const size_t shipment = random.DrawIndex(shipment_count);
  return fmt::format("{:0{}}", shipment,
                     shipment % 7 == 6 ? kMaxShipmentIdSize : 1 + shipment % 60);
}

int64_t GenerateTime(Random& random, int64_t time_span_us) {
  if (random.DrawBool(0.002)) return random.DrawChoice({INT64_MIN, INT64_MAX});
  return random.DrawInteger(-time_span_us, time_span_us);
}

std::string GenerateRow(Random& random, size_t shipment_count, int64_t time_span_us) {
  const std::string shipment_id = GenerateShipmentId(random, shipment_count);
  RowFields fields{.shipment_id = shipment_id,
                   .time_us = GenerateTime(random, time_span_us),
                   .presence_mask = uint16_t(random.DrawIndex(2 * kExtraFieldsBit))};
  if (random.DrawBool(0.2)) fields.presence_mask = 0;
  std::array<std::string, kStringFieldNames.size()> strings;
  std::ranges::generate(strings, [&] { return GenerateText(random); });
  std::ranges::copy(strings, fields.strings.begin());
  std::ranges::generate(fields.numbers, [&] { return std::bit_cast<double>(random.DrawBits()); });
  const std::string extra_fields = GenerateText(random);
  fields.extra_fields = extra_fields;
  std::string row;
  AppendRow(fields, row);
  return row;
}

template <typename Value>
Range<Value> GenerateRange(Random& random, const RowList& rows,
                           Value (RowView::*get_value)() const) {
  const auto draw_bound = [&] {
    const Value value = (GetView(random.DrawElement(rows)).*get_value)();
    return Value(uint64_t(value) + random.DrawInteger(-1, 1));
  };
  Range<Value> range{draw_bound(), draw_bound()};
  if (range.IsEmpty() && random.DrawBool(0.9)) std::swap(range.first, range.last);
  if (random.DrawBool(0.4)) range.first = Range<Value>{}.first;
  if (random.DrawBool(0.4)) range.last = Range<Value>{}.last;
  return range;
}

}  // namespace

std::vector<RowView> GetViews(const RowList& rows) {
  std::vector<RowView> views(rows.size());
  std::ranges::transform(rows, views.begin(), GetView);
  return views;
}

RowList SortRows(RowList rows) {
  std::ranges::sort(rows, {}, GetView);
  rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
  return rows;
}

RowList SelectRows(const RowList& rows, HashRange hash_range, TimeRange time_range) {
  RowList selected;
  std::ranges::copy_if(rows, std::back_inserter(selected), [&](const std::string& row) {
    return hash_range.Contains(GetView(row).GetHash()) &&
           time_range.Contains(GetView(row).GetTime());
  });
  return selected;
}

RowSummary SummarizeRowList(const RowList& rows) {
  RowSummary summary;
  for (const std::string& row : rows) summary += {1, GetView(row).ComputeDigest()};
  return summary;
}

std::string MakeRow(std::string_view shipment_id, int64_t time_us, std::string_view description) {
  RowFields fields{.shipment_id = shipment_id, .time_us = time_us};
  fields.presence_mask = GetStringFieldBit(fields.strings.size() - 1);
  fields.strings.back() = description;
  std::string row;
  AppendRow(fields, row);
  return row;
}

std::string MakeCollidingShipmentId(uint64_t index) {
  // The first word equals XXH3's first secret word, which multiplies the second word by zero.
  return fmt::format("\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe{:08}{:16}", index, "");
}

RowList MakeShipmentRows(size_t row_count, int64_t time_us, std::string_view prefix) {
  RowList rows;
  for (size_t index = 0; index < row_count; ++index) {
    rows.push_back(MakeRow(fmt::format("{}{}", prefix, index), time_us, "arrived at the depot"));
  }
  return SortRows(std::move(rows));
}

RowList GenerateRows(Random& random, size_t max_row_count) {
  const auto shipment_count = random.DrawChoice<size_t>({1, 10, 1000, 100'000});
  const auto time_span_us = random.DrawChoice<int64_t>({0, 3, 100'000, 2 * kMicrosecondsPerDay});
  RowList rows(1 + random.DrawIndex(random.DrawBool(0.3) ? 10 : max_row_count));
  std::ranges::generate(rows, [&] { return GenerateRow(random, shipment_count, time_span_us); });
  return SortRows(std::move(rows));
}

PartEncoding GenerateEncoding(Random& random) {
  return {random.DrawChoice({Compression::kNone, Compression::kLz4, Compression::kZstd}),
          random.DrawChoice<size_t>({1, 1, 4, 32, kMaxBlockRows / 2}), random.DrawBool(0.5)};
}

HashRange GenerateHashRange(Random& random, const RowList& rows) {
  return GenerateRange(random, rows, &RowView::GetHash);
}

TimeRange GenerateTimeRange(Random& random, const RowList& rows) {
  return GenerateRange(random, rows, &RowView::GetTime);
}

std::string BuildPart(const RowList& rows, const PartEncoding& encoding,
                      const PartIdentity& identity) {
  PartBuilder builder(identity, encoding);
  for (const std::string& row : rows) builder.AddRow(GetView(row));
  builder.FinishPart();
  return std::move(builder.GetOutput());
}

std::shared_ptr<const Part> OpenMemoryPart(const RowList& rows, const PartEncoding& encoding) {
  return Part::OpenFromMemory(BuildPart(rows, encoding)).value();
}

StatusOr<RowList> ReadAllRows(const std::shared_ptr<const Part>& part) {
  RowList rows;
  PartId failed_part;
  const auto add_row = [&](RowView row) { return !rows.emplace_back(row.GetBytes()).empty(); };
  RETURN_IF_ERROR(ScanParts(std::array{VisiblePart{part}}, {}, std::nullopt, add_row, failed_part));
  return rows;
}

StatusOr<RowList> ReadShipment(const Part& part, std::string_view shipment_id, ReadMode mode) {
  RowList rows;
  const auto add_row = [&](RowView row) { return !rows.emplace_back(row.GetBytes()).empty(); };
  RETURN_IF_ERROR(part.ScanShipment({shipment_id, HashShipmentId(shipment_id)}, mode, add_row));
  return rows;
}

StatusOr<std::vector<uint32_t>> FindRowIndexes(const Part& part, const RowList& rows,
                                               ReadMode mode) {
  const std::vector<RowView> views = GetViews(rows);
  std::vector<uint64_t> digests(views.size());
  std::ranges::transform(views, digests.begin(), &RowView::ComputeDigest);
  std::vector<uint32_t> indexes;
  RETURN_IF_ERROR(part.FindRows(views, digests, mode, indexes));
  return indexes;
}

PartFiles::PartFiles(PartCacheLimits limits) : cache_(std::make_shared<PartCache>(limits)) {
  WAYBILL_CHECK(disk_.CreateDirectories("/parts").ok());
}

void PartFiles::WriteFile(PartId id, std::string_view bytes) {
  WAYBILL_CHECK(disk_.OpenFile(GetPath(id), OpenMode::kTruncate).value()->WriteAt(0, bytes).ok());
}

std::shared_ptr<const Part> PartFiles::OpenPart(const PartInfo& info) {
  return Part::OpenFromFile(*this, cache_, GetPath(info.id), kTestClusterId, info);
}

std::shared_ptr<const Part> PartFiles::StorePart(const RowList& rows, const PartEncoding& encoding,
                                                 HashRange hash_range) {
  const PartId id = GenerateId();
  WriteFile(id, BuildPart(rows, encoding, {kTestClusterId, id, hash_range, PartFormat()}));
  return OpenPart(Part::DescribeFile(disk_, GetPath(id)).value().info);
}

MergeOptions PartFiles::MakeMergeOptions() {
  return {.cluster_id = kTestClusterId,
          .format_version = PartFormat::MakeForTesting(1),
          .create_output = [this]() -> StatusOr<MergeOutputFile> {
            const PartId id = GenerateId();
            ASSIGN_OR_RETURN(auto file, OpenFile(GetPath(id), OpenMode::kTruncate));
            return MergeOutputFile{id, std::move(file)};
          }};
}

StatusOr<std::unique_ptr<File>> PartFiles::OpenFile(const std::string& path, OpenMode mode) {
  RETURN_IF_ERROR(open_error_);
  ASSIGN_OR_RETURN(auto file, disk_.OpenFile(path, mode));
  return std::make_unique<ObservedFile>(std::move(file), statistics_);
}

}  // namespace waybill
