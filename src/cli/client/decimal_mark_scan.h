#pragma once

#include <atomic>
#include <string>

#include "common/status.h"
#include "runtime/runtime.h"

namespace waybill {

// Applies AssumedPointCheck to all of a CSV file, so that a weight such as 1.250 is not saved
// before a later batch shows a decimal comma. A pipe cannot be read twice, and passes. name appears
// in errors.
Task<Status> ScanDecimalMarks(Runtime& runtime, std::string path, std::string name,
                              const std::atomic<bool>& stop_flag);

}  // namespace waybill
