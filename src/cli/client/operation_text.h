// Describes the operations of the HTTP API in text. The results are escaped for a terminal.
#pragma once

#include <string>

#include "process/output.h"

namespace waybill {

bool IsUnfinished(const Json& operation);

// For example "step 2 of 3".
std::string FormatStepPosition(const Json& operation);

// One line, without its newline: the step, the bytes, the rate, the time remaining, the activity.
std::string FormatOperationProgress(const Json& operation);

// The state and the steps of an operation or a plan.
std::string FormatOperation(const Json& operation);

std::string FormatOperationTable(const Json& operations);

}  // namespace waybill
