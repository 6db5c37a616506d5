// Resolves a field name, such as recipient.zip or items[0].sku, in canonical JSON.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace waybill {

enum class LetterCase : uint8_t { kExact, kAny };

// The values that a name selects in one event. None is null.
struct PathValues {
  std::vector<std::string_view> cells;
  // The path passed through every element of an array. Otherwise there is at most one cell.
  bool is_list = false;

  std::string FormatArray() const;
};

// Replaces values with those that quoted_name, a canonical JSON string, selects in the members of
// an object, and returns whether there is one. A key may itself contain dots and brackets; the
// longest key that leads to a value is used. A leading dot is optional.
bool FindPathValues(std::string_view members, std::string_view quoted_name, LetterCase letter_case,
                    PathValues& values);

// Whether name, in any letter case, is key or a path within the value of key.
bool StartsWithKey(std::string_view name, std::string_view key);

// Whether name has syntax of another query language, such as $.a, $or, a["b"] or a[-1], and so
// selects only a key of exactly that spelling.
bool HasUnsupportedPathSyntax(std::string_view name);

}  // namespace waybill
