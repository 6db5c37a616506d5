#include "common/hash.h"

#ifdef __x86_64__
#define XXH_DISPATCH_DISABLE_REPLACE
#include <xxh_x86dispatch.h>
#endif

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace waybill {

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
#ifdef __x86_64__
  // The inline code uses only SSE2. The library selects the widest vectors of the processor, but
  // its pages are cold after a wake-up.
  constexpr size_t kMinDispatchSize = 8192;
  if (bytes.size() >= kMinDispatchSize)
    return XXH3_64bits_withSeed_dispatch(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Fingerprint ComputeFingerprint(std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

}  // namespace waybill
