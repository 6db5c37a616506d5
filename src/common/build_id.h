#pragma once

#include <cstdint>

namespace waybill {

// A hash of the executable's ELF notes, which include the linker's build id.
uint64_t GetBuildId();

}  // namespace waybill
