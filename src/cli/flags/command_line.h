#pragma once

#include <span>
#include <string>

#include "common/status.h"

namespace waybill {

// Runs the command that the arguments name. Returns the exit code: 0 for success, 1 for a failure
// and 2 for a usage error.
int RunCommandLine(int argument_count, const char* const* arguments);

// Fails if the command would refuse arguments, which follow the program name, or its config file.
Status CheckCommandLine(std::span<const std::string> arguments);

}  // namespace waybill
