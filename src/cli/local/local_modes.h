#pragma once

#include <string>

#include "cli/local/layout.h"

namespace waybill {

// Applies RestrictTreeModes to the files of the local cluster in directory, and to directory itself
// unless it holds other files too.
void RestrictClusterModes(const std::string& directory, const ClusterLayout& layout);

}  // namespace waybill
