#include "common/version.h"

namespace waybill {

std::string_view GetBinaryVersion() { return WAYBILL_BINARY_VERSION; }

}  // namespace waybill
