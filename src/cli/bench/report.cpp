#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/bench/bench.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

double RoundToThousandths(double value) { return std::round(value * 1000) / 1000; }

Json ConvertToJson(const RequestSummary& summary) {
  return {{"successes", summary.success_count},
          {"retries", summary.retry_count},
          {"failures", summary.failure_count},
          {"p50_ms", summary.p50_ms},
          {"p99_ms", summary.p99_ms},
          {"worst_10s_p99_ms", summary.worst_10s_p99_ms},
          {"longest_wait_ms", summary.longest_wait_ms},
          {"refusals", summary.refusal_count},
          {"refusal_p99_ms", summary.refusal_p99_ms},
          {"longest_refusal_ms", summary.longest_refusal_ms}};
}

Json ConvertToJson(const WrongAnswerCounts& counts) {
  return {{"total", counts.GetTotal()},      {"missing", counts.missing},
          {"duplicate", counts.duplicate},   {"altered", counts.altered},
          {"never_sent", counts.never_sent}, {"misordered", counts.misordered},
          {"miscounted", counts.miscounted}, {"malformed", counts.malformed}};
}

std::string FormatLatencies(const RequestSummary& summary) {
  return fmt::format(
      "p50 {:.1f} ms, p99 {:.1f} ms, worst 10 s p99 {:.1f} ms, longest wait {:.1f} ms",
      summary.p50_ms, summary.p99_ms, summary.worst_10s_p99_ms, summary.longest_wait_ms);
}

}  // namespace

std::string FormatBenchJson(const BenchResult& result) {
  const Json json = {
      {"successful", result.IsSuccessful()},
      {"interrupted", result.was_interrupted},
      {"seed", result.seed},
      {"shards", result.shard_count},
      {"endpoints", result.endpoint_count},
      {"threads", result.thread_count},
      {"duration_seconds", RoundToThousandths(result.duration_seconds)},
      {"offered_events_per_second", RoundToThousandths(result.offered_events_per_second)},
      {"events_per_second", RoundToThousandths(result.events_per_second)},
      {"offered_lookups_per_second", RoundToThousandths(result.offered_lookups_per_second)},
      {"lookups_per_second", RoundToThousandths(result.lookups_per_second)},
      {"writes", ConvertToJson(result.writes)},
      {"lookups", ConvertToJson(result.lookups)},
      {"acknowledged_events", result.acknowledged_event_count},
      {"verified_events",
       result.verified_event_count ? Json(*result.verified_event_count) : Json()},
      {"wrong_answers", ConvertToJson(result.wrong_answers)},
      {"error_samples", result.error_samples}};
  // A sample may quote invalid UTF-8, or be cut within a character.
  return json.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

std::string FormatBenchSummary(const BenchResult& result) {
  std::string text = fmt::format(
      "Writes:   {:.0f} events/s; {}\n"
      "Lookups:  {:.0f}/s; {}\n"
      "Requests: {} retries, {} failures, {} wrong answers\n"
      "Events:   {} acknowledged",
      result.events_per_second, FormatLatencies(result.writes), result.lookups_per_second,
      FormatLatencies(result.lookups), result.writes.retry_count + result.lookups.retry_count,
      result.writes.failure_count + result.lookups.failure_count, result.wrong_answers.GetTotal(),
      result.acknowledged_event_count);
  if (result.verified_event_count) {
    text += fmt::format(", {} of them found in the export", *result.verified_event_count);
  }
  text += result.was_interrupted ? " before the interruption\n" : "\n";
  for (const std::string& sample : result.error_samples) {
    text += fmt::format("Error:    {:?}\n", sample);
  }
  return text;
}

}  // namespace waybill
