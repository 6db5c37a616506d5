// Measures the part layer on synthetic tracking events, with files in the page cache. Times are
// CPU times.
#include <benchmark/benchmark.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "part/part_builder.h"
#include "part/part_merger.h"
#include "runtime/posix_file_system.h"

namespace waybill {
namespace {

constexpr ClusterId kClusterId = 1;
constexpr int64_t kStartTimeUs = 20'000 * kMicrosecondsPerDay + 3'600'000'000;

// Owns distinct rows in row order.
struct RowSet {
  std::unique_ptr<std::string> bytes = std::make_unique<std::string>();
  std::vector<RowView> rows;
};

std::string MakeShipmentId(uint64_t shipment) {
  const uint64_t bits = ComputeChecksum(GetValueBytes(shipment));
  if (bits % 3 == 0) return fmt::format("1Z{:016X}", bits);
  return fmt::format("{}{:015}", bits % 3 == 1 ? "" : "9400111", bits % 1'000'000'000'000'000);
}

// A shipment has one carrier, customer and weight. A facility has one city and position.
void AppendEvent(uint64_t shipment, int64_t time_us, std::mt19937_64& random, std::string& rows) {
  static constexpr std::array kStatuses = {"picked_up", "in_transit", "arrived", "sorted",
                                           "departed"};
  static constexpr std::array kCarriers = {"Northline", "Air Parcel", "Postal", "Roadway"};
  static constexpr std::array kCountries = {"US", "US", "DE", "GB", "FR", "JP", "BR", "IN"};
  static constexpr std::array kPrefixes = {"Ash",  "Bel",  "Cor", "Dun",
                                           "Glen", "High", "Lin", "New"};
  static constexpr std::array kSuffixes = {"ton",  "field", "bridge", "mouth",
                                           "wick", "dale",  "ford"};
  const std::string shipment_id = MakeShipmentId(shipment);
  const uint64_t shipment_bits = ComputeChecksum(shipment_id, 1);
  const uint64_t facility = random() % (1 + random() % 2000);
  const uint64_t facility_bits = ComputeChecksum(GetValueBytes(facility));
  const char* status = kStatuses[random() % kStatuses.size()];
  const char* country = kCountries[facility_bits % kCountries.size()];
  const std::string city = fmt::format("{}{}", kPrefixes[facility % 8], kSuffixes[facility % 7]);
  const std::array<std::string, kStringFieldNames.size()> strings = {
      fmt::format("{:08x}-{:04x}-4{:03x}-{:04x}-{:012x}", random() >> 32, random() >> 48,
                  random() >> 52, random() >> 48, random() >> 16),
      status,
      kCarriers[shipment_bits % kCarriers.size()],
      fmt::format("C{:05}", shipment_bits % 20'000),
      fmt::format("{}-{:04}", country, facility),
      city,
      country,
      random() % 2 == 0 ? fmt::format("Scanned at {}", city)
                        : fmt::format("Loaded at dock {:04}", random() % 10'000)};
  RowFields fields{
      .shipment_id = shipment_id,
      .time_us = time_us,
      .presence_mask = kExtraFieldsBit - 1,
      .numbers = {double(facility_bits % 900'000) / 1e4, double(facility_bits % 1'799'999) / 1e4,
                  double(shipment_bits % 5'999) / 1e2}};
  std::ranges::copy(strings, fields.strings.begin());
  AppendRow(fields, rows);
}

// 2% of the events are up to three days late.
RowSet GenerateRows(size_t row_count, size_t shipment_count, uint64_t seed) {
  std::mt19937_64 random(seed);
  RowSet result;
  for (size_t index = 0; index < row_count; ++index) {
    const auto delay_ms = int64_t(random() % 50 == 0 ? random() % 259'200'000 : 0);
    const auto elapsed_ms = int64_t(seed * row_count + index) / 10;
    AppendEvent(random() % shipment_count, kStartTimeUs + 1000 * (elapsed_ms - delay_ms), random,
                *result.bytes);
  }
  result.rows = SplitRows(*result.bytes);
  std::ranges::sort(result.rows);
  return result;
}

PartIdentity MakeIdentity() { return {kClusterId, {1, 1}, HashRange{}, 1}; }

std::string BuildPart(const RowSet& rows, const PartEncoding& encoding) {
  PartBuilder builder(MakeIdentity(), encoding);
  for (const RowView row : rows.rows) builder.AddRow(row);
  builder.FinishPart();
  return std::move(builder.GetOutput());
}

// A temporary directory of part files.
class PartDirectory {
 public:
  PartDirectory() { std::filesystem::create_directories(path_); }
  ~PartDirectory() { std::filesystem::remove_all(path_); }

  std::shared_ptr<const Part> StorePart(const std::string& bytes) {
    const MergeOutputFile output = CreateFile().value();
    WAYBILL_CHECK(output.file->WriteAt(0, bytes).ok());
    const std::string path = GetPath(output.id);
    auto part = Part::OpenFromFile(file_system_, cache_, path, kClusterId,
                                   Part::DescribeFile(file_system_, path).value().info);
    WAYBILL_CHECK(part->ReadEncodedBytes(0, 1).ok());  // Opens the descriptor.
    return part;
  }
  StatusOr<MergeOutputFile> CreateFile() {
    const PartId id{1, ++file_count_};
    ASSIGN_OR_RETURN(auto file, file_system_.OpenFile(GetPath(id), OpenMode::kTruncate));
    return MergeOutputFile{id, std::move(file)};
  }
  void RemoveFile(PartId id) { WAYBILL_CHECK(file_system_.RemoveFile(GetPath(id)).ok()); }

 private:
  std::string GetPath(PartId id) const { return path_ / FormatPartId(id); }

  std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / fmt::format("waybill-part-benchmark-{}", getpid());
  PosixFileSystem file_system_;
  std::shared_ptr<PartCache> cache_ = std::make_shared<PartCache>(PartCacheLimits{});
  uint64_t file_count_ = 0;
};

void ReportTimePer(benchmark::State& state, const std::string& name, size_t count) {
  state.counters[name] = {
      double(count), benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

void ReportSize(benchmark::State& state, size_t byte_count, size_t row_count) {
  state.counters["bytes/row"] = double(byte_count) / double(row_count);
  ReportTimePer(state, "time/row", row_count);
}

void MeasureEncodePart(benchmark::State& state) {
  const RowSet rows = GenerateRows(state.range(0), 1'000'000, 1);
  size_t byte_count = 0;
  for (auto iteration : state) byte_count = EncodePart(MakeIdentity(), rows.rows).size();
  ReportSize(state, byte_count, rows.rows.size());
}
BENCHMARK(MeasureEncodePart)->Arg(100)->Arg(1000)->Arg(20'000);

void MeasureOpenFromMemory(benchmark::State& state) {
  const RowSet rows = GenerateRows(state.range(0), 1'000'000, 1);
  const std::string bytes = EncodePart(MakeIdentity(), rows.rows);
  for (auto iteration : state) WAYBILL_CHECK(Part::OpenFromMemory(bytes).ok());
  ReportSize(state, bytes.size(), rows.rows.size());
}
BENCHMARK(MeasureOpenFromMemory)->Arg(100)->Arg(1000);

// The next benchmarks share one data set, and take a Compression and a block size.
constexpr size_t kShipmentCount = 60'000;
const RowSet& GetLargeRowSet() {
  static const RowSet kRows = GenerateRows(200'000, kShipmentCount, 1);
  return kRows;
}
PartEncoding GetEncoding(const benchmark::State& state) {
  return {Compression(state.range(0)), size_t(state.range(1))};
}
void AddEncodings(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"compression", "block_rows"})->ArgsProduct({{0, 1, 2}, {16, 32, 64, 128}});
}

void MeasureBuildPart(benchmark::State& state) {
  const RowSet sorted = [] {
    RowSet result;  // Contiguous in row order, like the rows of a merge.
    for (const RowView row : GetLargeRowSet().rows) result.bytes->append(row.GetBytes());
    result.rows = SplitRows(*result.bytes);
    return result;
  }();
  size_t byte_count = 0;
  for (auto iteration : state) {
    PartBuilder builder(MakeIdentity(), GetEncoding(state));
    for (const RowView row : sorted.rows) {
      builder.AddRow(row);
      builder.GetOutput().clear();
    }
    byte_count = builder.FinishPart().byte_count;
  }
  ReportSize(state, byte_count, sorted.rows.size());
}
BENCHMARK(MeasureBuildPart)->Apply(AddEncodings);

void MeasureVerifyRows(benchmark::State& state) {
  PartDirectory directory;
  const auto part = directory.StorePart(BuildPart(GetLargeRowSet(), GetEncoding(state)));
  for (auto iteration : state) WAYBILL_CHECK(part->VerifyRows().ok());
  ReportTimePer(state, "time/row", part->GetInfo().row_count);
}
BENCHMARK(MeasureVerifyRows)->Apply(AddEncodings);

size_t CountShipmentRows(const Part& part, std::string_view shipment_id, uint64_t hash) {
  size_t row_count = 0;
  const auto count_row = [&](RowView /*row*/) { return ++row_count > 0; };
  WAYBILL_CHECK(part.ScanShipment({shipment_id, hash}, ReadMode::kCachedOnly, count_row).ok());
  return row_count;
}

void MeasureLookupHit(benchmark::State& state) {
  PartDirectory directory;
  const RowSet& rows = GetLargeRowSet();
  const auto part = directory.StorePart(BuildPart(rows, GetEncoding(state)));
  std::mt19937_64 random(1);
  std::vector<std::string> shipment_ids(16'384);
  for (std::string& id : shipment_ids) id = rows.rows[random() % rows.rows.size()].GetShipmentId();
  for (auto iteration : state) {
    const std::string& id = shipment_ids[random() % shipment_ids.size()];
    WAYBILL_CHECK(CountShipmentRows(*part, id, HashShipmentId(id)) > 0);
  }
}
BENCHMARK(MeasureLookupHit)->Apply(AddEncodings);

// Returns 100 insert parts if row_count is 100, and otherwise 8 files.
std::vector<VisiblePart> MakeTier(PartDirectory& directory, size_t row_count,
                                  const PartEncoding& encoding = {}) {
  const bool is_insert_tier = row_count == 100;
  std::vector<VisiblePart> parts(is_insert_tier ? 100 : 8);
  for (size_t index = 0; index < parts.size(); ++index) {
    std::string bytes = BuildPart(GenerateRows(row_count, 200'000, index), encoding);
    parts[index].part = is_insert_tier ? Part::OpenFromMemory(std::move(bytes)).value()
                                       : directory.StorePart(bytes);
  }
  return parts;
}

// Includes the cost of the filters' false positives.
void MeasureLookupMiss(benchmark::State& state) {
  PartDirectory directory;
  const auto parts = MakeTier(directory, state.range(0));
  std::mt19937_64 random(1);
  for (auto iteration : state) {
    const uint64_t hash = random();
    for (const auto& [part, range] : parts) WAYBILL_CHECK(CountShipmentRows(*part, "x", hash) == 0);
  }
  ReportTimePer(state, "time/part", parts.size());
}
BENCHMARK(MeasureLookupMiss)->ArgName("part_rows")->Arg(100)->Arg(10'000)->Arg(200'000);

void MeasureFindRows(benchmark::State& state, const Part& part, const RowSet& request,
                     size_t expected_count) {
  std::vector<uint64_t> digests(request.rows.size());
  std::ranges::transform(request.rows, digests.begin(), &RowView::ComputeDigest);
  std::vector<uint32_t> indexes;
  for (auto iteration : state) {
    indexes.clear();
    WAYBILL_CHECK(part.FindRows(request.rows, digests, ReadMode::kCachedOnly, indexes).ok());
    WAYBILL_CHECK(indexes.size() == expected_count);
  }
  ReportTimePer(state, "time/row", request.rows.size());
}

// New rows of known shipments within the part's time range: late events, or a slow clock.
void MeasureFindNewRows(benchmark::State& state) {
  PartDirectory directory;
  const PartEncoding encoding{Compression::kLz4, 32, state.range(0) != 0};
  const auto part = directory.StorePart(BuildPart(GetLargeRowSet(), encoding));
  MeasureFindRows(state, *part, GenerateRows(1000, kShipmentCount, 300), 0);
  state.counters["bytes/row"] =
      double(part->GetInfo().byte_count) / double(part->GetInfo().row_count);
}
BENCHMARK(MeasureFindNewRows)->ArgName("row_filter")->Arg(0)->Arg(1);

void MeasureFindResentRows(benchmark::State& state) {
  PartDirectory directory;
  const RowSet& rows = GetLargeRowSet();
  const auto part = directory.StorePart(BuildPart(rows, {Compression::kLz4, 32}));
  RowSet request;
  std::ranges::sample(rows.rows, std::back_inserter(request.rows), state.range(0), std::mt19937(1));
  MeasureFindRows(state, *part, request, request.rows.size());
}
BENCHMARK(MeasureFindResentRows)->Arg(20)->Arg(20'000);

// The input sizes are the tiers of a shard that receives 10,000 events a second.
void MeasureMerge(benchmark::State& state) {
  PartDirectory directory;
  const auto inputs = MakeTier(directory, state.range(0), {Compression(state.range(1))});
  const MergeOptions options{.cluster_id = kClusterId, .format_version = 1, .create_output = [&] {
                               return directory.CreateFile();
                             }};
  size_t byte_count = 0;
  for (auto iteration : state) {
    PartId failed_part;
    const auto outputs = MergeParts(inputs, options, failed_part);
    byte_count = 0;
    for (const PartInfo& output : outputs.value()) {
      byte_count += output.byte_count;
      directory.RemoveFile(output.id);
    }
  }
  ReportSize(state, byte_count, inputs.size() * state.range(0));
}
BENCHMARK(MeasureMerge)
    ->ArgNames({"input_rows", "input_compression"})
    ->Args({100, 0})
    ->Args({10'000, 0})
    ->Args({80'000, 1})
    ->Args({640'000, 1});

}  // namespace
}  // namespace waybill

BENCHMARK_MAIN();
