#include "common/hash.h"

#include "common/hash_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace waybill {

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
#ifdef __x86_64__
  // XXH3 uses vectors only above XXH3_MIDSIZE_MAX. The shared library has such a dispatch too, but
  // its pages are cold after a wake-up.
  if (bytes.size() > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2"))
    return internal::ComputeChecksumWithAvx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Fingerprint ComputeFingerprint(std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

}  // namespace waybill
