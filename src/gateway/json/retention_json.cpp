#include "gateway/json/retention_json.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "common/integer_text.h"
#include "event/json_text.h"
#include "event/timestamp.h"
#include "manifest/retention.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

constexpr int64_t kSecondUs = 1s / 1us;

struct TimeUnit {
  int64_t duration_us;
  std::array<std::string_view, 4> names;
};

// From the largest.
constexpr auto kTimeUnits =
    std::to_array<TimeUnit>({{365 * kMicrosecondsPerDay, {"y", "yr", "year", "years"}},
                             {7 * kMicrosecondsPerDay, {"w", "wk", "week", "weeks"}},
                             {kMicrosecondsPerDay, {"d", "d", "day", "days"}},
                             {1h / 1us, {"h", "hr", "hour", "hours"}},
                             {1min / 1us, {"min", "mins", "minute", "minutes"}},
                             {kSecondUs, {"s", "sec", "second", "seconds"}}});

// Removes the leading characters that satisfy predicate and the spaces after them, and returns the
// former.
std::string_view ConsumeToken(std::string_view& text, bool (*predicate)(unsigned char)) {
  const std::string_view token(text.begin(), std::ranges::find_if_not(text, predicate));
  text.remove_prefix(std::min(text.find_first_not_of(' ', token.size()), text.size()));
  return token;
}

Status MakeRangeError() {
  return MakeError(StatusCode::kInvalidArgument, "expected {} to {}, or off",
                   FormatRetentionDuration(kMinRetentionUs),
                   FormatRetentionDuration(kMaxRetentionUs));
}

// Removes one number and its unit from text.
StatusOr<int64_t> ConsumeTerm(std::string_view& text) {
  const std::string_view digits = ConsumeToken(text, absl::ascii_isdigit);
  const std::string_view name = ConsumeToken(text, absl::ascii_isalpha);
  const auto* const unit = std::ranges::find_if(kTimeUnits, [&](const TimeUnit& candidate) {
    return std::ranges::count(candidate.names, name) > 0;
  });
  if (name == "m" || name == "mo" || name.starts_with("mon")) {
    return absl::InvalidArgumentError(
        "write minutes as min, and months, whose lengths differ, in days, such as 90d");
  }
  if (digits.empty() || unit == kTimeUnits.end()) {
    return absl::InvalidArgumentError(
        "expected off, or a whole number with a unit (s, min, h, d, w or y), such as 30d");
  }
  const std::optional<int64_t> count = ParseInteger<int64_t>(digits);
  if (!count || *count > kMaxRetentionUs / unit->duration_us) return MakeRangeError();
  return *count * unit->duration_us;
}

StatusOr<int64_t> SumTerms(std::string_view text) {
  int64_t duration_us = 0;
  do {
    ASSIGN_OR_RETURN(const int64_t term_us, ConsumeTerm(text));
    duration_us += term_us;
  } while (!text.empty() && duration_us <= kMaxRetentionUs);
  // "0d" could mean off, or that nothing is kept.
  if (duration_us == 0 || duration_us > kMaxRetentionUs) return MakeRangeError();
  return duration_us;
}

Json RenderCutoff(int64_t cutoff_us) {
  return cutoff_us == kNoCutoff ? Json() : Json(FormatTimestamp(cutoff_us));
}

}  // namespace

StatusOr<int64_t> ParseRetentionDuration(std::string_view text) {
  std::string normalized(text);
  absl::StripAsciiWhitespace(&normalized);
  absl::AsciiStrToLower(&normalized);
  if (normalized == "off") return 0;
  const StatusOr<int64_t> duration_us = SumTerms(normalized);
  RETURN_IF_ERROR(AddContext(duration_us.status(), "duration is " + QuoteText(text)));
  return *duration_us;
}

std::string FormatRetentionDuration(int64_t duration_us) {
  if (duration_us == 0) return "off";
  for (const TimeUnit& unit : kTimeUnits) {
    if (unit.duration_us > kMicrosecondsPerDay || duration_us % unit.duration_us != 0) continue;
    return fmt::format("{}{}", duration_us / unit.duration_us, unit.names.front());
  }
  return fmt::format("{}s", double(duration_us) / kSecondUs);
}

Json RenderRetention(const proto::Retention& retention, int64_t cutoff_us) {
  const int64_t duration_us = retention.duration_us();
  return {{"duration", FormatRetentionDuration(duration_us)},
          {"duration_seconds", duration_us == 0 ? Json() : Json(duration_us / kSecondUs)},
          {"cutoff", RenderCutoff(cutoff_us)},
          {"ingest_cutoff", RenderCutoff(ReadCutoff(retention))},
          {"revision", retention.revision()}};
}

Json RenderRetentionPlan(const proto::RetentionPlan& plan) {
  return {{"duration", FormatRetentionDuration(plan.retention().duration_us())},
          {"cutoff", RenderCutoff(ReadCutoff(plan.retention()))},
          {"min_expired_events", plan.min_expired_row_count()},
          {"max_expired_events", plan.max_expired_row_count()},
          {"stored_events", plan.total_row_count()},
          {"warning", plan.warning().empty() ? Json() : Json(plan.warning())}};
}

}  // namespace waybill
