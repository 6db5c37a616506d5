// Measures the part layer on synthetic tracking events, with files in the page cache. Times are
// CPU times.
#include <benchmark/benchmark.h>

#include "cold_timer.h"
#include "synthetic_parts.h"

namespace waybill {
namespace {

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
  benchmark->ArgNames({"compression", "block_rows"})->ArgsProduct({{0, 1, 2}, {16, 32, 64}});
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

void MeasureLookupHit(benchmark::State& state, bool is_file) {
  PartDirectory directory;
  const RowSet& rows = GetLargeRowSet();
  const std::string bytes = BuildPart(rows, GetEncoding(state));
  const auto part = is_file ? directory.StorePart(bytes) : Part::OpenFromMemory(bytes).value();
  const auto look_up = [&](std::string_view id) {
    WAYBILL_CHECK(CountShipmentRows(*part, id, HashShipmentId(id)) > 0);
  };
  for (size_t index = 0; index < rows.rows.size(); index += 100) {
    look_up(rows.rows[index].GetShipmentId());  // Loads the indexes and filters.
  }
  std::mt19937_64 random(1);
  for (auto iteration : state) {
    // The first hit of a lookup also loads the code, so it takes three to show a typical one.
    std::array<std::string, 3> ids;
    for (std::string& id : ids) id = rows.rows[random() % rows.rows.size()].GetShipmentId();
    TimeWithColdCaches(state, [&] { std::ranges::for_each(ids, look_up); });
  }
}
BENCHMARK_CAPTURE(MeasureLookupHit, file, true)->Apply(AddEncodings)->Apply(UseColdTimer);
BENCHMARK_CAPTURE(MeasureLookupHit, memory, false)->Apply(AddEncodings)->Apply(UseColdTimer);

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
  const MergeOptions options{.cluster_id = kClusterId,
                             .format_version = PartFormat::MakeForTesting(1),
                             .create_output = [&] { return directory.CreateFile(); }};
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
