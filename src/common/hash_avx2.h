// Internal to ComputeChecksum.
#pragma once

#include <cstddef>
#include <cstdint>

namespace waybill::internal {

// Exists only on x86-64, and requires a processor with AVX2.
uint64_t ComputeChecksumWithAvx2(const char* bytes, size_t size, uint64_t seed);

}  // namespace waybill::internal
