#include "unit/coordinator/coordinator_fixture.h"

#include "common/log.h"
#include "manifest/commit_rules.h"

namespace waybill {

proto::ShardCursor CoordinatorFixture::ShardView::MakeCursor() const {
  proto::ShardCursor cursor;
  cursor.set_shard_id(id);
  cursor.set_version(manifest.GetVersion());
  *cursor.mutable_position() = position;
  return cursor;
}

void CoordinatorFixture::ShardView::ApplyUpdate(const proto::ManifestUpdate& update) {
  if (update.has_snapshot()) manifest = Manifest(update.snapshot());
  for (const proto::ShardEdit& edit : update.edits())
    EXPECT_EQ(manifest.ApplyEdit(edit), OkStatus());
  EXPECT_EQ(manifest.GetVersion(), update.version());
  position = update.position();
}

CoordinatorFixture::CoordinatorFixture(uint64_t seed)
    : world_(seed),
      node_process_(world_.AddProcess("nodes")),
      rpc_(node_process_.GetRuntime()),
      client_(node_process_.GetRuntime(), rpc_, {"first:1", "second:1", "third:1"}) {
  SetLogLevel(LogLevel::kOff);
  options_.checkpoint_interval_records = 40;
  for (const char* name : {"first", "second", "third"}) {
    hosts_.emplace_back(store_, world_.AddProcess(name));
  }
  store_.SetObserver([this](const LogAppend& append) {
    EXPECT_EQ(log_state_.ApplyRecord(append.record), OkStatus());
  });
}

void CoordinatorFixture::StartCoordinator(Host& host, const std::string& name) {
  CoordinatorOptions options = options_;
  options.name = name.empty() ? host.process.GetName() : name;
  options.listen_address = options.advertised_address = host.address;
  host.coordinator =
      std::make_unique<Coordinator>(host.process.GetRuntime(), host.log, options,
                                    [&host](Status error) { host.fatal_error = std::move(error); });
  ASSERT_EQ(host.coordinator->Start(), OkStatus());
}

void CoordinatorFixture::StartAllCoordinators() {
  for (Host& host : hosts_) StartCoordinator(host);
  world_.RunFor(1s);
}

void CoordinatorFixture::CrashCoordinator(Host& host) {
  host.process.Crash();
  host.coordinator.reset();
}

void CoordinatorFixture::StartCluster(uint32_t shard_count) {
  StartAllCoordinators();
  topology_ = std::make_shared<Topology>(
      CallAny(kInitMethod, MakeInitRequest(shard_count, 3)).value().topology());
  for (NodeId node_id = 1; node_id <= 3; ++node_id) RegisterNode(node_id);
  for (ShardId id = 1; id <= shard_count; ++id) shards_.push_back({id});
  const auto response = CallAny(kSyncMethod, MakeSync(proto::SYNC_MODE_IMMEDIATE)).value();
  for (ShardView& shard : shards_) shard.ApplyUpdate(response.updates(int(shard.id - 1)));
  world_.RunFor(2s);
}

void CoordinatorFixture::RegisterNode(NodeId node_id) {
  const auto response =
      CallAny(kRegisterMethod, MakeRegisterRequest(*topology_, MakeNodeName(node_id))).value();
  EXPECT_TRUE(response.is_registered());
  topology_ = std::make_shared<Topology>(response.topology());
}

proto::SyncRequest CoordinatorFixture::MakeSync(proto::SyncMode mode, NodeId node_id) const {
  proto::SyncRequest request;
  request.mutable_sender()->set_node_id(node_id);
  request.mutable_sender()->set_incarnation(topology_->FindProcess(node_id)->incarnation());
  request.set_mode(mode);
  request.set_topology_version(topology_->GetVersion());
  for (const ShardView& shard : shards_) *request.add_cursors() = shard.MakeCursor();
  return request;
}

proto::CommitRequest CoordinatorFixture::MakeInsert(const ShardView& shard) {
  proto::CommitRequest request =
      MakeInsertRequest(*topology_, shard.id, shard.manifest, ++sequence_);
  *request.mutable_cursor() = shard.MakeCursor();
  return request;
}

Task<> CoordinatorFixture::CommitInsert(ShardView& shard) {
  const proto::CommitRequest request = MakeInsert(shard);
  const Duration start_time = world_.GetElapsedTime();
  StatusOr<proto::CommitResponse> response = co_await client_.Call(kCommitMethod, request);
  while (IsRetryable(response.status())) {
    co_await SleepFor(node_process_.GetRuntime().clock, 20ms);
    response = co_await client_.Call(kCommitMethod, request);
  }
  EXPECT_EQ(response.value().outcome(), proto::COMMIT_OUTCOME_COMMITTED);
  shard.ApplyUpdate(response->update());
  EXPECT_EQ(shard.manifest.GetHead(), GetAddedId(request));
  ++insert_count_;
  longest_commit_ = std::max(longest_commit_, world_.GetElapsedTime() - start_time);
}

void CoordinatorFixture::CommitInserts(size_t count) {
  for (size_t index = 0; index < count; ++index) world_.RunTask(CommitInsert(shards_[0]));
}

void CoordinatorFixture::AddParts(ShardView& shard, size_t part_count) {
  const auto commit = [&](const proto::CommitRequest& request) {
    shard.ApplyUpdate(CallAny(kCommitMethod, request).value().update());
  };
  while (part_count > 0) {
    const size_t output_count = std::min<size_t>(part_count, kMaxMergeOutputCount);
    commit(MakeInsertRequest(*topology_, shard.id, shard.manifest, ++sequence_, output_count));
    commit(MakeMergeRequest(*topology_, shard.id, shard.manifest, {shard.manifest.GetHead()},
                            sequence_ + 1, output_count));
    sequence_ += output_count;
    part_count -= output_count;
  }
}

void CoordinatorFixture::StartLoad() {
  is_load_running_ = true;
  for (ShardView& shard : shards_) tasks_.Spawn(RunWriter(shard));
}

void CoordinatorFixture::StopLoad() {
  is_load_running_ = false;
  ASSERT_TRUE(world_.RunUntil([&] { return writer_count_ == 0; }, 30s));
  size_t entry_count = 0;
  for (const ShardView& shard : shards_) {
    EXPECT_TRUE(log_state_.FindShard(shard.id)->GetManifest().GetEntries() ==
                shard.manifest.GetEntries());
    entry_count += shard.manifest.GetEntries().size();
  }
  EXPECT_EQ(entry_count, insert_count_);
  for (const Host& host : hosts_) {
    EXPECT_EQ(host.fatal_error, OkStatus());
    if (host.coordinator == nullptr || host.process.IsPaused()) continue;
    const auto status = CallHost(host, kClusterStatusMethod, {});
    if (status.ok()) EXPECT_EQ(status->freeze_reason(), "");
  }
}

Task<> CoordinatorFixture::RunWriter(ShardView& shard) {
  ++writer_count_;
  while (is_load_running_) {
    co_await CommitInsert(shard);
    co_await SleepFor(node_process_.GetRuntime().clock, 8ms);
  }
  --writer_count_;
}

Task<> CoordinatorFixture::RunHeartbeats(NodeId node_id) {
  while (true) {
    proto::SyncRequest request = MakeSync(proto::SYNC_MODE_PERIODIC, node_id);
    request.add_reports()->set_is_caught_up(true);
    const Duration clock_error = node_clock_errors_[node_id];
    request.set_wall_time_us(node_process_.GetRuntime().clock.GetWallTimeUs() + clock_error / 1us);
    const bool has_succeeded = (co_await client_.Call(kSyncMethod, request)).ok();
    co_await SleepFor(node_process_.GetRuntime().clock, has_succeeded ? 200ms : 20ms);
  }
}

CoordinatorFixture::Host& CoordinatorFixture::GetAppender() {
  return *std::ranges::find(hosts_, log_state_.GetAppenderAddress(), &Host::address);
}

CoordinatorFixture::Host& CoordinatorFixture::GetFollower() {
  return *std::ranges::find_if(hosts_, [&](const Host& host) { return &host != &GetAppender(); });
}

}  // namespace waybill
