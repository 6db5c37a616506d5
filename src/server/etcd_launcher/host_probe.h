#pragma once

#include <string>

#include "runtime/runtime.h"

namespace waybill {

// Returns whether the kernel at address, "HOST:PORT", accepts or refuses a connection within a
// second. It does so for a paused or dead process too. runtime must not use TLS.
Task<bool> IsHostReachable(Runtime& runtime, std::string address);

}  // namespace waybill
