#include "recovery/topology_keeper.h"

#include <algorithm>

#include "common/log.h"
#include "storage/file_operations.h"
#include "storage/layout.h"
#include "storage/path_guard.h"
#include "storage/stored_topology.h"

namespace waybill {
namespace {

// While a cluster starts, each registration adds an address.
constexpr Duration kMinWriteInterval = 200ms;
// Otherwise each step of an operation would make every node replace the file at the same moment.
constexpr Duration kMeanRemoteChangeDelay = 2s;
constexpr Duration kJournalPollInterval = 20ms;

std::string SerializeWithoutVersion(proto::Topology topology) {
  topology.set_version(GetEpoch(topology.version()));
  topology.clear_position();
  return topology.SerializeAsString();
}

// All of topology that does not change with the shards of other nodes.
std::string SerializeLocalView(proto::Topology topology, NodeId node_id) {
  auto& shards = *topology.mutable_shards();
  shards.erase(
      std::remove_if(shards.begin(), shards.end(),
                     [&](const proto::Shard& shard) { return !FindAssignment(shard, node_id); }),
      shards.end());
  topology.clear_last_shard_id();
  topology.clear_last_replica_id();
  return SerializeWithoutVersion(std::move(topology));
}

}  // namespace

bool HasBecomeIntact(const ShardState& shard) {
  // It has never been a holder, so it has lost nothing even if some parts are unavailable.
  if (shard.IsSeeding()) return shard.IsSeeded();
  // Being caught up is not enough: it excuses the parts that no reachable replica can supply.
  return shard.IsCaughtUp() && !shard.IsRestoring() &&
         shard.HoldsRows({0, shard.GetCatchUpVersion()}, HashRange(), TimeRange());
}

TopologyKeeper::TopologyKeeper(Runtime& runtime, std::string data_directory)
    : runtime_(runtime), data_directory_(std::move(data_directory)) {}

void TopologyKeeper::AdoptStored(proto::StoredTopology stored, ClusterId cluster_id, NodeId node_id,
                                 const std::vector<RecoveredJournal>& journals) {
  if (stored.topology().cluster_id() != cluster_id || stored.node_id() != node_id) return;
  HashRangeSet journal_ranges;
  for (const RecoveredJournal& journal : journals) {
    const JournalIdentity& identity = journal.identity;
    if (identity.cluster_id == cluster_id) journal_ranges.InsertRange(identity.hash_range);
  }
  const HashRangeSet stored_ranges(stored.intact_ranges());
  const HashRangeSet intact_ranges = stored_ranges.Intersect(journal_ranges);
  has_lost_files_ = intact_ranges != stored_ranges;
  stored_ = std::move(stored);
  *stored_.mutable_intact_ranges() = intact_ranges.MakeMessages();
  latest_ = stored_;
}

Task<Status> TopologyKeeper::Start(NodeId node_id, proto::Topology topology,
                                   SharedPathGuard directory_guard) {
  directory_guard_ = std::move(directory_guard);
  // A later recovery must choose an epoch above that of every part id.
  const bool is_new_epoch = GetEpoch(topology.version()) != GetEpoch(stored_.topology().version());
  latest_.set_node_id(node_id);
  SetTopology(std::move(topology));
  Status status = is_new_epoch || has_lost_files_ ? co_await WriteFile() : OkStatus();
  if (absl::IsResourceExhausted(status))
    LogWarning("waiting for space to start", {{"error", status}});
  for (; absl::IsResourceExhausted(status); status = co_await WriteFile()) {
    co_await SleepFor(runtime_.clock, kStorageRetryDelay);
  }
  CO_RETURN_IF_ERROR(status);
  tasks_.Spawn(RunWriteLoop());
  co_return OkStatus();
}

void TopologyKeeper::SetTopology(proto::Topology topology) {
  for (proto::Process& process : *topology.mutable_processes()) {
    process.clear_incarnation();
    process.clear_registration_nonce();
  }
  for (proto::Shard& shard : *topology.mutable_shards()) shard.clear_restoring_replica_ids();
  if (SerializeWithoutVersion(topology) == SerializeWithoutVersion(latest_.topology())) return;
  *latest_.mutable_intact_ranges() =
      HashRangeSet(latest_.intact_ranges()).Intersect(ListRetainedRanges(topology)).MakeMessages();
  const bool is_local = SerializeLocalView(topology, latest_.node_id()) !=
                        SerializeLocalView(latest_.topology(), latest_.node_id());
  *latest_.mutable_topology() = std::move(topology);
  RecordChange(is_local);
}

// A node can miss its release and the addition of its next replica, but never that one's seeding.
HashRangeSet TopologyKeeper::ListRetainedRanges(const proto::Topology& topology) const {
  const Topology previous(latest_.topology());
  HashRangeSet ranges;
  for (const proto::Shard& shard : topology.shards()) {
    const proto::ReplicaAssignment* replica = FindAssignment(shard, latest_.node_id());
    if (replica == nullptr) continue;
    if (replica->state() == proto::REPLICA_STATE_SEEDING) {
      const proto::Shard* previous_shard = previous.FindShard(shard.id());
      if (previous_shard == nullptr) continue;
      const auto* previous_replica = FindAssignment(*previous_shard, latest_.node_id());
      if (!previous_replica || previous_replica->replica_id() != replica->replica_id()) continue;
    }
    ranges.InsertRange(FromProto(shard.hash_range()));
  }
  return ranges;
}

void TopologyKeeper::SetRelayedRevocations(const proto::RevokedKeysResponse& revocations) {
  *latest_.mutable_relayed_revocations() = revocations;
  RecordChange(/*is_local=*/true);
}

void TopologyKeeper::RecordChange(bool is_local) {
  ++latest_revision_;
  if (is_local) local_revision_ = latest_revision_;
  changed_.NotifyAll();
}

Task<> TopologyKeeper::WaitUntilStored() {
  const uint64_t revision = awaited_revision_ = latest_revision_;
  changed_.NotifyAll();
  while (stored_revision_ < revision) co_await changed_.Wait();
}

Task<bool> TopologyKeeper::StorePosition(proto::LogPosition position, TimePoint deadline) {
  proto::Topology& topology = *latest_.mutable_topology();
  if (position.index() > std::max(topology.version(), topology.position().index())) {
    if (position.history_id() != 0) {
      *topology.mutable_position() = std::move(position);
    } else {
      topology.set_version(position.index());
    }
    RecordChange(/*is_local=*/true);
  }
  const uint64_t revision = awaited_revision_ = latest_revision_;
  changed_.NotifyAll();
  co_return co_await changed_.WaitUntil(runtime_.clock, deadline,
                                        [&] { return stored_revision_ >= revision; });
}

Task<> TopologyKeeper::MarkWhenIntact(ShardState& shard) {
  shard.SetSeededReportBlocked(true);
  while (!HashRangeSet(latest_.intact_ranges()).Contains(shard.GetHashRange())) {
    if (shard.IsRetired()) co_return;
    if (!HasBecomeIntact(shard)) {
      co_await shard.GetChangeSignal().Wait();
      continue;
    }
    // A start-up that found the range without a journal would conclude that files were lost.
    if (!shard.GetJournal()->HasSnapshot()) {
      co_await SleepFor(runtime_.clock, kJournalPollInterval);
      continue;
    }
    HashRangeSet ranges(latest_.intact_ranges());
    ranges.InsertRange(shard.GetHashRange());
    *latest_.mutable_intact_ranges() = ranges.MakeMessages();
    RecordChange(/*is_local=*/true);
  }
  if (!HashRangeSet(stored_.intact_ranges()).Contains(shard.GetHashRange()) || shard.IsSeeding()) {
    co_await WaitUntilStored();
  }
  shard.SetSeededReportBlocked(false);
}

bool TopologyKeeper::IsIntactWithin(HashRange range) const {
  return HashRangeSet(stored_.intact_ranges()).Overlaps(range);
}

Task<Status> TopologyKeeper::WriteFile() {
  const uint64_t revision = latest_revision_;
  proto::StoredTopology contents = latest_;
  const Status status =
      co_await RunOnWorker(runtime_.workers, Lane::kSync,
                           [&file_system = runtime_.file_system, directory = data_directory_,
                            guard = directory_guard_, contents] {
                             RETURN_IF_ERROR(guard->CheckPaths());
                             return WriteStoredTopology(file_system, directory, contents);
                           });
  CO_RETURN_IF_ERROR(status);
  stored_ = std::move(contents);
  stored_revision_ = revision;
  has_lost_files_ = false;
  changed_.NotifyAll();
  co_return OkStatus();
}

Task<> TopologyKeeper::WaitForChange() {
  const auto handle = co_await RunOnWorker(
      runtime_.workers, Lane::kSync,
      [&file_system = runtime_.file_system, path = JoinPath(data_directory_, kTopologyFileName)] {
        return file_system.OpenFile(path, OpenMode::kPath);
      });
  Clock& clock = runtime_.clock;
  while (!co_await changed_.WaitUntil(clock, clock.GetTime() + kPathCheckInterval,
                                      [this] { return stored_revision_ != latest_revision_; })) {
    const Status status = handle.ok() ? (*handle)->CheckPath() : handle.status();
    if (status.ok()) continue;
    LogWarning("storing the topology again", {{"error", status}});
    RecordChange(/*is_local=*/true);
  }
}

Task<> TopologyKeeper::RunWriteLoop() {
  Clock& clock = runtime_.clock;
  // A crash in WriteFile leaves this file, and the topology may never change again.
  const Status removal = co_await RunOnWorker(
      runtime_.workers, Lane::kSync,
      [&file_system = runtime_.file_system,
       path = JoinPath(data_directory_, kTopologyFileName).append(kTemporarySuffix)] {
        return RemoveFileIfPresent(file_system, path);
      });
  if (!removal.ok())
    LogWarning("a temporary file remains until the next start", {{"error", removal}});
  while (true) {
    if (stored_revision_ == latest_revision_) co_await WaitForChange();
    const Duration delay(runtime_.random() % (2 * kMeanRemoteChangeDelay.count()));
    co_await changed_.WaitUntil(clock, clock.GetTime() + delay, [this] {
      return std::max(local_revision_, awaited_revision_) > stored_revision_;
    });
    if (const Status status = co_await WriteFile(); !status.ok()) {
      LogWarning("storing the topology failed and will be retried", {{"error", status}});
      co_await SleepFor(clock, kStorageRetryDelay);
    }
    co_await changed_.WaitUntil(clock, clock.GetTime() + kMinWriteInterval,
                                [this] { return awaited_revision_ > stored_revision_; });
  }
}

}  // namespace waybill
