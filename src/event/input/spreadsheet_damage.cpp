#include "event/input/spreadsheet_damage.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <boost/locale/utf.hpp>

#include "event/json_number.h"
#include "event/json_text.h"

namespace waybill {
namespace {

using namespace std::string_view_literals;
using Utf8Traits = boost::locale::utf::utf_traits<char>;

constexpr std::array kErrorValues = {"#N/A"sv,    "#VALUE!"sv, "#REF!"sv,   "#NAME?"sv, "#NUM!"sv,
                                     "#DIV/0!"sv, "#NULL!"sv,  "#SPILL!"sv, "#ERROR!"sv};
// Below this size, an id such as 3.0 is more likely a pair of counters than a formatted integer.
constexpr size_t kMinFormattedIntegerSize = 4;

std::string_view ConsumeDigits(std::string_view& text) {
  const std::string_view digits(text.begin(), std::ranges::find_if_not(text, absl::ascii_isdigit));
  text.remove_prefix(digits.size());
  return digits;
}

bool ConsumeEither(std::string_view& text, char first, char second) {
  if (!text.starts_with(first) && !text.starts_with(second)) return false;
  text.remove_prefix(1);
  return true;
}

// 12E34 and 4E-12 may be real ids, so it takes a decimal mark or a plus sign.
bool IsScientificNotation(std::string_view text) {
  if (ConsumeDigits(text).empty()) return false;
  const bool has_mark = ConsumeEither(text, '.', ',');
  ConsumeDigits(text);
  if (!ConsumeEither(text, 'e', 'E') || (!has_mark && !text.starts_with('+'))) return false;
  ConsumeEither(text, '+', '-');
  return !ConsumeDigits(text).empty() && text.empty();
}

bool HasThousandsSeparators(std::string_view text) {
  // 12.345 and 12 345 may be real ids.
  return CountThousandsSeparators(text, ".") > 1 || CountThousandsSeparators(text, " ") > 1 ||
         std::ranges::any_of(std::array{","sv, "'"sv, "\u2019"sv, "\u00a0"sv, "\u202f"sv},
                             [&](auto mark) { return CountThousandsSeparators(text, mark) > 0; });
}

bool HasZeroFraction(std::string_view text) {
  const size_t mark_index = text.find_last_not_of('0');
  if (!text.ends_with('0') || mark_index == std::string_view::npos ||
      mark_index < kMinFormattedIntegerSize ||
      (text[mark_index] != '.' && text[mark_index] != ',')) {
    return false;
  }
  const std::string_view integer = text.substr(0, mark_index);
  return std::ranges::all_of(integer, absl::ascii_isdigit) ||
         (HasThousandsSeparators(integer) && text.find(text[mark_index]) == mark_index);
}

// text is not empty.
std::string_view GetFirstCharacter(std::string_view text) {
  return text.substr(0, 1 + std::max(Utf8Traits::trail_length(text[0]), 0));
}

std::string_view GetLastCharacter(std::string_view text) {
  size_t index = text.size() - 1;
  while (index > 0 && Utf8Traits::is_trail(text[index])) --index;
  return text.substr(index);
}

// The Unicode categories Cc, Cf and Z include every white-space character.
bool IsInvisibleCharacter(std::string_view character) {
  if (absl::ascii_isascii(character[0])) return !absl::ascii_isgraph(character[0]);
  static const RE2* const pattern = new RE2(R"([\p{Cc}\p{Cf}\p{Z}])");
  return RE2::FullMatch(re2::StringPiece(character.data(), character.size()), *pattern);
}

// Returns an empty text for an intact id.
std::string_view DescribeDamage(std::string_view id) {
  const bool has_apostrophe = id.starts_with('\'');
  id.remove_prefix(has_apostrophe ? 1 : 0);
  // A pair of apostrophes is a quotation.
  if ((has_apostrophe && !id.empty() && absl::ascii_isalnum(id[0]) && !id.ends_with('\'')) ||
      (id.starts_with("=\"") && id.find('"', 2) == id.size() - 1)) {
    return "has a spreadsheet's text marker";
  }
  if (std::ranges::count(kErrorValues, id) > 0 ||
      (id.starts_with("###") && id.find_first_not_of('#') == std::string_view::npos)) {
    return "is a spreadsheet's error value";
  }
  ConsumeEither(id, '+', '-');
  if (IsScientificNotation(id)) return "is in scientific notation, so a spreadsheet has rounded it";
  return HasThousandsSeparators(id) || HasZeroFraction(id) ? "is formatted as a number" : "";
}

// Decides the usual ids from a few bytes, since it runs for every event.
bool IsClearlyIntact(std::string_view id) {
  if (id.empty() || !absl::ascii_isalnum(id.back())) return id.empty();
  const bool has_digits = !ConsumeDigits(id).empty();
  if (has_digits) ConsumeEither(id, 'e', 'E');
  return id.empty() || absl::ascii_isalnum(id[0]) || (has_digits && id[0] == '-');
}

}  // namespace

std::string_view TrimInvisibleCharacters(std::string_view text) {
  while (!text.empty() && IsInvisibleCharacter(GetFirstCharacter(text))) {
    text.remove_prefix(GetFirstCharacter(text).size());
  }
  while (!text.empty() && IsInvisibleCharacter(GetLastCharacter(text))) {
    text.remove_suffix(GetLastCharacter(text).size());
  }
  return text;
}

Status CheckIdSpelling(std::string_view id) {
  if (IsClearlyIntact(id)) return OkStatus();
  if (IsInvisibleCharacter(GetFirstCharacter(id)) || IsInvisibleCharacter(GetLastCharacter(id))) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the id {} starts or ends with an invisible character, such as a space or a "
                     "line end, so it would differ from the id without it; remove the character, "
                     "or set check_ids=false (--no-check-ids) if this is the real id",
                     QuoteText(id));
  }
  const std::string_view damage = DescribeDamage(id);
  if (damage.empty()) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "the id {} {}; format the column as text and export it again, or set "
                   "check_ids=false (--no-check-ids) if this is the real id",
                   QuoteText(id), damage);
}

Status CheckTimeSpelling(std::string_view text) {
  if (text.size() < 2 || absl::ascii_isdigit(text[1])) return OkStatus();
  const std::optional<JsonNumber> number = ParseJsonNumber(text);
  // Without the plus sign, it is the exact spelling of a Java double.
  if (!number || text.find('+') == std::string_view::npos ||
      number->exponent <= std::ssize(number->fraction_digits)) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is in scientific notation, so a spreadsheet may have rounded the time; "
                   "write every digit of the epoch milliseconds",
                   QuoteText(text));
}

size_t CountThousandsSeparators(std::string_view text, std::string_view separator) {
  const std::string_view first_group = ConsumeDigits(text);
  if (first_group.empty() || first_group.size() > 3 || first_group[0] == '0') return 0;
  size_t count = 0;
  for (; text.starts_with(separator); ++count) {
    text.remove_prefix(separator.size());
    if (ConsumeDigits(text).size() != 3) return 0;
  }
  return text.empty() ? count : 0;
}

}  // namespace waybill
