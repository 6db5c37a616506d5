// Compiled with -mavx2. It must use no inline function of another header, since the linker could
// select this file's copy for all callers.
#include "common/hash_avx2.h"

#ifdef __x86_64__
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace waybill::internal {

uint64_t ComputeChecksumWithAvx2(const char* bytes, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}

}  // namespace waybill::internal
#endif
