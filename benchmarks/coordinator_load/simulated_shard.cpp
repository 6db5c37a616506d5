#include "coordinator_load/simulated_shard.h"

#include "manifest/commit_rules.h"

namespace waybill {
namespace {

// As in a node.
constexpr Duration kHeartbeatInterval = 200ms;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kMergeInterval = 1s;
constexpr size_t kMergeFanIn = 8;

// A writer that has fallen further behind its schedule than this skips the missed commits.
constexpr Duration kMaxInsertBacklog = 100ms;
// One in this many merge intervals also rewrites kMergeFanIn old entries.
constexpr uint64_t kOldMergeIntervalCount = 64;
constexpr size_t kMaxOldEntrySampleSize = 256;

Duration GetInterval(double rate) { return std::chrono::duration_cast<Duration>(1s / rate); }

std::vector<ManifestEntry> TakeEntries(std::vector<ManifestEntry>& entries, size_t count) {
  std::vector<ManifestEntry> taken(entries.begin(), entries.begin() + ptrdiff_t(count));
  entries.erase(entries.begin(), entries.begin() + ptrdiff_t(count));
  return taken;
}

}  // namespace

SimulatedShard::SimulatedShard(Runtime& runtime, SharedTopology topology, ShardId shard_id,
                               const ShardLoadOptions& options, LoadStatistics& statistics)
    : runtime_(runtime),
      topology_(std::move(topology)),
      shard_(*topology_->FindShard(shard_id)),
      options_(options),
      statistics_(statistics) {
  cursor_.set_shard_id(shard_id);
  for (const proto::ReplicaAssignment& replica : shard_.replicas()) {
    Node& node =
        *nodes_.emplace_back(std::make_unique<Node>(runtime, options.coordinator_addresses));
    node.process = *topology_->FindProcess(replica.node_id());
    node.topology_version = topology_->GetVersion();
  }
}

Task<> SimulatedShard::PreloadEntries() {
  co_await SendSync(*nodes_[0], proto::SYNC_MODE_IMMEDIATE, statistics_.heartbeats);
  for (const auto& node : nodes_) tasks_.Spawn(RunHeartbeats(*node));
  for (size_t remaining_count = options_.entry_count; remaining_count > 0;) {
    const size_t output_count = std::min<size_t>(remaining_count, kMaxMergeOutputCount);
    co_await CommitInsert(5'000'000 * output_count);
    for (size_t level = 0; level < 3; ++level) {
      co_await CommitMerge(TakeEntries(entries_by_level_[level], 1), level < 2 ? 1 : output_count);
    }
    remaining_count -= output_count;
  }
}

void SimulatedShard::StartLoad() {
  tasks_.Spawn(RunInserts());
  tasks_.Spawn(RunMerges());
  if (options_.token_syncs_per_second == 0) return;
  for (const auto& node : nodes_) tasks_.Spawn(RunTokenSyncs(*node));
}

Task<> SimulatedShard::RunHeartbeats(Node& node) {
  co_await SleepFor(runtime_.clock, DrawDelay(kHeartbeatInterval));
  while (true) {
    const TimePoint next_time = runtime_.clock.GetTime() + kHeartbeatInterval;
    co_await SendSync(node, proto::SYNC_MODE_PERIODIC, statistics_.heartbeats);
    co_await SleepUntil(runtime_.clock, next_time);
  }
}

Task<> SimulatedShard::RunTokenSyncs(Node& node) {
  const Duration interval = GetInterval(options_.token_syncs_per_second / double(nodes_.size()));
  while (true) {
    const TimePoint next_time = runtime_.clock.GetTime() + DrawDelay(2 * interval);
    co_await SendSync(node, proto::SYNC_MODE_REACH_INDEX, statistics_.token_syncs);
    co_await SleepUntil(runtime_.clock, next_time);
  }
}

Task<> SimulatedShard::RunInserts() {
  const Duration interval = GetInterval(options_.commits_per_second);
  TimePoint next_time = runtime_.clock.GetTime() + DrawDelay(interval);
  while (true) {
    co_await SleepUntil(runtime_.clock, next_time);
    co_await CommitInsert(50 + runtime_.random() % 100);
    next_time = std::max(next_time + interval, runtime_.clock.GetTime() - kMaxInsertBacklog);
  }
}

Task<> SimulatedShard::RunMerges() {
  co_await SleepFor(runtime_.clock, DrawDelay(kMergeInterval));
  auto& [inserts, level_1, level_2, old_entries] = entries_by_level_;
  while (true) {
    co_await SleepFor(runtime_.clock, kMergeInterval);
    if (!inserts.empty()) co_await CommitMerge(TakeEntries(inserts, inserts.size()), 1);
    for (EntryList* entries : {&level_1, &level_2}) {
      if (entries->size() < kMergeFanIn) continue;
      co_await CommitMerge(TakeEntries(*entries, kMergeFanIn), 1);
    }
    if (old_entries.size() >= kMergeFanIn && runtime_.random() % kOldMergeIntervalCount == 0) {
      co_await CommitMerge(TakeEntries(old_entries, kMergeFanIn), kMergeFanIn);
    }
  }
}

Task<> SimulatedShard::RegisterAgain(Node& node) {
  co_await SleepFor(runtime_.clock, DrawDelay(1s));
  proto::RegisterRequest request;
  *request.mutable_process() = node.process;
  request.mutable_process()->set_registration_nonce(runtime_.random() | 1);
  request.set_cluster_id(topology_->GetClusterId());
  const proto::RegisterResponse response =
      co_await CallWithRetries(node, kRegisterMethod, std::move(request), statistics_.heartbeats);
  WAYBILL_CHECK(response.is_registered());
  const auto& processes = response.topology().processes();
  node.process = *std::ranges::find(processes, node.process.id(), &proto::Process::id);
  node.topology_version = response.topology().version();
}

Task<> SimulatedShard::SendSync(Node& node, proto::SyncMode mode, RequestRecorder& recorder) {
  proto::SyncRequest request;
  request.mutable_sender()->set_node_id(node.process.id());
  request.mutable_sender()->set_incarnation(node.process.incarnation());
  request.set_mode(mode);
  request.set_topology_version(node.topology_version);
  *request.add_cursors() = cursor_;
  if (mode == proto::SYNC_MODE_REACH_INDEX) request.set_min_index(statistics_.newest_token);
  if (mode == proto::SYNC_MODE_PERIODIC) {
    proto::ReplicaReport& report = *request.add_reports();
    report.set_shard_id(shard_.id());
    report.set_is_caught_up(true);
    report.set_replica_id(FindAssignment(shard_, node.process.id())->replica_id());
    report.set_membership_version(shard_.membership_version());
    report.set_complete_version(cursor_.version());
    request.mutable_disk()->set_capacity_byte_count(uint64_t{4} << 40);
    request.mutable_disk()->set_available_byte_count(uint64_t{1} << 40);
  }
  const proto::SyncResponse response =
      co_await CallWithRetries(node, kSyncMethod, std::move(request), recorder);
  node.topology_version = std::max(node.topology_version, response.header().topology_version());
  ApplyUpdate(response.updates(0));
}

Task<> SimulatedShard::CommitInsert(uint64_t row_count) {
  const int64_t time_us = runtime_.clock.GetWallTimeUs();
  const TimeRange time_range{time_us - DrawDelay(72h) / 1us,
                             time_us - DrawDelay(1s) / 1us + 1'000'000};
  proto::CommitRequest request;
  ToProto(head_, request.mutable_expected_head());
  ToProto(MakeEntry(MakePart(*nodes_[0], PartOrigin::kInsert, time_range,
                             {row_count, runtime_.random()})),
          request.add_added());
  return SendCommit(*nodes_[0], std::move(request), statistics_.inserts);
}

Task<> SimulatedShard::CommitMerge(const EntryList& inputs, size_t output_count) {
  proto::CommitRequest request;
  RowSummary remaining;
  TimeRange time_range = TimeRange::MakeEmpty();
  for (const ManifestEntry& input : inputs) {
    ToProto(input, request.add_inputs());
    remaining += {input.part.row_count, input.part.row_digest};
    time_range.Include(input.part.time_range);
  }
  for (; output_count > 0; --output_count) {
    RowSummary rows = remaining;
    TimeRange output_range = time_range;
    if (output_count > 1) {
      const uint64_t mean_count = remaining.row_count / output_count;
      rows = {mean_count - runtime_.random() % (mean_count / 2), runtime_.random()};
      const uint64_t margin_us = (time_range.last - time_range.first) / 2 + 1;
      output_range.first += int64_t(runtime_.random() % margin_us);
      output_range.last -= int64_t(runtime_.random() % margin_us);
    }
    remaining += {-rows.row_count, -rows.row_digest};
    ToProto(MakeEntry(MakePart(*nodes_[1], PartOrigin::kMerge, output_range, rows)),
            request.add_added());
  }
  return SendCommit(*nodes_[1], std::move(request), statistics_.merges);
}

Task<> SimulatedShard::SendCommit(Node& node, proto::CommitRequest request,
                                  RequestRecorder& recorder) {
  request.mutable_sender()->set_node_id(node.process.id());
  request.mutable_sender()->set_incarnation(node.process.incarnation());
  *request.mutable_cursor() = cursor_;
  for (const int index : {0, 1}) {
    proto::Holder& holder = *request.add_holders();
    holder.set_replica_id(shard_.replicas(index).replica_id());
    holder.set_incarnation(nodes_[index]->process.incarnation());
  }
  const proto::CommitResponse response =
      co_await CallWithRetries(node, kCommitMethod, std::move(request), recorder);
  WAYBILL_CHECK(response.outcome() == proto::COMMIT_OUTCOME_COMMITTED);
  ApplyUpdate(response.update());
  statistics_.newest_token = response.update().version();
}

template <typename Request, typename Response>
Task<Response> SimulatedShard::CallWithRetries(Node& node, Method<Request, Response> method,
                                               Request request, RequestRecorder& recorder) {
  const TimePoint start_time = runtime_.clock.GetTime();
  while (true) {
    StatusOr<Response> response = co_await node.client.Call(method, request);
    if (response.ok()) {
      recorder.RecordRequest(runtime_.clock.GetTime() - start_time, true);
      co_return *std::move(response);
    }
    if (!IsRetryable(response.status())) {
      fmt::print(stderr, "a request of shard {} failed: {}\n", shard_.id(), response.status());
      std::abort();
    }
    recorder.RecordRetry();
    co_await SleepFor(runtime_.clock, kRetryDelay + DrawDelay(2 * kRetryDelay));
  }
}

void SimulatedShard::ApplyUpdate(const proto::ManifestUpdate& update) {
  if (update.has_snapshot()) {
    WAYBILL_CHECK(cursor_.version() == 0);
    cursor_.set_version(update.snapshot().version());
    head_ = FromProto(update.snapshot().head());
  }
  for (const proto::ShardEdit& edit : update.edits()) {
    if (edit.version() <= cursor_.version()) continue;
    WAYBILL_CHECK(edit.previous_version() == cursor_.version());
    cursor_.set_version(edit.version());
    if (edit.has_head()) head_ = FromProto(edit.head());
    for (const proto::ManifestEntry& added : edit.added()) {
      const size_t level = std::min<size_t>(added.level(), entries_by_level_.size() - 1);
      EntryList& entries = entries_by_level_[level];
      if (level == 0 || entries.size() < kMaxOldEntrySampleSize)
        entries.push_back(FromProto(added));
    }
  }
  if (update.position().index() > cursor_.position().index()) {
    *cursor_.mutable_position() = update.position();
  }
}

PartInfo SimulatedShard::MakePart(Node& node, PartOrigin origin, TimeRange time_range,
                                  RowSummary rows) {
  const proto::Process& creator = node.process;
  return {.id = PartId::Make(creator.id(), creator.incarnation(), ++node.part_count, origin),
          .hash_range = FromProto(shard_.hash_range()),
          .time_range = time_range,
          .row_count = rows.row_count,
          .byte_count = 25 * rows.row_count + runtime_.random() % 1000,
          .checksum = runtime_.random(),
          .row_digest = rows.row_digest,
          .format_version = 1};
}

}  // namespace waybill
