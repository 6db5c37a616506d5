#include "unit/part/part_test_support.h"

#include <algorithm>

#include "support/formats.h"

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

// Short values, some of which repeat, end with a suffix that format 2 packs, or almost do.
std::string GenerateIdentifier(Random& random) {
  std::string text = random.DrawChoice<std::string>(
      {"", "arrived", "sorted", "lane #", "C#####", "################", "######################",
       "xxxxxxxx-xxxx-4xxx-axxx-xxxxxxxxxxxx", "urn:xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx",
       "XXXXXXXX-XXXX-4XXX-8XXX-XXXXXXXXXXXX", "evt_" + std::string(32, 'x'),
       std::string(70, 'x')});
  for (char& character : text) {
    if (character == '#') character = char('0' + random.DrawIndex(10));
    if (character == 'x') character = "0123456789abcdef"[random.DrawIndex(16)];
    if (character == 'X') character = "0123456789ABCDEF"[random.DrawIndex(16)];
  }
  if (!text.empty() && random.DrawBool(0.05)) random.DrawElement(text) = char(random.DrawBits());
  return text;
}

double GenerateNumber(Random& random, bool is_decimal) {
  if (!is_decimal) return std::bit_cast<double>(random.DrawBits());
  if (random.DrawBool(0.002)) return random.DrawChoice({-0.0, 0.1 + 0.2, 1e300, 5e-324, 0x1p48});
  return double(random.DrawInteger(-20'000, 20'000)) / random.DrawChoice({1.0, 100.0, 1e4});
}

// The optional fields of consecutive rows. Each keeps its value with a fixed probability.
class FieldGenerator {
 public:
  explicit FieldGenerator(Random& random) : random_(random) {}

  // The result borrows from the generator until the next call.
  RowFields GenerateFields() {
    if (ShouldChange()) {
      fields_.presence_mask = random_.DrawChoice<size_t>({0, 2 * kExtraFieldsBit - 1,
                                                          random_.DrawIndex(2 * kExtraFieldsBit),
                                                          random_.DrawIndex(2 * kExtraFieldsBit)});
    }
    for (std::string& text : strings_) {
      if (ShouldChange()) text = is_regular_ ? GenerateIdentifier(random_) : GenerateText(random_);
    }
    for (double& number : fields_.numbers) {
      if (ShouldChange()) number = GenerateNumber(random_, is_regular_);
    }
    std::copy_n(strings_.begin(), fields_.strings.size(), fields_.strings.begin());
    fields_.extra_fields = strings_.back();
    return fields_;
  }

 private:
  bool ShouldChange() { return random_.DrawBool(change_probability_); }

  Random& random_;
  bool is_regular_ = random_.DrawBool(0.5);
  double change_probability_ = random_.DrawChoice({1.0, 1.0, 0.1, 0.005});
  std::array<std::string, kStringFieldNames.size() + 1> strings_;
  RowFields fields_{.presence_mask = 2 * kExtraFieldsBit - 1};
};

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
  FieldGenerator generator(random);
  for (std::string& row : rows) {
    const std::string shipment_id = GenerateShipmentId(random, shipment_count);
    RowFields fields = generator.GenerateFields();
    fields.shipment_id = shipment_id;
    fields.time_us = GenerateTime(random, time_span_us);
    AppendRow(fields, row);
  }
  return SortRows(std::move(rows));
}

PartLayout GenerateLayout(Random& random) {
  const auto format_version = random.DrawChoice<uint16_t>({1, 2, 3});
  return {format_version,
          {random.DrawChoice({Compression::kNone, Compression::kLz4, Compression::kZstd}),
           random.DrawChoice<size_t>({1, 1, 4, 32, GetMaxBlockRows(format_version) / 2}),
           random.DrawBool(0.5), random.DrawChoice<size_t>({0, 20 * kKiB, 4 * kMiB})}};
}

HashRange GenerateHashRange(Random& random, const RowList& rows) {
  return GenerateRange(random, rows, &RowView::GetHash);
}

TimeRange GenerateTimeRange(Random& random, const RowList& rows) {
  return GenerateRange(random, rows, &RowView::GetTime);
}

std::string BuildPart(const RowList& rows, const PartLayout& layout, PartId id,
                      HashRange hash_range) {
  PartBuilder builder(
      {kTestClusterId, id, hash_range, PartFormat::MakeForTesting(layout.format_version)},
      layout.encoding);
  for (const RowView row : GetViews(rows)) {
    const uint64_t digest = row.ComputeDigest();
    builder.AddRow(row, {digest % 1000, digest % 50 == 0 ? digest : digest % 1000});
  }
  builder.FinishPart();
  return std::move(builder.GetOutput());
}

std::shared_ptr<const Part> OpenMemoryPart(const RowList& rows, const PartLayout& layout) {
  return Part::OpenFromMemory(BuildPart(rows, layout)).value();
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

std::shared_ptr<const Part> PartFiles::StorePart(const RowList& rows, const PartLayout& layout,
                                                 HashRange hash_range) {
  const PartId id = GenerateId();
  WriteFile(id, BuildPart(rows, layout, id, hash_range));
  return OpenPart(Part::DescribeFile(disk_, GetPath(id)).value().info);
}

MergeOptions PartFiles::MakeMergeOptions() {
  return {.cluster_id = kTestClusterId,
          .format_version = kLatestFormats.part,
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
