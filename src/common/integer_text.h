#pragma once

#include <charconv>
#include <concepts>
#include <optional>
#include <string_view>

namespace waybill {

// Returns nullopt unless all of text is an integer in the range of Integer. Unlike
// absl::SimpleAtoi, it accepts no whitespace and no plus sign.
template <std::integral Integer>
std::optional<Integer> ParseInteger(std::string_view text, int base = 10) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

}  // namespace waybill
