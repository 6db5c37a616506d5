// Rebuilds the coordinators' log from the replicas. See docs/operations.md.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "runtime/runtime.h"

namespace waybill {

struct RecoverOptions {
  std::vector<std::string> coordinator_addresses;
  // RPC addresses of nodes. One suffices, because each node stores the addresses of the others.
  std::vector<std::string> seed_addresses;
  // Also replaces a log that nothing contradicts: an old copy that no node can tell from the latest
  // one, or that of an earlier recovery which waits for a lost replica.
  bool should_force = false;
  // Accepts a shard that lacks more than one replica or every copy of a part, and so may lack
  // acknowledged events.
  bool allows_data_loss = false;
  // Goes on without one absent or emptied replica of a shard even if the others cannot show that
  // they are current. allows_data_loss implies it.
  bool allows_absent_nodes = false;
  // How long to wait for the other nodes once every shard has enough intact replicas.
  Duration grace_period = 5s;
  // How long each step may go without progress.
  Duration timeout = 60s;
  // If set, it is called with one line for each step.
  std::function<void(const std::string&)> on_progress;
};

struct RecoverResult {
  uint64_t epoch = 0;
  uint64_t part_count = 0;
  uint64_t row_count = 0;
  // The nodes with replicas that are not running in the new epoch.
  std::vector<std::string> absent_node_names;
  // The shards that keep an extra replica, because their operation ended with the old epoch.
  std::vector<ShardId> overreplicated_shard_ids;
  // Each covers an event with a later stamp. That is no proof of its refusal beside a wrong clock.
  uint64_t omitted_erasure_count = 0;
};

// Returns once every shard has all of its acknowledged events again. Destroying the task at any
// point is safe, and another call finishes the recovery. Fails with kAlreadyExists if the log is
// intact, and with kFailedPrecondition if a shard has too few intact replicas or parts; neither
// changes a file or the log, except that should_force has frozen it.
Task<StatusOr<RecoverResult>> RecoverCluster(Runtime& runtime, RecoverOptions options);

}  // namespace waybill
