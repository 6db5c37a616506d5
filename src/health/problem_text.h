// Phrases of the problems' texts.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace waybill {

using NameList = std::vector<std::string>;

// For example "1 shard" or "3 shards".
std::string FormatQuantity(size_t count, std::string_view noun);
// For example "a, b, c, d, e, f and 4 more".
std::string FormatNames(const NameList& names);
// For example "node-3 is" or "4 nodes are".
std::string FormatSubject(const NameList& names, std::string_view noun,
                          std::string_view singular_verb = "is",
                          std::string_view plural_verb = "are");

}  // namespace waybill
