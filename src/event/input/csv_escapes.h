// The text format of PostgreSQL, MySQL and ClickHouse, which has backslash escapes instead of
// quotes, and \N for an absent value.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

namespace waybill {

// What a backslash in a CSV row means.
enum class CsvEscapes : uint8_t {
  kUnstated,  // Text, and an error where it could be an escape.
  kNone,
  kBackslash,
};

// Fails if the unquoted cell would have another value under CsvEscapes::kBackslash, and a database
// would write it with delimiter.
Status CheckNoEscapes(std::string_view cell, char delimiter);

// Appends the value of cell to output, which grows by at most the size of cell.
Status AppendUnescapedCell(std::string_view cell, char delimiter, std::string& output);

}  // namespace waybill
