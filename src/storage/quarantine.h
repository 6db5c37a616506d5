#pragma once

#include <cstdint>
#include <string>

#include "common/ids.h"

namespace waybill {

enum class QuarantineReason : uint8_t { kCorrupt, kUnknown, kUncommitted, kForeign };

struct QuarantineCause {
  ShardId shard_id = 0;  // 0 if no local shard owns the part.
  QuarantineReason reason = QuarantineReason::kUnknown;
  std::string detail;
};

}  // namespace waybill
