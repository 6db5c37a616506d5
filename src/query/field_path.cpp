#include "query/field_path.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <optional>

#include "common/integer_text.h"
#include "query/json_cell.h"
#include "query/letter_case.h"

namespace waybill {
namespace {

constexpr std::string_view kStepSeparators = ".[";

// Removes the first code point of text, and returns it without its letter case.
uint32_t ConsumeFoldedCodePoint(std::string_view& text) {
  const char* position = text.begin();
  const uint32_t code_point = boost::locale::utf::utf_traits<char>::decode(position, text.end());
  text = {position, text.end()};
  if (code_point < 0x80) return uint32_t(absl::ascii_tolower(uint8_t(code_point)));
  return FoldLetterCase(code_point);
}

// Removes [] or [*].
bool ConsumeWildcard(std::string_view& steps) {
  if (!steps.starts_with("[]") && !steps.starts_with("[*]")) return false;
  steps.remove_prefix(steps.find(']') + 1);
  return true;
}

// Removes .N or [N].
std::optional<uint32_t> ConsumeIndex(std::string_view& steps) {
  const bool has_brackets = steps.starts_with('[');
  const size_t end = steps.find_first_of(has_brackets ? "]" : kStepSeparators, 1);
  if (has_brackets && end == std::string_view::npos) return std::nullopt;
  const auto index = ParseInteger<uint32_t>(steps.substr(1, end - 1));
  if (index) steps.remove_prefix(has_brackets ? end + 1 : std::min(end, steps.size()));
  return index;
}

bool ConsumeKey(std::string_view& path, std::string_view key, LetterCase letter_case) {
  if (path.starts_with(key)) {
    path.remove_prefix(key.size());
  } else if (letter_case == LetterCase::kExact) {
    return false;
  } else {
    while (!key.empty()) {
      if (path.empty() || ConsumeFoldedCodePoint(key) != ConsumeFoldedCodePoint(path)) {
        return false;
      }
    }
  }
  return path.empty() || kStepSeparators.find(path[0]) != std::string_view::npos;
}

class PathResolver {
 public:
  PathResolver(LetterCase letter_case, PathValues& values)
      : letter_case_(letter_case), values_(values) {}

  // The Resolve methods append to values_.cells, and return the new cells' PathValues::is_list.
  bool ResolveInObject(std::string_view members, std::string_view path) {
    auto& cells = values_.cells;
    const auto first_index = std::ssize(cells);
    size_t shortest_rest_size = SIZE_MAX;
    bool is_list = false;
    while (!members.empty() && shortest_rest_size > 0) {
      const std::string_view key = GetJsonContents(ConsumeJsonToken(members));
      const std::string_view value = ConsumeJsonToken(members);
      std::string_view rest = path;
      if (!ConsumeKey(rest, key, letter_case_) || rest.size() >= shortest_rest_size) continue;
      const auto candidate_index = std::ssize(cells);
      const bool is_candidate_list = ResolveSteps(value, rest);
      if (std::ssize(cells) == candidate_index) continue;
      cells.erase(cells.begin() + first_index, cells.begin() + candidate_index);
      shortest_rest_size = rest.size();
      is_list = is_candidate_list;
    }
    return is_list;
  }

 private:
  // steps is empty, or starts with one of kStepSeparators.
  bool ResolveSteps(std::string_view value, std::string_view steps) {
    if (value.empty() || value == "null") return false;
    if (steps.empty()) {
      values_.cells.push_back(value);
      return false;
    }
    const JsonType type = GetJsonType(value);
    if (type == JsonType::kArray) return ResolveInArray(GetJsonContents(value), steps);
    // As in a condition, a single value stands for an array of one.
    if (ConsumeWildcard(steps)) return ResolveInElements(value, steps);
    return type == JsonType::kObject && steps.starts_with('.') &&
           ResolveInObject(GetJsonContents(value), steps.substr(1));
  }

  bool ResolveInArray(std::string_view elements, std::string_view steps) {
    const std::optional<uint32_t> index = ConsumeIndex(steps);
    if (!index) {
      ConsumeWildcard(steps);
      return ResolveInElements(elements, steps);
    }
    for (uint32_t count = 0; count < *index && !elements.empty(); ++count) {
      ConsumeJsonToken(elements);
    }
    return ResolveSteps(ConsumeJsonToken(elements), steps);
  }

  bool ResolveInElements(std::string_view elements, std::string_view steps) {
    while (!elements.empty()) ResolveSteps(ConsumeJsonToken(elements), steps);
    return true;
  }

  LetterCase letter_case_;
  PathValues& values_;
};

}  // namespace

std::string PathValues::FormatArray() const { return fmt::format("[{}]", fmt::join(cells, ",")); }

bool FindPathValues(std::string_view members, std::string_view quoted_name, LetterCase letter_case,
                    PathValues& values) {
  const std::string_view path = GetJsonContents(quoted_name);
  PathResolver resolver(letter_case, values);
  values.cells.clear();
  values.is_list = resolver.ResolveInObject(members, path);
  if (values.cells.empty() && path.starts_with('.')) {
    values.is_list = resolver.ResolveInObject(members, path.substr(1));
  }
  return !values.cells.empty();
}

bool StartsWithKey(std::string_view name, std::string_view key) {
  const auto has_key = [key](std::string_view path) {
    return ConsumeKey(path, key, LetterCase::kAny);
  };
  return has_key(name) || (name.starts_with('.') && has_key(name.substr(1)));
}

bool HasUnsupportedPathSyntax(std::string_view name) {
  if (name.starts_with('$')) return true;
  for (size_t start = name.find('['); start != std::string_view::npos; start = name.find('[')) {
    name.remove_prefix(start);
    if (!ConsumeWildcard(name) && !ConsumeIndex(name)) return true;
  }
  return false;
}

}  // namespace waybill
