#pragma once

#include <cstdint>

#include "node/node.h"

namespace waybill {

// Lowers the limits of the cached part files and of the HTTP connections, so that they leave
// descriptors for segments, journals, transfers and peers.
void FitToDescriptorLimit(uint64_t descriptor_limit, NodeOptions& options);

}  // namespace waybill
