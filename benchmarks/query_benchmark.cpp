// The cost of merging one shipment's rows from memory-backed parts.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <random>

#include "part/part_writer.h"
#include "query/lookup.h"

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
  return {Part::OpenFromMemory(EncodePart({1, {1, 1}, {}, 1}, views)).value(), {}};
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
  ShipmentLookup lookup{.after = TimelineKey{kRowCount / 2 * state.range(0), {UINT64_MAX / 2}}};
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

}  // namespace
}  // namespace waybill

BENCHMARK_MAIN();
