// Reads the change feed from all shards. See journal/change-feed.md.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/budget.h"
#include "proto/changes.pb.h"
#include "router/feed_rate_floor.h"
#include "router/replica_reader.h"
#include "runtime/background_pacer.h"

namespace waybill {

// What a consumer has read.
struct FeedCursor {
  // Before the oldest change.
  static FeedCursor MakeOldest(HashRange hash_range);

  HashRange GetHashRange() const;
  // Cuts the positions at the shard boundaries.
  void SplitPositions(const Topology& topology);
  void JoinEqualPositions();

  std::vector<proto::FeedPosition> positions;  // Of adjacent hash ranges, ascending. Not empty.
  uint64_t next_hash = 0;                      // The ranges take turns, and this one's is next.
};

struct FeedPage {
  // Only their rows and order_versions are set. One shipment's changes are in commit order.
  std::vector<proto::ChangesResponse> chunks;
  size_t row_count = 0;
  size_t byte_count = 0;
  bool has_more = false;  // False if every shard has answered with all of its changes.
  // If it is not empty, the cursor cannot be honoured, and the other members are undefined.
  std::string invalidation_reason;
  Reservation memory;  // For chunks, and for their JSON.
};

class ChangeReader {
 public:
  ChangeReader(Clock& clock, const SharedTopology& topology, ReplicaReader& reader)
      : clock_(clock), topology_(topology), reader_(reader) {}

  // Reads up to max_row_count changes, and advances cursor. A page is empty only if every shard has
  // said that it has no change; if is_strong, as of the call. A page with rows hides the errors of
  // other shards. With a max_row_count of 0, it moves cursor past every change.
  Task<StatusOr<FeedPage>> ReadPage(FeedCursor& cursor, uint32_t max_row_count, bool is_strong);

  // As ReadPage, but first waits for the pauses by which this node's consumers yield to commits.
  // That wait ends at deadline at the latest. Sets start_time to its end.
  Task<StatusOr<FeedPage>> ReadPacedPage(FeedCursor& cursor, uint32_t max_row_count, bool is_strong,
                                         TimePoint deadline, TimePoint& start_time);
  // Until it is set, ReadPacedPage never waits.
  void SetRecentWriteCheck(std::function<bool()> has_recent_writes) {
    has_recent_writes_ = std::move(has_recent_writes);
  }

  FeedRateFloor& GetRateFloor() { return rate_floor_; }

  // Returns the kReorder rows that give the stored copies of the events in rows their elements of
  // order_versions, where those are lower.
  Task<StatusOr<std::string>> MakeReorderRows(std::string_view rows,
                                              std::span<const uint64_t> order_versions);

 private:
  class PageRead;

  static constexpr size_t kMaxReadCount = 64;
  // For all pages. Small ones have an allowance of their own.
  static constexpr size_t kMemoryBytes = 96 * kMiB;
  static constexpr size_t kSmallPageBytes = kMiB;

  // Consumers wait for it, so the feed yields later and less than an index does.
  static constexpr BackgroundPacerOptions kPacerOptions{
      .target_delay = 400us, .max_pause_ratio = 63, .max_pause = 200ms};

  Clock& clock_;
  const SharedTopology& topology_;
  ReplicaReader& reader_;
  std::function<bool()> has_recent_writes_ = [] { return false; };
  BackgroundPacer pacer_{clock_, kPacerOptions, [this] { return has_recent_writes_(); }};
  FeedRateFloor rate_floor_{clock_};
  Budget read_budget_{kMaxReadCount};
  Budget memory_budget_{kMemoryBytes, kSmallPageBytes, (kMaxReadCount * kSmallPageBytes)};
};

}  // namespace waybill
