// The limits and the timing of retention, which coordinators, replicas and gateways share.
#pragma once

#include "common/status.h"
#include "manifest/proto_conversion.h"
#include "proto/topology.pb.h"
#include "runtime/clock.h"

namespace waybill {

inline constexpr int64_t kMinRetentionUs = 1'000'000;
inline constexpr int64_t kMaxRetentionUs = 36'500 * kMicrosecondsPerDay;

// A writer acknowledges duplicates, which need no commit, only if a current coordinator has given
// it the topology within this time.
inline constexpr Duration kMaxCutoffAge = 1s;
// A shard's cutoff follows the topology's after this time, when no writer uses an older one. The
// margin is for clocks that run at different rates.
inline constexpr Duration kCutoffDelay = kMaxCutoffAge + 100ms;

// Fails with kInvalidArgument unless duration_us is 0 or within the limits.
Status CheckRetentionDuration(int64_t duration_us);

// Has no effect if retention has a higher cutoff.
void RaiseCutoff(int64_t cutoff_us, proto::Retention& retention);

// The least time between two automatic advances. Each one makes every node store the topology.
Duration ComputeAdvanceInterval(const proto::Retention& retention);

// The cutoff after an automatic advance, when retention has had its cutoff for elapsed_time on a
// monotonic clock. Whatever wall_time_us is, it gains at most 10% on that clock. held_time
// is the share of elapsed_time for which a backup has stopped it.
int64_t ComputeNextCutoff(const proto::Retention& retention, int64_t wall_time_us,
                          Duration elapsed_time, Duration held_time = {});

// How long a node lets expired rows stay in a part or a segment before it rewrites or removes the
// file. With a day, a part of one UTC day expires as a whole, and is never rewritten.
Duration ComputeCleanupDelay(const proto::Retention& retention);

}  // namespace waybill
