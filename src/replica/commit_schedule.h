#pragma once

#include "replica/replica_options.h"

namespace waybill {

// Chooses the least time from the start of one group commit of a shard to that of the next.
//
// Where many shards sync slowly, all of them commit on the same wall-clock ticks. Their syncs then
// share disk flushes and do not delay etcd's, and a gateway wakes once for many replies. Clocks
// that disagree only lose that gain. See journal/group-commit.md.
class CommitSchedule {
 public:
  explicit CommitSchedule(const WriteOptions& options) : options_(options) {}

  Duration GetInterval(size_t shard_count, int64_t wall_time_us) const;

  // duration is the time that two replicas needed to sync one part.
  void RecordSync(Duration duration);

 private:
  const WriteOptions& options_;
  Duration mean_sync_duration_{};
};

}  // namespace waybill
