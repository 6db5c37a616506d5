// The intervals that every check of a process's or a link's health shares.
#pragma once

#include "runtime/clock.h"

namespace waybill {

// A node's heartbeats to the appender, and a standby's. It leaves a bounded read 750 ms of its
// second for a failover.
inline constexpr Duration kSyncInterval = 2 * kTickInterval;
// A node that no coordinator has answered for this long turns to the other nodes.
inline constexpr Duration kMaxSyncAge = 2 * kSyncInterval;
// A process that has sent no heartbeat for this long is down.
inline constexpr Duration kHeartbeatTimeout = 2s;
// Of the checks that repeat a step of a commit.
inline constexpr Duration kHealthCheckInterval = 1s;
// For a call that is answered at once. The RpcClient detects a silent peer much sooner.
inline constexpr Duration kHealthCallTimeout = 1s;

}  // namespace waybill
