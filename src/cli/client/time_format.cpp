#include "cli/client/time_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "event/json_text.h"

namespace waybill {
namespace {

constexpr std::string_view kDirectives = "YmbdHIpMSfzs";
constexpr std::array<std::string_view, 12> kMonthNames = {
    "january", "february", "march",     "april",   "may",      "june",
    "july",    "august",   "september", "october", "november", "december"};

struct TimeFields {
  int year = 0;
  int month = 0;
  int day = 0;
  int hour = 0;
  int minute = 0;
  int second = 0;
  bool is_afternoon = false;
  std::string_view fraction;
  std::string_view offset;
  std::string_view epoch_seconds;
};

std::string_view ConsumeRun(std::string_view& text, size_t max_size,
                            bool (*matches)(unsigned char)) {
  const std::string_view start = text.substr(0, max_size);
  const std::string_view run(start.begin(), std::ranges::find_if_not(start, matches));
  text.remove_prefix(run.size());
  return run;
}

bool ConsumeNumber(std::string_view& text, size_t min_size, size_t max_size, int& number) {
  const std::string_view digits = ConsumeRun(text, max_size, absl::ascii_isdigit);
  std::from_chars(digits.begin(), digits.end(), number);
  return digits.size() >= min_size;
}

std::string ConsumeWord(std::string_view& text) {
  return absl::AsciiStrToLower(std::string(ConsumeRun(text, text.size(), absl::ascii_isalpha)));
}

bool ConsumeMonthName(std::string_view& text, int& month) {
  const std::string word = ConsumeWord(text);
  const auto* const name = std::ranges::find_if(kMonthNames, [&](std::string_view candidate) {
    return word.size() >= 3 && candidate.starts_with(word);
  });
  month = int(name - kMonthNames.begin()) + 1;
  return name != kMonthNames.end();
}

bool ConsumeOffset(std::string_view& text, std::string_view& offset) {
  const char* const start = text.data();
  if (text.starts_with('+') || text.starts_with('-')) {
    text.remove_prefix(1);
    ConsumeRun(text, sizeof "00:00" - 1,
               [](unsigned char byte) { return absl::ascii_isdigit(byte) || byte == ':'; });
    offset = {start, text.data()};
    return true;
  }
  offset = "Z";
  const std::string word = ConsumeWord(text);
  return word == "z" || word == "utc" || word == "gmt";
}

// A field with a separator on both sides may lack its leading zero.
bool ConsumeField(char directive, bool is_separated, std::string_view& text, TimeFields& fields) {
  const size_t min_size = is_separated ? 1 : 2;
  switch (directive) {
    case 'Y':
      return ConsumeNumber(text, 4, 4, fields.year);
    case 'm':
      return ConsumeNumber(text, min_size, 2, fields.month);
    case 'b':
      return ConsumeMonthName(text, fields.month);
    case 'd':
      return ConsumeNumber(text, min_size, 2, fields.day);
    case 'H':
      return ConsumeNumber(text, min_size, 2, fields.hour);
    case 'I': {
      int hour = 0;
      const bool is_valid = ConsumeNumber(text, min_size, 2, hour) && hour >= 1 && hour <= 12;
      fields.hour = hour % 12;
      return is_valid;
    }
    case 'p': {
      const std::string word = ConsumeWord(text);
      fields.is_afternoon = word == "pm";
      return word == "am" || word == "pm";
    }
    case 'M':
      return ConsumeNumber(text, 2, 2, fields.minute);
    case 'S':
      return ConsumeNumber(text, 2, 2, fields.second);
    case 'f':
      fields.fraction = ConsumeRun(text, 9, absl::ascii_isdigit);
      return !fields.fraction.empty();
    case 'z':
      return ConsumeOffset(text, fields.offset);
    default:
      fields.epoch_seconds = ConsumeRun(text, 10, absl::ascii_isdigit);
      return !fields.epoch_seconds.empty();
  }
}

}  // namespace

StatusOr<TimeFormat> TimeFormat::Create(std::string pattern) {
  std::string directives;
  for (size_t index = pattern.find('%'); index != std::string::npos;
       index = pattern.find('%', index + 2)) {
    directives += pattern[index + 1];
  }
  const auto count = [&](std::string_view letters) {
    return std::ranges::count_if(
        directives, [&](char letter) { return letters.find(letter) != std::string_view::npos; });
  };
  std::string_view cause;
  if (count(kDirectives) < std::ssize(directives)) {
    cause = "has a directive other than %Y %m %b %d %H %I %p %M %S %f %z and %s";
  } else if (count("s") > 0) {
    if (directives != "s" && directives != "sf") cause = "has %s beside a directive other than %f";
  } else if (count("Y") != 1 || count("mb") != 1 || count("d") != 1) {
    cause = "needs one year (%Y), one month (%m or %b) and one day (%d)";
  } else if (count("I") != count("p")) {
    cause = "needs both %I and %p, or neither";
  } else if (count("HI") > 1 || count("M") > count("HI") || count("S") > count("M") ||
             count("f") > count("S") || count("z") > 1) {
    cause = "repeats a directive, or has a unit without the larger ones";
  }
  if (cause.empty()) return TimeFormat(std::move(pattern));
  return MakeError(StatusCode::kInvalidArgument, "time_format {} {}", QuoteText(pattern), cause);
}

std::optional<std::string> TimeFormat::ConvertTime(std::string_view text) const {
  TimeFields fields;
  for (size_t index = 0; index < pattern_.size(); ++index) {
    if (pattern_[index] != '%') {
      if (!text.starts_with(pattern_[index])) return std::nullopt;
      text.remove_prefix(1);
      continue;
    }
    const bool is_separated =
        (index < 2 || pattern_[index - 2] != '%') && pattern_[index + 2] != '%';
    if (!ConsumeField(pattern_[++index], is_separated, text, fields)) return std::nullopt;
  }
  if (!text.empty()) return std::nullopt;
  if (!fields.epoch_seconds.empty()) {
    const std::string digits = fmt::format("{:0<6}", fields.fraction);
    return fmt::format("{}{}.{}", fields.epoch_seconds, digits.substr(0, 3), digits.substr(3));
  }
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}{}{}{}", fields.year, fields.month,
                     fields.day, fields.hour + (fields.is_afternoon ? 12 : 0), fields.minute,
                     fields.second, fields.fraction.empty() ? "" : ".", fields.fraction,
                     fields.offset);
}

}  // namespace waybill
