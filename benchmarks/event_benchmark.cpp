// Parsing and rendering of batches of 1,000 events of about 330 bytes.
#include <benchmark/benchmark.h>

#include <random>

#include "event/event_renderer.h"
#include "event/input/batch_parser.h"
#include "support/encoded_text.h"

namespace waybill {
namespace {

constexpr int kEventCount = 1000;
// Enough distinct batches that the branch predictor cannot learn them.
constexpr int kBatchCount = 16;

std::string MakeEvent(std::mt19937_64& random, std::string_view extra_members) {
  const auto choose = [&](const std::vector<std::string_view>& choices) {
    return choices[random() % choices.size()];
  };
  const auto draw_decimal = [&](int64_t min, int64_t max, double divisor) {
    return double(min + int64_t(random() % (max - min))) / divisor;
  };
  const std::string_view country = choose({"DE", "FR", "IN", "US"});
  const std::string_view city = choose({"Elmport", "Zelgate", "Westbury", "Ash", "New Harbor"});
  return fmt::format(
      R"({{"shipment_id":"{}","event_time":"2026-03-05T13:{:02}:{:02}.{:03}Z",)"
      R"("event_id":"{:016x}----{:016x}","status":"{}","carrier":"{}","customer_id":"C{:05}",)"
      R"("facility":"{}-{:04}","city":"{}","country":"{}","description":"{} {}",)"
      R"("latitude":{},"longitude":{},"weight_kg":{}{}}})",
      random() >> (8 + random() % 16), random() % 60, random() % 60, random() % 1000, random(),
      random(), choose({"in_transit", "sorted", "departed", "out_for_delivery"}),
      choose({"UPS", "FedEx", "Royal Mail"}), random() % 5000, country, random() % 10000, city,
      country, choose({"In transit via", "Sorted at", "Left on a trailer from"}), city,
      draw_decimal(-900'000, 900'000, 1e4), draw_decimal(-1'800'000, 1'800'000, 1e4),
      draw_decimal(1, 6000, 1e2), extra_members);
}

// The events have no extra fields, and no text that needs quotes.
std::string ConvertToCsv(const std::string& lines, std::string_view extra_names,
                         std::string_view extra_cells) {
  std::string text = fmt::format("{}{}\n", fmt::join(kFieldNames, ","), extra_names);
  const std::string rows = ParseBatch(lines).value().rows;
  for (const RowView row : SplitRows(rows)) {
    const RowFields fields = row.DecodeFields();
    text +=
        fmt::format("{},{},{},{}{}\n", fields.shipment_id, FormatTimestamp(fields.time_us),
                    fmt::join(fields.strings, ","), fmt::join(fields.numbers, ","), extra_cells);
  }
  return text;
}

std::vector<std::string> MakeBatches(BatchFormat format, std::string_view extra_members) {
  std::mt19937_64 random(1);
  std::vector<std::string> batches(kBatchCount);
  for (std::string& batch : batches) {
    std::vector<std::string> events(kEventCount);
    for (std::string& event : events) event = MakeEvent(random, extra_members);
    batch = format == BatchFormat::kJson ? fmt::format("[{}]", fmt::join(events, ","))
                                         : fmt::format("{}\n", fmt::join(events, "\n"));
  }
  return batches;
}

// 200 numbers, with keys that are not in order.
std::string MakeWideMembers() {
  std::string members;
  for (int index = 0; index < 200; ++index) {
    members += fmt::format(R"(,"sensor_{}":{})", index * 77 % 200, index * 37.25);
  }
  return members;
}

void ReportTimePerEvent(benchmark::State& state) {
  state.counters["per_event"] = {
      kEventCount, benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

void MeasureBodies(benchmark::State& state, const std::vector<std::string>& bodies,
                   const BatchOptions& options) {
  size_t index = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    const auto batch = ParseBatch(bodies[index++ % kBatchCount], options);
    WAYBILL_CHECK(batch.ok() && batch->row_count == kEventCount);
  }
  ReportTimePerEvent(state);
}

void MeasureParsing(benchmark::State& state, BatchFormat format, std::string_view extra_members) {
  MeasureBodies(state, MakeBatches(format, extra_members), {.format = format});
}

void MeasureCsv(benchmark::State& state, std::string_view extra_names, std::string_view extra_cells,
                bool is_utf16 = false) {
  std::vector<std::string> bodies = MakeBatches(BatchFormat::kNdjson, "");
  for (std::string& body : bodies) {
    body = ConvertToCsv(body, extra_names, extra_cells);
    if (is_utf16) body = EncodeUnicode(body);
  }
  MeasureBodies(state, bodies, {.format = BatchFormat::kCsv});
}

void MeasureDecompression(benchmark::State& state, ContentEncoding encoding) {
  std::vector<std::string> bodies = MakeBatches(BatchFormat::kNdjson, "");
  for (std::string& body : bodies) body = CompressText(body, encoding);
  MeasureBodies(state, bodies, {.encoding = encoding});
}

void MeasureRendering(benchmark::State& state) {
  std::vector<std::string> batches = MakeBatches(BatchFormat::kNdjson, "");
  std::vector<std::vector<RowView>> rows;
  for (std::string& batch : batches) {
    batch = ParseBatch(batch).value().rows;
    rows.push_back(SplitRows(batch));
  }
  size_t index = 0;
  std::string output;
  for ([[maybe_unused]] const auto iteration : state) {
    output.clear();
    for (const RowView row : rows[index++ % kBatchCount]) AppendEventJson(row, output);
    benchmark::DoNotOptimize(output.data());
  }
  ReportTimePerEvent(state);
}

BENCHMARK_CAPTURE(MeasureParsing, ndjson, BatchFormat::kNdjson, "");
BENCHMARK_CAPTURE(MeasureParsing, json_array, BatchFormat::kJson, "");
BENCHMARK_CAPTURE(MeasureParsing, extra_fields, BatchFormat::kNdjson,
                  R"(,"zone":4,"note":"door \"B\"","sensor":{"value":4.25,"unit":"CEL"})");
BENCHMARK_CAPTURE(MeasureParsing, wide, BatchFormat::kNdjson, MakeWideMembers());
BENCHMARK_CAPTURE(MeasureCsv, plain, "", "");
BENCHMARK_CAPTURE(MeasureCsv, extra_fields, ",zone,note,sensor", R"(,4,"door ""B""",4.25)");
BENCHMARK_CAPTURE(MeasureCsv, utf16, "", "", true);
BENCHMARK_CAPTURE(MeasureDecompression, gzip, ContentEncoding::kGzip);
BENCHMARK_CAPTURE(MeasureDecompression, zstd, ContentEncoding::kZstd);
BENCHMARK(MeasureRendering);

}  // namespace
}  // namespace waybill

BENCHMARK_MAIN();
