// The limits of POST /v1/query. docs/queries.md states them.
#pragma once

#include "common/bytes.h"
#include "runtime/clock.h"

namespace waybill {

inline constexpr size_t kMaxFieldNameSize = 256;
inline constexpr size_t kMaxConditionCount = 32;
inline constexpr size_t kMaxConditionValueCount = 1'000;
inline constexpr size_t kMaxFilterBytes = 512 * kKiB;
inline constexpr size_t kMaxGroupKeyCount = 8;
inline constexpr size_t kMaxAggregateCount = 16;

inline constexpr size_t kMaxGroupCount = 100'000;
// For the groups of one query: in memory, in a message and as JSON. It fits in an RPC frame.
inline constexpr size_t kMaxGroupBytes = 30 * kMiB;

inline constexpr uint32_t kDefaultPageRowCount = 1'000;
inline constexpr uint32_t kMaxPageRowCount = 10'000;
// A page holds at most this many bytes of rows, or else a single row.
inline constexpr size_t kMaxPageBytes = 4 * kMiB;

inline constexpr std::chrono::milliseconds kDefaultQueryTimeout = 30s;
inline constexpr std::chrono::milliseconds kMaxQueryTimeout = 300s;

// A node has these twice: for the queries of its clients, and for those on its replicas.
inline constexpr size_t kMaxRunningQueryCount = 16;
// One query reads this many shards of a node at a time. In all it reads as many as can answer
// within kMaxPendingReplyBytes, and at least this many.
inline constexpr size_t kMaxQueryCallCount = 16;
inline constexpr size_t kMaxPendingReplyBytes = 96 * kMiB;
// It leaves half of the background lane to merges and transfers.
inline constexpr size_t kMaxQueryThreadCount = 8;
// All queries of a node run on this many threads of that lane at most. Even if their slices do not
// end, the others remain for the feed, exports and duplicate checks.
inline constexpr size_t kMaxRunningSliceCount = 12;
inline constexpr size_t kQueryMemoryBytes = 48 * kMiB;

}  // namespace waybill
