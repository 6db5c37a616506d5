#include "event/timestamp.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <chrono>

#include "common/range.h"
#include "event/json_number.h"
#include "event/json_text.h"
#include "event/zone_loader.h"

namespace waybill {
namespace {

using std::chrono::microseconds;
using std::chrono::sys_days;

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
constexpr size_t kDateAndTimeSize = 19;
constexpr size_t kMaxFractionDigits = 9;
constexpr size_t kMaxTimeZoneNameSize = 64;

constexpr TimeRange MakeYearRange(int first_year, int last_year) {
  const auto get_start_us = [](int year) {
    return microseconds(sys_days(std::chrono::year(year) / 1 / 1).time_since_epoch()).count();
  };
  return {get_start_us(first_year), get_start_us(last_year + 1) - 1};
}

// Narrow, so that epoch seconds and compact dates are refused instead of misread.
constexpr TimeRange kEpochMillisecondsRange = MakeYearRange(2000, 2200);
constexpr TimeRange kFourDigitYearRange = MakeYearRange(0, 9999);

struct CivilTime {
  int64_t local_seconds = 0;  // Since 1970-01-01T00:00:00 of the same zone.
  int64_t fraction_us = 0;
  std::optional<int> offset_seconds;
};

Status MakeTimestampError(std::string_view text, std::string_view cause) {
  return MakeError(StatusCode::kInvalidArgument,
                   "{} {}; accepted spellings: RFC 3339, such as 2026-03-05T13:18:00Z or "
                   "2026-03-05 13:18:00.250+01:00, the same without an offset if the timezone "
                   "parameter is given, or epoch milliseconds within the years 2000 to 2200",
                   QuoteText(text), cause);
}

// Returns the value of the two digits at offset, or -1.
int ParseDigitPair(std::string_view text, size_t offset) {
  const unsigned high = text[offset] - '0';
  const unsigned low = text[offset + 1] - '0';
  return high < 10 && low < 10 ? int(high * 10 + low) : -1;
}

// Parses Z, +HH, +HHMM or +HH:MM.
std::optional<int> ParseOffsetSeconds(std::string_view text) {
  if (text == "Z" || text == "z") return 0;
  const bool has_minutes = text.size() == 5 || (text.size() == 6 && text[3] == ':');
  if ((text.size() != 3 && !has_minutes) || (text[0] != '+' && text[0] != '-')) return std::nullopt;
  const int hours = ParseDigitPair(text, 1);
  const int minutes = has_minutes ? ParseDigitPair(text, text.size() - 2) : 0;
  if (hours < 0 || hours > 23 || minutes < 0 || minutes > 59) return std::nullopt;
  return (text[0] == '-' ? -60 : 60) * (hours * 60 + minutes);
}

// Parses the first kDateAndTimeSize bytes of text. A leap second counts as the following second.
std::optional<int64_t> ParseLocalSeconds(std::string_view text) {
  if (text.size() < kDateAndTimeSize || text[4] != '-' || text[7] != '-' || text[13] != ':' ||
      text[16] != ':' || (text[10] != 'T' && text[10] != 't' && text[10] != ' ')) {
    return std::nullopt;
  }
  const int century = ParseDigitPair(text, 0);
  const int year = ParseDigitPair(text, 2);
  const int month = ParseDigitPair(text, 5);
  const int day = ParseDigitPair(text, 8);
  const int hour = ParseDigitPair(text, 11);
  const int minute = ParseDigitPair(text, 14);
  const int second = ParseDigitPair(text, 17);
  if ((century | year | month | day | hour | minute | second) < 0) return std::nullopt;
  const auto date = std::chrono::year(century * 100 + year) / month / day;
  if (!date.ok() || hour > 23 || minute > 59 || second > 60) return std::nullopt;
  return std::chrono::seconds(sys_days(date).time_since_epoch()).count() + hour * 3600 +
         minute * 60 + second;
}

// Returns the first count digits as an integer, padding with zeros.
int64_t ParseLeadingDigits(std::string_view digits, size_t count) {
  int64_t value = 0;
  for (size_t index = 0; index < count; ++index) {
    value = value * 10 + (index < digits.size() ? digits[index] - '0' : 0);
  }
  return value;
}

std::optional<CivilTime> ParseCivilTime(std::string_view text) {
  const auto local_seconds = ParseLocalSeconds(text);
  if (!local_seconds) return std::nullopt;
  CivilTime time{.local_seconds = *local_seconds};
  text.remove_prefix(kDateAndTimeSize);
  if (text.starts_with('.')) {
    text.remove_prefix(1);
    const size_t count = std::ranges::find_if_not(text, absl::ascii_isdigit) - text.begin();
    if (count == 0 || count > kMaxFractionDigits) return std::nullopt;
    time.fraction_us = ParseLeadingDigits(text.substr(0, count), 6);
    text.remove_prefix(count);
  }
  if (text.empty()) return time;
  time.offset_seconds = ParseOffsetSeconds(text);
  if (!time.offset_seconds) return std::nullopt;
  return time;
}

// Reads the further spellings of ParseInputTime.
std::optional<CivilTime> ParseCivilTimeVariant(std::string_view text) {
  constexpr size_t kMinuteEnd = kDateAndTimeSize - 3;
  if (text.size() < kMinuteEnd) return std::nullopt;
  const size_t local_size =
      std::min(text.find_first_not_of(":.,0123456789", kMinuteEnd), text.size());
  std::string standard_text(text.substr(0, local_size));
  if (local_size == kMinuteEnd) standard_text += ":00";
  std::ranges::replace(standard_text, ',', '.');
  std::string_view zone = text.substr(local_size);
  if (zone.size() > 1 && zone.starts_with(' ')) zone.remove_prefix(1);
  const bool is_utc = zone == "UTC" || zone == "GMT" || zone == "+0000 UTC";
  if (!is_utc && !zone.empty() && !ParseOffsetSeconds(zone)) return std::nullopt;
  return ParseCivilTime(standard_text.append(is_utc ? "Z" : zone));
}

StatusOr<int64_t> ResolveLocalSeconds(std::string_view text, int64_t local_seconds,
                                      const std::optional<absl::TimeZone>& time_zone) {
  if (!time_zone) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has no time zone; append Z or an offset such as +01:00, or set the "
                     "timezone parameter (--timezone) to an IANA name such as Europe/Berlin",
                     QuoteText(text));
  }
  const absl::TimeZone::TimeInfo info = time_zone->At(absl::CivilSecond(1970) + local_seconds);
  if (info.kind == absl::TimeZone::TimeInfo::UNIQUE) return absl::ToUnixSeconds(info.pre);
  const bool is_skipped = info.kind == absl::TimeZone::TimeInfo::SKIPPED;
  return MakeError(StatusCode::kInvalidArgument,
                   "{} {} in timezone {}, because the UTC offset changes then; append an offset",
                   QuoteText(text), is_skipped ? "does not exist" : "is ambiguous",
                   time_zone->name());
}

StatusOr<int64_t> ParseEpochMilliseconds(std::string_view text) {
  constexpr int64_t kMaxIntegerDigits = 13;
  const auto number = ParseJsonNumber(text);
  if (!number) return MakeTimestampError(text, "is not a valid timestamp");
  const Decimal decimal = NormalizeNumber(*number);
  if (!decimal.is_negative && decimal.point_index > 0 && decimal.point_index <= kMaxIntegerDigits) {
    const int64_t time_us = ParseLeadingDigits(decimal.digits, decimal.point_index + 3);
    if (kEpochMillisecondsRange.Contains(time_us)) return time_us;
  }
  return MakeTimestampError(text, "is out of range for epoch milliseconds");
}

// Every component of a zone name starts with a capital letter. That excludes absolute paths, "..",
// Abseil's "file:" prefix and the machine-dependent "localtime".
bool IsTimeZoneName(std::string_view name) {
  char previous = '/';
  for (const char character : name) {
    const bool is_allowed =
        previous == '/' ? absl::ascii_isupper(character)
                        : absl::ascii_isalnum(character) ||
                              std::string_view("/_+-").find(character) != std::string_view::npos;
    if (!is_allowed) return false;
    previous = character;
  }
  return previous != '/' && name.size() <= kMaxTimeZoneNameSize;
}

char* StoreDigitPair(char* destination, uint32_t value) {
  destination[0] = char('0' + value / 10);
  destination[1] = char('0' + value % 10);
  return destination + 2;
}

StatusOr<int64_t> ResolveTime(std::string_view text, const std::optional<CivilTime>& time,
                              const std::optional<absl::TimeZone>& time_zone,
                              TimeCover* local_times) {
  if (!time) return ParseEpochMilliseconds(text);
  int64_t seconds = time->local_seconds - time->offset_seconds.value_or(0);
  if (!time->offset_seconds) {
    ASSIGN_OR_RETURN(seconds, ResolveLocalSeconds(text, time->local_seconds, time_zone));
  }
  const int64_t time_us = seconds * kMicrosecondsPerSecond + time->fraction_us;
  if (!kFourDigitYearRange.Contains(time_us)) {
    return MakeTimestampError(text, "is outside the years 0000 to 9999 in UTC");
  }
  if (!time->offset_seconds && local_times != nullptr) local_times->AddTime(time_us);
  return time_us;
}

}  // namespace

StatusOr<absl::TimeZone> LoadTimeZone(std::string_view name) {
  if (IsTimeZoneName(name)) {
    StatusOr<absl::TimeZone> time_zone = LoadZoneFile(std::string(name));
    if (!absl::IsNotFound(time_zone.status())) return time_zone;
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "unknown timezone {}; expected an IANA name such as Europe/Berlin or UTC",
                   QuoteText(name));
}

StatusOr<int64_t> ParseTimestamp(std::string_view text,
                                 const std::optional<absl::TimeZone>& time_zone,
                                 TimeCover* local_times) {
  return ResolveTime(text, ParseCivilTime(text), time_zone, local_times);
}

StatusOr<int64_t> ParseInputTime(std::string_view text,
                                 const std::optional<absl::TimeZone>& time_zone,
                                 TimeCover* local_times) {
  std::optional<CivilTime> time = ParseCivilTime(text);
  if (!time) time = ParseCivilTimeVariant(text);
  return ResolveTime(text, time, time_zone, local_times);
}

StatusOr<int64_t> ParseTimeBound(std::string_view text,
                                 const std::optional<absl::TimeZone>& time_zone,
                                 TimeCover* local_times) {
  const std::string midnight_text = fmt::format("{}T00:00:00", text);
  const auto local_seconds =
      midnight_text.size() == kDateAndTimeSize ? ParseLocalSeconds(midnight_text) : std::nullopt;
  if (!local_seconds) return ParseInputTime(text, time_zone, local_times);
  const absl::Time start = absl::FromCivil(absl::CivilSecond(1970) + *local_seconds,
                                           time_zone.value_or(absl::UTCTimeZone()));
  if (time_zone && local_times != nullptr) local_times->AddTime(absl::ToUnixMicros(start));
  return absl::ToUnixMicros(start);
}

char* StoreTimestamp(char* destination, int64_t time_us) {
  const uint64_t elapsed_us =
      std::clamp(time_us, kFourDigitYearRange.first, kFourDigitYearRange.last) -
      kFourDigitYearRange.first;
  const std::chrono::year_month_day date(sys_days(std::chrono::days(
      GetDay(kFourDigitYearRange.first) + int64_t(elapsed_us / kMicrosecondsPerDay))));
  const auto year = uint32_t(int(date.year()));
  const auto second = uint32_t(elapsed_us % kMicrosecondsPerDay / kMicrosecondsPerSecond);
  const auto fraction_us = uint32_t(elapsed_us % kMicrosecondsPerSecond);
  const auto store_field = [&](uint32_t value, char separator) {
    destination = StoreDigitPair(destination, value);
    *destination++ = separator;
  };
  destination = StoreDigitPair(destination, year / 100);
  store_field(year % 100, '-');
  store_field(unsigned(date.month()), '-');
  store_field(unsigned(date.day()), 'T');
  store_field(second / 3600, ':');
  store_field(second / 60 % 60, ':');
  store_field(second % 60, '.');
  destination = StoreDigitPair(destination, fraction_us / 10000);
  destination = StoreDigitPair(destination, fraction_us / 100 % 100);
  store_field(fraction_us % 100, 'Z');
  return destination;
}

std::string FormatTimestamp(int64_t time_us) {
  std::string text(kTimestampSize, '\0');
  StoreTimestamp(text.data(), time_us);
  return text;
}

}  // namespace waybill
