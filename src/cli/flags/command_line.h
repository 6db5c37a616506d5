#pragma once

namespace waybill {

// Runs the command that the arguments name. Returns the exit code: 0 for success, 1 for a failure
// and 2 for a usage error.
int RunCommandLine(int argument_count, const char* const* arguments);

}  // namespace waybill
