#pragma once

#include <cstddef>
#include <cstdint>

namespace waybill {

// The priority of a request when a resource is saturated, highest first. Sent in RPC frames.
enum class RequestClass : uint8_t {
  kCommit = 0,       // Writes, replication and control messages.
  kInteractive = 1,  // Lookups.
  kBulk = 2,         // Queries, exports, transfers, verification and restores.
};
inline constexpr size_t kRequestClassCount = 3;

}  // namespace waybill
