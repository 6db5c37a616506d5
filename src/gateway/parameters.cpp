#include "gateway/parameters.h"

#include <algorithm>

#include "common/integer_text.h"
#include "event/json_text.h"
#include "event/timestamp.h"
#include "event/utf8.h"

namespace waybill {
namespace {

// The date and the separator, which may be a real space.
constexpr size_t kDatePrefixSize = 11;

// Undoes the decoding of a plus sign that the client did not escape, as in +01:00 or Etc/GMT+1.
std::string RestorePlusSigns(std::string text, size_t first_index) {
  std::replace(text.begin() + std::min(first_index, text.size()), text.end(), ' ', '+');
  return text;
}

}  // namespace

StatusOr<std::string> DecodePercentEscapes(std::string_view text, PlusSign plus_sign) {
  std::string decoded(text);
  size_t size = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    auto byte = uint8_t(text[index] == '+' && plus_sign == PlusSign::kSpace ? ' ' : text[index]);
    if (byte == '%') {
      const std::string_view digits = text.substr(index + 1, 2);
      const std::optional<uint8_t> escaped_byte = ParseInteger<uint8_t>(digits, 16);
      if (digits.size() != 2 || !escaped_byte) {
        return MakeError(StatusCode::kInvalidArgument,
                         "{} has a % without two hexadecimal digits; a literal % is %25",
                         QuoteText(text));
      }
      byte = *escaped_byte;
      index += 2;
    }
    decoded[size++] = char(byte);
  }
  decoded.resize(size);
  return decoded;
}

Status Parameters::AddQueryString(std::string_view query) {
  while (!query.empty()) {
    const std::string_view pair = query.substr(0, query.find('&'));
    query.remove_prefix(std::min(pair.size() + 1, query.size()));
    if (pair.empty()) continue;
    const std::string_view encoded_name = pair.substr(0, pair.find('='));
    const std::string_view encoded_value =
        pair.substr(std::min(encoded_name.size() + 1, pair.size()));
    ASSIGN_OR_RETURN(const std::string name, DecodePercentEscapes(encoded_name, PlusSign::kSpace));
    ASSIGN_OR_RETURN(std::string value, DecodePercentEscapes(encoded_value, PlusSign::kSpace));
    RETURN_IF_ERROR(AddValue(name, std::move(value)));
  }
  return OkStatus();
}

Status Parameters::AddValue(std::string_view name, std::string value,
                            std::span<const std::string_view> other_names) {
  const auto accepted_name = std::ranges::find(accepted_names_, name);
  if (accepted_name == accepted_names_.end()) {
    std::vector<std::string_view> names(other_names.begin(), other_names.end());
    names.insert(names.end(), accepted_names_.begin(), accepted_names_.end());
    return MakeError(StatusCode::kInvalidArgument, "unknown parameter {}; accepted: {}{}",
                     QuoteText(name), fmt::join(names, ", "), names.empty() ? "none" : "");
  }
  if (FindValue(name) != nullptr) {
    return MakeError(StatusCode::kInvalidArgument, "parameter {} is repeated", QuoteText(name));
  }
  if (const Status status = ValidateUtf8(value); !status.ok()) {
    return AddContext(status, "parameter " + QuoteText(name));
  }
  entries_.push_back({*accepted_name, std::move(value)});
  return OkStatus();
}

void Parameters::ReplaceValue(std::string_view name, std::string value) {
  auto* const entry = std::ranges::find(entries_, name, &Entry::name);
  if (entry != entries_.end()) entry->value = std::move(value);
}

const std::string* Parameters::FindValue(std::string_view name) const {
  const auto* const entry = std::ranges::find(entries_, name, &Entry::name);
  return entry == entries_.end() ? nullptr : &entry->value;
}

StatusOr<size_t> Parameters::GetChoice(std::string_view name,
                                       std::initializer_list<std::string_view> choices) const {
  const std::string* const value = FindValue(name);
  if (value == nullptr) return 0;
  const auto* const choice = std::ranges::find(choices, *value);
  if (choice != choices.end()) return choice - choices.begin();
  return MakeError(StatusCode::kInvalidArgument, "parameter \"{}\": expected one of {}; got {}",
                   name, fmt::join(choices, ", "), QuoteText(*value));
}

StatusOr<std::optional<uint32_t>> Parameters::GetInteger(std::string_view name, uint32_t min,
                                                         uint32_t max) const {
  const std::string* const text = FindValue(name);
  if (text == nullptr) return std::nullopt;
  const std::optional<uint32_t> value = ParseInteger<uint32_t>(*text);
  if (value && min <= *value && *value <= max) return value;
  return MakeError(StatusCode::kInvalidArgument,
                   "parameter \"{}\": expected an integer from {} to {}, got {}", name, min, max,
                   QuoteText(*text));
}

StatusOr<std::optional<absl::TimeZone>> Parameters::GetTimeZone() const {
  const std::string* const name = FindValue("timezone");
  if (name == nullptr) return std::nullopt;
  return LoadTimeZone(RestorePlusSigns(*name, 0));
}

StatusOr<std::optional<int64_t>> Parameters::GetTime(
    std::string_view name, const std::optional<absl::TimeZone>& time_zone) const {
  const std::string* const text = FindValue(name);
  if (text == nullptr) return std::nullopt;
  const bool has_real_spaces = ParseTimeBound(*text).ok();
  const auto time_us =
      ParseBound(has_real_spaces ? *text : RestorePlusSigns(*text, kDatePrefixSize), time_zone);
  if (!time_us.ok()) return AddContext(time_us.status(), fmt::format("parameter \"{}\"", name));
  return *time_us;
}

StatusOr<int64_t> Parameters::ParseTime(std::string_view text,
                                        const std::optional<absl::TimeZone>& time_zone) const {
  return ParseInputTime(text, time_zone, &local_times_);
}

StatusOr<int64_t> Parameters::ParseBound(std::string_view text,
                                         const std::optional<absl::TimeZone>& time_zone) const {
  return ParseTimeBound(text, time_zone, &local_times_);
}

}  // namespace waybill
