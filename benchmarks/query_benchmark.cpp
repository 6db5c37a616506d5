// The cost of merging one shipment's rows from memory-backed parts, and of aggregates and scans.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <random>

#include "part/part_writer.h"
#include "query/aggregate_execution.h"
#include "query/lookup.h"
#include "query/scan_execution.h"
#include "synthetic_parts.h"

namespace waybill {
namespace {

constexpr std::string_view kShipmentId = "S-0";
constexpr uint32_t kLimit = 1000;

void AppendEvent(std::string_view shipment_id, int64_t time_us, int64_t serial, std::string& rows) {
  const std::string event_id = fmt::format("{:036}", serial);
  AppendRow({.shipment_id = shipment_id,
             .time_us = time_us,
             .presence_mask = uint16_t(GetStringFieldBit(0) | GetStringFieldBit(1)),
             .strings = {event_id, "in_transit"}},
            rows);
}

VisiblePart MakePart(const std::string& rows) {
  std::vector<RowView> views = SplitRows(rows);
  std::ranges::sort(views);
  return {Part::OpenFromMemory(EncodePart({1, {1, 1}, {}, PartFormat()}, views)).value(), {}};
}

void RunLookups(benchmark::State& state, ShipmentLookup lookup) {
  lookup.shipment_id = kShipmentId;
  lookup.hash = HashShipmentId(kShipmentId);
  const std::vector<VisiblePart> parts = lookup.parts;
  for ([[maybe_unused]] auto iteration : state) {
    lookup.parts = parts;
    ReadContext context = ReadContext::ForWorker();
    benchmark::DoNotOptimize(ReadTimeline(lookup, kLimit, context).value());
  }
}

// The argument is the number of parts. Four of them hold one row of the shipment each.
void BenchmarkShortTimeline(benchmark::State& state) {
  ShipmentLookup lookup;
  for (int64_t part = 0; part < state.range(0); ++part) {
    std::string rows;
    for (int index = part % (state.range(0) / 4) == 0 ? 0 : 1; index < 100; ++index) {
      AppendEvent(fmt::format("S-{}", index * (part + 1)), part, index, rows);
    }
    lookup.parts.push_back(MakePart(rows));
  }
  std::ranges::shuffle(lookup.parts, std::mt19937(1));
  RunLookups(state, std::move(lookup));
}
BENCHMARK(BenchmarkShortTimeline)->Arg(4)->Arg(128)->Arg(1024);

// One page from the middle of a million rows. The argument is the time step between rows.
void BenchmarkLongTimelinePage(benchmark::State& state) {
  constexpr int64_t kRowCount = 1'000'000;
  constexpr int64_t kRowsPerPart = 100'000;
  ShipmentLookup lookup{.after =
                            TimelinePosition{kRowCount / 2 * state.range(0), 0, {UINT64_MAX / 2}}};
  for (int64_t first = 0; first < kRowCount; first += kRowsPerPart) {
    std::string rows;
    for (int64_t index = first; index < first + kRowsPerPart; ++index) {
      AppendEvent(kShipmentId, index * state.range(0), index, rows);
    }
    lookup.parts.push_back(MakePart(rows));
  }
  RunLookups(state, std::move(lookup));
}
BENCHMARK(BenchmarkLongTimelinePage)->Arg(1)->Arg(0)->Unit(benchmark::kMicrosecond);

// A million rows in a file in the page cache. The argument is the Compression.
const VisiblePart& GetLargePart(const benchmark::State& state) {
  static PartDirectory directory;
  static std::map<int64_t, VisiblePart> parts;
  VisiblePart& part = parts[state.range(0)];
  if (part.part == nullptr) {
    const auto compression = Compression(state.range(0));
    const PartEncoding encoding{compression, compression == Compression::kZstd ? 64U : 32U};
    part.part = directory.StorePart(BuildPart(GenerateRows(1'000'000, 300'000, 1), encoding));
  }
  return part;
}

void RunExecution(QueryExecution& execution) {
  while (execution.RunSlice().value()) continue;
}

void RunAggregates(benchmark::State& state, const proto::Filter& filter,
                   const std::vector<std::string>& keys,
                   const std::vector<std::string>& aggregates) {
  const VisiblePart& part = GetLargePart(state);
  proto::Grouping grouping;
  grouping.set_matching(proto::FIELD_MATCHING_FLEXIBLE);
  for (const std::string& key : keys) grouping.add_keys(key);
  for (const std::string& name : aggregates) {
    *grouping.add_aggregates() = ParseAggregateName(name).value();
  }
  for ([[maybe_unused]] auto iteration : state) {
    AggregateExecution execution({.parts = {part}, .filter = RowFilter::Create(filter).value()},
                                 GroupTable::Create(grouping).value());
    RunExecution(execution);
  }
  const PartInfo& info = part.part->GetInfo();
  state.SetItemsProcessed(int64_t(state.iterations() * info.row_count));
  state.counters["bytes_per_row"] = double(info.byte_count) / double(info.row_count);
}

void BenchmarkAverageByStatusAndHour(benchmark::State& state) {
  RunAggregates(state, {}, {"status", "hour"}, {"count", "avg:weight_kg"});
}
BENCHMARK(BenchmarkAverageByStatusAndHour)->DenseRange(0, 2)->Unit(benchmark::kMillisecond);

void BenchmarkCountOfOneCustomer(benchmark::State& state) {
  proto::Filter filter;
  filter.set_matching(proto::FIELD_MATCHING_FLEXIBLE);
  filter.add_conditions()->set_field("customer_id");
  filter.mutable_conditions(0)->add_cells("C01234");
  RunAggregates(state, filter, {}, {"count"});
}
BENCHMARK(BenchmarkCountOfOneCustomer)->DenseRange(0, 2)->Unit(benchmark::kMillisecond);

void BenchmarkCountByMinute(benchmark::State& state) {
  RunAggregates(state, {}, {"minute"}, {"count"});
}
BENCHMARK(BenchmarkCountByMinute)->DenseRange(0, 2)->Unit(benchmark::kMillisecond);

// Consecutive pages of 100 rows from the middle of the part. The second argument is 1 to look
// ahead.
void BenchmarkScanPages(benchmark::State& state) {
  const VisiblePart& part = GetLargePart(state);
  const auto cache = std::make_shared<MatchIndexCache>();
  proto::ScanRequest request;
  request.set_max_row_count(100);
  request.set_max_byte_count(kMaxPageBytes);
  request.set_should_look_ahead(state.range(1) == 1);
  request.mutable_after()->set_time(part.part->GetInfo().time_range.last - 50'000'000);
  for ([[maybe_unused]] auto iteration : state) {
    ScanExecution execution({.parts = {part}}, request, cache);
    RunExecution(execution);
    const proto::ScanResponse response = execution.TakeResponse();
    const auto rows = SplitRows(response.rows());
    const auto& versions = response.order_versions();
    const uint64_t last_version = versions.size() == std::ssize(rows) ? *versions.rbegin() : 0;
    ToProto(ScanOrder().ComputeKey(rows.back(), last_version), request.mutable_after());
  }
  state.SetItemsProcessed(state.iterations() * request.max_row_count());
}
BENCHMARK(BenchmarkScanPages)
    ->ArgsProduct({{1, 2}, {0, 1}})
    ->Iterations(300)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace waybill

BENCHMARK_MAIN();
