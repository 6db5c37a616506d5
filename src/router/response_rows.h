#pragma once

#include <string_view>
#include <vector>

#include "common/status.h"
#include "event/row.h"

namespace waybill {

// As ParseRows, for a replica's response: malformed rows are not the client's error.
StatusOr<std::vector<RowView>> ParseResponseRows(std::string_view rows);

}  // namespace waybill
