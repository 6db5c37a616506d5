// Hash functions whose values are stored, and therefore never change between versions.
#pragma once

#include <compare>
#include <cstdint>
#include <string_view>

namespace waybill {

struct Fingerprint {
  uint64_t high = 0;
  uint64_t low = 0;
  auto operator<=>(const Fingerprint&) const = default;
};

// XXH3-64.
uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed = 0);

// XXH3-128.
Fingerprint ComputeFingerprint(std::string_view bytes);

// The shard key.
inline uint64_t HashShipmentId(std::string_view shipment_id) {
  return ComputeChecksum(shipment_id);
}

}  // namespace waybill
