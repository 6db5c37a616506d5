#pragma once

#include <cstdint>

#include "part/page_source.h"

namespace waybill {

enum class VerificationLevel : uint8_t {
  kChecksums,  // Every checksum, and that the pages cover the part without a gap.
  kRows,       // Also everything that the pages claim about the rows.
};

// Loads every page of source. Blocks.
Status VerifyPart(const PageSource& source, VerificationLevel level);

}  // namespace waybill
