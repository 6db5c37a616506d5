#pragma once

#include <string>

#include "event/row.h"

namespace waybill {

// Appends row as one JSON object without a line break. Parsing that object gives the same row.
void AppendEventJson(RowView row, std::string& output);

}  // namespace waybill
