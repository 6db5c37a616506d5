#pragma once

#include <string_view>

namespace waybill {

// Returns the documented name of a media type that has several, and otherwise name.
std::string_view ResolveMediaType(std::string_view name);

}  // namespace waybill
