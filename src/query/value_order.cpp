#include "query/value_order.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <utility>

#include "common/range.h"
#include "event/timestamp.h"
#include "query/json_cell.h"

namespace waybill {
namespace {

using namespace std::chrono_literals;

constexpr size_t kDateSize = 10;
constexpr size_t kMinuteEnd = 16;
constexpr size_t kDateAndTimeSize = 19;
constexpr size_t kMicrosecondDigitCount = 6;
constexpr size_t kNanosecondDigitCount = 9;
constexpr int64_t kMicrosecondsPerSecond = 1s / 1us;
// The greatest offset that is in use.
constexpr int64_t kMaxOffsetUs = 14h / 1us;
constexpr std::string_view kMaxNegativeOffset = "12:00";

std::optional<int64_t> ParseAsUtc(std::string_view text) {
  const StatusOr<int64_t> time_us = ParseInputTime(text, absl::UTCTimeZone());
  return time_us.ok() ? std::optional(*time_us) : std::nullopt;
}

// Whether time_of_day is more than digits, their separators, and am or pm.
bool MayHaveOffset(std::string_view time_of_day) {
  const size_t size = std::min(time_of_day.find_first_not_of(":.,0123456789 "), time_of_day.size());
  const std::string rest = absl::AsciiStrToLower(std::string(time_of_day.substr(size)));
  return !rest.empty() && rest != "am" && rest != "pm";
}

// Returns HH:MM if text ends as "08:00-12:00" or "08:00 - 12:00" do, and otherwise nothing.
std::string_view FindWindowEnd(std::string_view text) {
  constexpr size_t kEndSize = 5;
  if (text.size() <= kMinuteEnd + kEndSize) return {};
  const std::string_view end = text.substr(text.size() - kEndSize);
  const std::string_view separator = text.substr(kMinuteEnd, text.size() - kMinuteEnd - kEndSize);
  return (separator == "-" || separator == " - ") && end[2] == ':' ? end : std::string_view();
}

// Of a window, only the date is compared.
TimeCell ReadAsWindow(const TimeCell& time) {
  if (!time.may_be_window) return time;
  return {kOtherTime, GetDay(time.local_time_us) * kMicrosecondsPerDay};
}

// For two times without an offset.
std::partial_ordering CompareAsWritten(const TimeCell& left, const TimeCell& right) {
  const auto order = std::pair(left.local_time_us, left.nanoseconds) <=>
                     std::pair(right.local_time_us, right.nanoseconds);
  if ((left.kind == kLocalTime && right.kind == kLocalTime) ||
      GetDay(left.local_time_us) != GetDay(right.local_time_us)) {
    return order;
  }
  if (order != 0 || left.kind == right.kind) return std::partial_ordering::unordered;
  // One is the start of the day, and the other is within it.
  return (left.kind == kOtherTime) <=> (right.kind == kOtherTime);
}

// The microseconds and nanoseconds of time, if it has that offset.
std::pair<int64_t, int32_t> GetInstant(const TimeCell& time, int32_t offset_seconds) {
  return {time.local_time_us - offset_seconds * kMicrosecondsPerSecond, time.nanoseconds};
}

std::string_view GetOrderKey(std::string_view cell, std::string& buffer) {
  const std::optional<TimeCell> time = ParseTimeCell(cell);
  if (!time || time->kind == kOtherTime) return ConvertPaddedNumber(cell, buffer);
  const auto [time_us, nanoseconds] = GetInstant(*time, time->offset_seconds);
  buffer = fmt::format("\"{}{:03}\"", FormatTimestamp(time_us), nanoseconds);
  return buffer;
}

}  // namespace

std::optional<TimeCell> ParseTimeCell(std::string_view cell) {
  if (!cell.starts_with('"')) return std::nullopt;
  const std::string_view text = GetJsonContents(cell);
  if (text.size() < kDateSize || text[4] != '-' || text[7] != '-') return std::nullopt;
  if (text.size() > kDateSize &&
      (text.size() < kDateSize + 2 || !absl::ascii_isdigit(text[kDateSize + 1]) ||
       (absl::ascii_toupper(text[kDateSize]) != 'T' && text[kDateSize] != ' '))) {
    return std::nullopt;
  }
  const size_t local_size =
      std::min(text.find_first_not_of(":.,0123456789", kMinuteEnd), text.size());
  const auto local_time_us =
      text.size() > kDateSize ? ParseAsUtc(text.substr(0, local_size)) : std::nullopt;
  const auto time_us = local_time_us && local_size < text.size() ? ParseAsUtc(text) : local_time_us;
  const std::string_view window_end = FindWindowEnd(text);
  if (!time_us || window_end > kMaxNegativeOffset) {
    const auto midnight_us = ParseAsUtc(fmt::format("{}T00:00:00", text.substr(0, kDateSize)));
    if (!midnight_us) return std::nullopt;
    if (text.size() == kDateSize) return TimeCell{kLocalTime, *midnight_us};
    return TimeCell{
        .kind = kOtherTime,
        .local_time_us = *midnight_us,
        .may_have_offset = window_end.empty() && MayHaveOffset(text.substr(kDateSize + 1))};
  }
  TimeCell time{.kind = local_size < text.size() ? kInstantTime : kLocalTime,
                .local_time_us = *local_time_us,
                .offset_seconds = int32_t((*local_time_us - *time_us) / kMicrosecondsPerSecond),
                .may_have_offset = local_size < text.size(),
                .may_be_window = !window_end.empty() && text[kDateSize] == ' '};
  for (size_t digit = kMicrosecondDigitCount; digit < kNanosecondDigitCount; ++digit) {
    const size_t index = kDateAndTimeSize + 1 + digit;
    time.nanoseconds = time.nanoseconds * 10 + (index < local_size ? text[index] - '0' : 0);
  }
  return time;
}

std::partial_ordering CompareWithTimeBound(const TimeCell& value, TimeCell bound,
                                           std::optional<int32_t> bound_offset_seconds) {
  if (value.may_be_window || bound.may_be_window) {
    const auto order =
        CompareWithTimeBound(ReadAsWindow(value), ReadAsWindow(bound), bound_offset_seconds);
    TimeCell instant = value;
    instant.may_be_window = bound.may_be_window = false;
    return order == CompareWithTimeBound(instant, bound, bound_offset_seconds)
               ? order
               : std::partial_ordering::unordered;
  }
  // An unknown zone matters only if the bound has one.
  const bool is_local_value =
      !value.may_have_offset || (value.kind == kOtherTime && !bound_offset_seconds);
  if (is_local_value && !bound.may_have_offset) return CompareAsWritten(value, bound);
  if (bound.kind == kInstantTime) bound_offset_seconds = bound.offset_seconds;
  const auto value_instant = GetInstant(value, value.offset_seconds);
  const auto bound_instant = GetInstant(bound, bound_offset_seconds.value_or(0));
  const std::partial_ordering order = value_instant <=> bound_instant;
  if (value.kind == kInstantTime && bound.kind != kOtherTime) {
    // A bound without an offset is meant either in UTC, or in the zone of each value.
    return bound_offset_seconds || order == (GetInstant(value, 0) <=> bound_instant)
               ? order
               : std::partial_ordering::unordered;
  }
  const bool has_time_of_day = value.kind != kOtherTime && bound.kind != kOtherTime;
  const int64_t max_error_us = has_time_of_day ? kMaxOffsetUs : 2 * kMaxOffsetUs + 24h / 1us;
  return std::abs(value_instant.first - bound_instant.first) > max_error_us
             ? order
             : std::partial_ordering::unordered;
}

std::string_view ConvertPaddedNumber(std::string_view cell, std::string& buffer) {
  if (!cell.starts_with("\"0") && !cell.starts_with("\"-0")) return cell;
  std::string_view text = GetJsonContents(cell);
  const bool is_negative = text.starts_with('-');
  text.remove_prefix(is_negative);
  const size_t padded_size = text.size();
  while (text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1])) text.remove_prefix(1);
  std::optional<JsonNumber> number = ParseJsonNumber(text);
  // With an exponent, it is more likely a hexadecimal id.
  if (text.size() == padded_size || !number || number->exponent) return cell;
  number->is_negative = is_negative;
  buffer.clear();
  return AppendDecimal(NormalizeNumber(*number), buffer) ? buffer : cell;
}

std::strong_ordering CompareByValue(std::string_view left, std::string_view right) {
  std::string left_buffer;
  std::string right_buffer;
  const std::strong_ordering order =
      CompareJsonCells(GetOrderKey(left, left_buffer), GetOrderKey(right, right_buffer));
  return order != 0 ? order : CompareJsonCells(left, right);
}

ParsedValue ParsedValue::FromCell(std::string_view cell) {
  std::string buffer;
  return {ParsedJsonCell(GetOrderKey(cell, buffer)), ParsedJsonCell(cell)};
}

std::strong_ordering CompareByValue(std::string_view left, const ParsedValue& right) {
  std::string buffer;
  const std::strong_ordering order = CompareJsonCells(GetOrderKey(left, buffer), right.order_key);
  return order != 0 ? order : CompareJsonCells(left, right.cell);
}

}  // namespace waybill
