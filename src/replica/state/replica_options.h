#pragma once

#include <cstdint>

#include "common/bytes.h"
#include "runtime/clock.h"

namespace waybill {

struct WriteOptions {
  // The least time between the starts of two group commits of one shard. It caps the sync rate.
  Duration group_interval = 2ms;
  // If set, groups start only on wall-clock ticks of this length. Where dozens of nodes share a
  // disk, that saves cores and lowers the p99; relays then tick in turn. It is off because
  // elsewhere it only adds its length to the latency (journal/ack-tail.md).
  Duration commit_tick{};
  // Below this rate the gateways bypass the relays, whose hops would save them few messages.
  double min_relayed_writes_per_tick = 1.5;
  size_t max_parts_in_flight = 8;
  // A commit is logged, with its stages, if its oldest request took this long.
  Duration slow_commit_threshold = 100ms;
  // A group takes no more requests once it has this many bytes of rows.
  size_t max_group_bytes = 8 * kMiB;
  // Writes are refused while this many insert parts wait for their first merge.
  size_t max_unmerged_parts = 4000;
  // Work on more rows than this moves from the event loop to a worker.
  size_t max_inline_rows = 2000;
};

struct MergePolicy {
  // Insert parts are merged when the oldest has about this age, or when they reach either limit.
  Duration insert_merge_delay = 1s;
  // The age instead once they total min_busy_bytes. Larger first outputs save a rewrite of each
  // row, which matters only on a busy shard (journal/merge-fan-in.md).
  Duration busy_insert_merge_delay = 4s;
  uint64_t min_busy_bytes = 512 * kKiB;
  size_t max_insert_merge_parts = 1024;
  uint64_t max_insert_merge_bytes = 16 * kMiB;
  // This many parts of one day, slice and size tier are merged.
  size_t fan_in = 8;
  // Two parts of one day, slice and tier are merged once that day has been unchanged for this long.
  Duration idle_merge_delay = 10min;
  // The parts with erased rows are rewritten this often. Most are merged before that anyway.
  Duration erasure_purge_interval = 10min;
  uint64_t target_part_bytes = 128 * kMiB;
  uint64_t min_day_row_count = 4096;
};

struct ScrubOptions {
  // The background scrub reads at most this much, which covers 2.5 TB in 9 days. Zero disables it.
  uint64_t bytes_per_second = 3 * kMiB;
  // A small replica is scrubbed more slowly, so that a pass takes this long.
  Duration min_pass_duration = 1h;
  // The limit for `waybill verify`, and for the check of all parts after one was found damaged.
  uint64_t verify_bytes_per_second = 100 * kMiB;
};

struct IndexOptions {
  // The parts of a day are indexed once it has had no insert for this long.
  Duration idle_delay = 15s;
  // A merge replaces the addresses of its inputs, so the shipment directory omits the younger parts
  // of other days. Their filters are few, and stay in memory.
  Duration directory_part_age = 1h;
  // A node with fewer parts to cover needs no shipment directory.
  size_t min_directory_part_count = 8;
};

struct ReplicaOptions {
  WriteOptions write;
  MergePolicy merge;
  ScrubOptions scrub;
  IndexOptions index;
  size_t fetch_chunk_bytes = 1 * kMiB;
  // A replica that lacks no more than this, as after a short outage, fetches it without pacing.
  uint64_t max_live_backlog_bytes = 64 * kMiB;
};

}  // namespace waybill
