#pragma once

#include <cstdint>

namespace waybill {

// Returns the same value for every letter case of a Unicode code point. The table is built in, so
// that all hosts agree and none needs a locale.
uint32_t FoldLetterCase(uint32_t code_point);

}  // namespace waybill
