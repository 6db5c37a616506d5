// Compares machines by what they add to a commit.
#pragma once

#include "proto/health.pb.h"
#include "runtime/clock.h"

namespace waybill {

Duration GetTotalLatency(const proto::StageLatencies& latencies);
// Compares only the stages that are known for both.
bool IsClearlySlower(const proto::StageLatencies& latencies,
                     const proto::StageLatencies& alternative);

}  // namespace waybill
