#include "health/problem_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace waybill {

std::string FormatQuantity(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string FormatNames(const NameList& names) {
  constexpr size_t kMaxNameCount = 6;
  const size_t count = std::min(names.size(), kMaxNameCount);
  std::string text = fmt::to_string(fmt::join(std::span(names).first(count), ", "));
  if (count < names.size()) text += fmt::format(" and {} more", names.size() - count);
  return text;
}

std::string FormatSubject(const NameList& names, std::string_view noun,
                          std::string_view singular_verb, std::string_view plural_verb) {
  if (names.size() == 1) return fmt::format("{} {}", names.front(), singular_verb);
  return fmt::format("{} {}", FormatQuantity(names.size(), noun), plural_verb);
}

}  // namespace waybill
