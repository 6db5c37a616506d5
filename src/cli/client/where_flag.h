#pragma once

#include <span>
#include <string>

#include "common/status.h"

namespace waybill {

// Returns the "where" object for the values of --where. Each is FIELD[!]=VALUE[,VALUE...] or
// FIELD OPERATOR BOUND; a single one may be the JSON object itself. docs/queries.md has the rules.
StatusOr<std::string> FormatWhereJson(std::span<const std::string> conditions,
                                      std::string_view flag_name = "--where");

}  // namespace waybill
