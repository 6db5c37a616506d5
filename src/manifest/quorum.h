#pragma once

#include <cstddef>

namespace waybill {

inline constexpr size_t kReplicasPerShard = 3;

// Whether holder_count distinct, current, caught-up replicas suffice to commit a part.
bool HasWriteQuorum(size_t holder_count);

}  // namespace waybill
