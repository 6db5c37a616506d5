#include "node/node.h"

#include "backup/backup_service.h"
#include "common/log.h"
#include "coordinator_client/process_probe.h"
#include "gateway/auth/revocation_relay.h"
#include "gateway/gateway.h"
#include "gateway/traffic_reporter.h"
#include "manifest/api_keys.h"
#include "manifest/upgrade_rules.h"
#include "node/disk_probe.h"
#include "node/isolation_monitor.h"
#include "node/link_monitor.h"
#include "node/log_witness.h"
#include "node/missing_data.h"
#include "node/node_metrics.h"
#include "node/saturation_monitor.h"
#include "node/segment_skip.h"
#include "node/undecided_parts.h"
#include "query/local_lookups.h"
#include "recovery/part_reinsertion.h"
#include "recovery/pending_part_file.h"
#include "recovery/shard_restore.h"
#include "recovery/survey_service.h"
#include "repair/erasure_purge.h"
#include "repair/repair_service.h"
#include "repair/unproven_erasures.h"
#include "replica/change_service.h"
#include "replica/expiry_cleanup.h"
#include "replica/replica_set.h"
#include "router/write/write_relay.h"
#include "runtime/backoff.h"
#include "runtime/task_group.h"
#include "storage/data_directory.h"
#include "storage/directory_probe.h"
#include "storage/job_runner.h"
#include "storage/stored_topology.h"

namespace waybill {
namespace {

constexpr Backoff kRegistrationBackoff(30ms, 600ms);
constexpr double kRegistrationJitter = 2.0 / 3;
// With the drain delay and 2 s for ReplicaSet::StopReplicas, these are Node::kMaxStopDuration.
constexpr Duration kMaxHttpDrainDuration = 60s;
constexpr Duration kRpcDrainTimeout = 2s;
// Counts from the last progress of an upload or an export.
constexpr Duration kHttpDrainTimeout = 5s;

struct RecoveredDirectory {
  std::shared_ptr<DataDirectory> directory;
  std::vector<RecoveredJournal> journals;
  proto::StoredTopology topology;
};

StatusOr<RecoveredDirectory> ReadDirectory(FileSystem& file_system, const std::string& path) {
  RecoveredDirectory recovered;
  ASSIGN_OR_RETURN(recovered.directory, DataDirectory::Open(file_system, path));
  ASSIGN_OR_RETURN(recovered.journals, ReadManifestJournals(file_system, path));
  ASSIGN_OR_RETURN(recovered.topology, ReadStoredTopology(file_system, path));
  return recovered;
}

proto::RegisterRequest MakeRegisterRequest(const NodeOptions& options,
                                           const RecoveredDirectory& recovered,
                                           const proto::Topology& stored_topology, uint64_t nonce) {
  proto::RegisterRequest request;
  proto::Process& process = *request.mutable_process();
  process.set_name(options.name);
  process.set_role(proto::ROLE_NODE);
  process.set_rack(options.rack);
  process.set_rpc_address(options.rpc_advertised_address);
  process.set_http_url(options.http_url);
  process.set_registration_nonce(nonce);
  process.set_min_cluster_version(kMinServedClusterVersion);
  process.set_max_cluster_version(kMaxClusterVersion);
  process.mutable_binary_version()->assign(GetBinaryVersion());
  const std::optional<NodeIdentity>& identity = recovered.directory->GetIdentity();
  if (!identity) return request;
  process.set_id(identity->node_id);
  request.set_cluster_id(identity->cluster_id);
  request.set_last_shard_change(FindLastShardChange(stored_topology));
  request.set_key_set_version(stored_topology.api_keys().version());
  // As a cursor of no shard, so that a coordinator of any release checks it.
  if (stored_topology.has_position()) {
    *request.add_cursors()->mutable_position() = stored_topology.position();
  }
  LogIndex directory_index = stored_topology.version();
  for (const RecoveredJournal& journal : recovered.journals) {
    proto::ReplicaIdentity& replica = *request.add_replicas();
    replica.set_cluster_id(journal.identity.cluster_id);
    replica.set_shard_id(journal.identity.shard_id);
    replica.set_replica_id(journal.identity.replica_id);
    replica.set_node_id(journal.identity.node_id);
    proto::ShardCursor& cursor = *request.add_cursors();
    cursor.set_shard_id(journal.identity.shard_id);
    cursor.set_version(journal.manifest.GetVersion());
    *cursor.mutable_position() = journal.position;
    directory_index = std::max(directory_index, cursor.version());
  }
  if (identity->node_name == options.name) request.set_directory_index(directory_index);
  return request;
}

}  // namespace

class Node::Implementation {
 public:
  Implementation(Runtime& runtime, NodeOptions options, std::function<void(Status)> on_fatal_error)
      : runtime_(runtime),
        options_(std::move(options)),
        on_fatal_error_(std::move(on_fatal_error)),
        rpc_(runtime, options_.probe),
        coordinators_(runtime, rpc_, options_.coordinator_addresses),
        topology_watcher_(runtime.clock, topology_, topology_changed_,
                          [this] { replicas_.RequestTopology(); }),
        router_(runtime, rpc_, coordinators_, topology_watcher_, options_.relay),
        relay_(runtime, rpc_, coordinators_, topology_watcher_, options_.relay,
               options_.replica.write.commit_tick, options_.replica.write.max_parts_in_flight,
               [this] { return CanRelay(); }),
        restore_writer_(runtime, rpc_, topology_watcher_),
        queries_(runtime, replicas_),
        changes_(runtime, replicas_),
        repair_(replicas_, router_),
        erasure_purge_(replicas_, router_),
        backups_(runtime, replicas_, topology_watcher_, options_.backup),
        keeper_(runtime, options_.data_directory),
        survey_(
            runtime, keeper_, options_.name, options_.rpc_advertised_address,
            {[this] { return replicas_.GetCoordinatorError(); },
             [this](const Status& error) { ReportFatalError(error); },
             [this] { return context_ ? context_->shard_states : std::vector<ShardState*>(); }}),
        witness_(runtime, keeper_, topology_watcher_, options_.data_directory),
        server_(runtime) {}

  Status Start() {
    run_identity_.set_registration_nonce(runtime_.random() | 1);
    AddIdentifyMethod(server_, run_identity_);
    server_.AddMethod(kCheckNodeMethod, [this](proto::CheckNodeRequest request) {
      return HandleCheckNode(std::move(request));
    });
    replicas_.AddMethods(server_);
    relay_.Start(server_);
    queries_.AddMethods(server_);
    changes_.AddMethods(server_);
    repair_.AddMethods(server_);
    erasure_purge_.AddMethods(server_);
    backups_.AddMethods(server_);
    survey_.AddMethods(server_);
    revocations_.Start(server_, [this] { return AwaitsFirstAnswer(); });
    witness_.AddMethods(server_);
    restore_writer_.MarkAsRestoring();
    RETURN_IF_ERROR(server_.Listen(options_.rpc_listen_address));
    if (!options_.http_listen_address.empty()) {
      gateway_.emplace(
          runtime_, router_, topology_, [this] { return IsReady(); },
          AccessPolicy(
              options_.access, [this] { return CheckKeysAreCurrent(); },
              std::bind_front(&RevocationRelay::IsRevoked, &revocations_),
              std::bind_front(&RevocationRelay::HasSeenKeys, &revocations_),
              [this] { return revocations_.CheckRevocations(replicas_.GetCurrentTime()); }),
          HttpServerOptions{.max_connection_count = options_.max_http_connection_count,
                            .has_tls = options_.access.has_tls,
                            .network = options_.http_network});
      gateway_->AddMetricSource(std::bind_front(&Implementation::AddMetrics, this));
      traffic_reporter_.emplace(gateway_->GetRequestMetrics(), runtime_.clock.GetTime());
      RETURN_IF_ERROR(gateway_->Listen(options_.http_listen_address));
    }
    tasks_.Spawn(RunStartUp());
    return OkStatus();
  }

  // The gateway calls the local replicas by RPC too, so the RPC server drains after it.
  Task<> Stop() {
    run_identity_.set_is_stopping(true);
    Clock& clock = runtime_.clock;
    if (gateway_) co_await gateway_->LeaveLoadBalancers(options_.drain_delay);
    TaskGroup http_drain_and_handover;
    if (gateway_) http_drain_and_handover.Spawn(gateway_->Drain());
    http_drain_and_handover.Spawn(replicas_.HandOverRoles());
    const TimePoint final_deadline = clock.GetTime() + kMaxHttpDrainDuration;
    for (TimePoint deadline = clock.GetTime() + kHttpDrainTimeout;
         !co_await http_drain_and_handover.WaitForAll(clock, deadline);) {
      if (gateway_)
        deadline = std::min(final_deadline, gateway_->GetTransferTime() + kHttpDrainTimeout);
      if (deadline > clock.GetTime()) continue;
      LogWarning("stopping before the HTTP requests or the role handover have finished");
      break;
    }
    TaskGroup rpc_drain;
    rpc_drain.Spawn(server_.Drain());
    if (!co_await rpc_drain.WaitForAll(clock, clock.GetTime() + kRpcDrainTimeout)) {
      LogWarning("stopping before the RPCs have finished");
    }
    co_await replicas_.StopReplicas();
    co_await witness_.ReportEndOfRun();
  }

  bool IsReady() const { return replicas_.IsReady(); }
  Router& GetRouter() { return router_; }

 private:
  bool AwaitsFirstAnswer() const {
    if (topology_ == nullptr) return registration_error_.ok();
    return replicas_.GetCurrentTime() == TimePoint::min() && replicas_.GetCoordinatorError().ok();
  }

  bool CanRelay() const {
    return IsReady() && !run_identity_.is_stopping() && !context_->slowness->IsSlow() &&
           !context_->slowness->IsOnProbation();
  }

  OverloadCounts GetOverloadCounts() const {
    OverloadCounts counts{};
    counts[proto::SATURATED_RESOURCE_EVENT_LOOP] = server_.GetLookupQueue().GetOverloadCount();
    counts[proto::SATURATED_RESOURCE_DISK_READS] = queries_.GetDiskOverloadCount();
    if (gateway_) {
      const RequestAdmission& admission = gateway_->GetAdmission();
      counts[proto::SATURATED_RESOURCE_CLUSTER_WRITES] = admission.writes.GetOverloadCount();
      counts[proto::SATURATED_RESOURCE_EVENT_LOOP] +=
          admission.lookups.GetQueue().GetOverloadCount() +
          admission.backfills.GetQueue().GetOverloadCount();
    }
    if (context_) {
      counts[proto::SATURATED_RESOURCE_SHARD_WRITER] = context_->counters.queue_refusal_count;
      counts[proto::SATURATED_RESOURCE_MERGES] = context_->counters.merge_backlog_refusal_count;
    }
    return counts;
  }

  Task<> AddMetrics(MetricSet& metrics) {
    if (context_) AddStorageMetrics(*context_, replicas_, metrics);
    relay_.AddMetrics(metrics);
    queries_.AddMetrics(metrics);
    AddOverloadMetrics(GetOverloadCounts(), metrics);
    for (const MetricSource& add_metrics : options_.metric_sources) co_await add_metrics(metrics);
  }

  Task<StatusOr<proto::CheckNodeResponse>> HandleCheckNode(proto::CheckNodeRequest request) {
    if (!disk_probe_) co_return absl::UnavailableError("this node is starting");
    Task<Status> disk_check = disk_probe_->CheckNow();
    proto::CheckNodeResponse response = co_await link_monitor_->CheckLinks(std::move(request));
    const Status disk_status = co_await disk_check;
    response.mutable_disk_error()->assign(GetMessage(disk_status));
    co_return response;
  }

  Task<> RunStartUp() {
    const Status status = co_await JoinCluster();
    if (status.ok()) co_return;
    ReportFatalError(AddContext(status, fmt::format("data directory {}", options_.data_directory)));
  }

  // Changes no file until the coordinator has accepted the directory's identity.
  Task<Status> JoinCluster() {
    CO_ASSIGN_OR_RETURN(RecoveredDirectory recovered,
                        co_await RunStartUpJob(runtime_, [&file_system = runtime_.file_system,
                                                          path = options_.data_directory] {
                          return ReadDirectory(file_system, path);
                        }));
    directory_ = recovered.directory;
    tasks_.Spawn(RestartWhenDirectoryChanges());
    if (const std::optional<NodeIdentity>& identity = directory_->GetIdentity()) {
      has_run_before_ = true;
      keeper_.AdoptStored(std::move(recovered.topology), identity->cluster_id, identity->node_id,
                          recovered.journals);
      revocations_.AdoptRevocations(keeper_.GetStored().relayed_revocations());
      router_.SetStoredTopology(keeper_.GetStored().topology());
      coordinators_.AddFallbackAddresses(keeper_.GetStored().topology());
    }
    const bool has_lost_files = keeper_.HasLostFiles();
    survey_.SetDirectory(*directory_, recovered.journals);
    witness_.SetJournals(&recovered.journals);
    StatusOr<proto::Topology> registered = co_await RegisterProcess(MakeRegisterRequest(
        options_, recovered, keeper_.GetStored().topology(), run_identity_.registration_nonce()));
    survey_.MarkRegistered();
    witness_.SetJournals(nullptr);
    CO_ASSIGN_OR_RETURN(proto::Topology message, std::move(registered));
    const Topology topology(message);
    const proto::Process& process = *topology.FindProcessByName(options_.name);
    node_id_ = process.id();
    incarnation_ = process.incarnation();
    LogInfo("registered as a node", {{"node_id", node_id_},
                                     {"cluster", fmt::format("{:016x}", topology.GetClusterId())},
                                     {"incarnation", fmt::format("{:#x}", incarnation_)}});
    server_.SetIdentity(topology.GetClusterId(), node_id_);
    relay_.SetNodeId(node_id_);
    router_.SetLocalNode(node_id_, std::bind_front(&LocalLookups::CallTimeline, &local_lookups_));
    SetTopology(std::move(message));

    if (!directory_->GetIdentity()) {
      CO_RETURN_IF_ERROR(co_await RunStartUpJob(
          runtime_, [directory = directory_, formats = topology.GetFormats(),
                     identity = NodeIdentity{topology.GetClusterId(), node_id_, options_.name}] {
            return directory->WriteIdentity(identity, formats);
          }));
    } else if (directory_->GetIdentity()->node_id != node_id_) {
      CO_RETURN_IF_ERROR(co_await RunStartUpJob(
          runtime_, [directory = directory_, formats = topology.GetFormats(), node_id = node_id_] {
            return directory->ReplaceNodeId(node_id, formats);
          }));
      co_return absl::AbortedError("a recovery did not know this node, which has a new id");
    }
    const SharedPathGuard guard = directory_->GetGuard();
    CO_RETURN_IF_ERROR(co_await RunStartUpJob(
        runtime_, [&file_system = runtime_.file_system, path = options_.data_directory, guard] {
          RETURN_IF_ERROR(guard->CheckPaths());
          file_system.RestrictModes(path);
          return ProbeDataDirectory(file_system, path);
        }));
    CO_RETURN_IF_ERROR(co_await keeper_.Start(node_id_, topology.GetMessage(), guard));
    const auto report_fatal_error = [this](const Status& error) { ReportFatalError(error); };
    const auto open_store = [&] {
      return PartStore::Open(runtime_, options_.data_directory, topology.GetClusterId(),
                             topology.GetFormats(), options_.store, report_fatal_error, guard);
    };
    auto store = co_await open_store();
    if (!store.ok()) {
      CO_ASSIGN_OR_RETURN(const bool has_skipped_segments,
                          co_await SkipDamagedSegments(runtime_, router_, options_.data_directory,
                                                       node_id_, incarnation_));
      if (has_skipped_segments) store = co_await open_store();
    }
    CO_ASSIGN_OR_RETURN(store_, std::move(store));
    if (has_run_before_)
      WarnAboutMissingData(options_.data_directory, has_lost_files, recovered.journals, *store_);
    context_.emplace(NodeContext{runtime_, rpc_, *store_, topology_, options_.replica,
                                 options_.data_directory, node_id_, incarnation_, guard});
    queries_.SetLookupObserver(
        [this](Duration latency) { context_->transfers->GetPacer().RecordLookup(latency); });
    router_.GetChangeReader().SetRecentWriteCheck([this] {
      return router_.GetWriteRouter().HasRecentWrites() ||
             context_->transfers->GetPacer().HasRecentSyncs();
    });
    router_.GetChangeReader().GetRateFloor().SetRowCounter(
        [this] { return context_->counters.estimated_inserted_row_count; });
    if (options_.max_busy_query_call_count == 0) {
      queries_.SetQueryThreadCount(options_.query_thread_count);
    }
    queries_.SetSlowDiskCheck([this] { return context_->slowness->HasSlowDisk(); });
    link_monitor_.emplace(runtime_.clock, rpc_, topology_, topology_changed_, node_id_,
                          *context_->slowness);
    disk_probe_.emplace(runtime_, options_.data_directory,
                        [this] { return store_->SelectNextFilePath(); });
    context_->slowness->Start(store_->GetSyncLatencies(), [this] {
      const LossCounts& requests = rpc_.GetLossCounts();
      const LossCounts& responses = server_.GetLossCounts();
      return LossCounts{requests.message_count + responses.message_count,
                        requests.loss_count + responses.loss_count};
    });
    repair_.Start(*context_);
    erasure_purge_.Start(*context_);
    backups_.Start(*context_);
    replicas_.Start(*context_, coordinators_,
                    {[this](proto::Topology update) { SetTopology(std::move(update)); },
                     report_fatal_error, std::bind_front(&Implementation::AddReports, this)},
                    {[this](ShardState& shard) { StartShardTasks(shard); },
                     [this](const JournalIdentity&) { return keeper_.WaitUntilStored(); }},
                    std::move(recovered.journals));
    router_.GetQueryRouter().SetMaxBusyCallCount(options_.max_busy_query_call_count);
    witness_.Start(*context_, coordinators_);
    tasks_.Spawn(options_.should_preconnect ? PreconnectPeers(runtime_, topology_watcher_, rpc_)
                                            : CloseUnusedConnections(runtime_.clock, rpc_));
    tasks_.Spawn(RestoreEarlierEpochs(
        *context_, [this] { return replicas_.IsReady(); }, MakeRestoreWriter()));
    tasks_.Spawn(PrunePendingPartList(*context_, topology_changed_));
    tasks_.Spawn(MonitorIsolation(
        runtime_.clock, rpc_, topology_watcher_, node_id_,
        [this] { return replicas_.GetCurrentTime(); },
        [this] { return replicas_.GetCoordinatorError(); }));
    tasks_.Spawn(RunSegmentCleanup(*context_, topology_changed_));
    co_return OkStatus();
  }

  // The next run registers as a new incarnation, which holds nothing until it has caught up.
  Task<> RestartWhenDirectoryChanges() {
    ReportFatalError(co_await WaitForChangedPath(runtime_, directory_->GetGuard()));
  }

  void AddReports(proto::SyncRequest& heartbeat) {
    heartbeat.set_stored_retention_revision(keeper_.GetStored().topology().retention().revision());
    heartbeat.set_stored_keys_version(keeper_.GetStored().topology().api_keys().version());
    proto::HealthReport& health = *heartbeat.mutable_health();
    link_monitor_->FillReport(health);
    saturation_.FillReport(GetOverloadCounts(), runtime_.clock.GetTime(), health);
    context_->slowness->FillReport(health);
    disk_probe_->FillReport(heartbeat.disk().is_full(), health);
    context_->is_disk_failed = !health.disk_error().empty();
    context_->is_disk_hung = absl::IsDeadlineExceeded(disk_probe_->GetWriteResult());
    context_->part_read_result = disk_probe_->GetPartReadResult();
    if (!replicas_.GetCoordinatorError().ok()) {
      heartbeat.set_rpc_address(options_.rpc_advertised_address);
    }
    if (!traffic_reporter_) return;
    if (auto report = traffic_reporter_->TakeReport(runtime_.clock.GetTime())) {
      *heartbeat.mutable_traffic() = *std::move(report);
    }
  }

  void StartShardTasks(ShardState& shard) {
    shard.Spawn(keeper_.MarkWhenIntact(shard));
    shard.Spawn(ReinsertUndecidedParts(*context_, shard, MakeRestoreWriter(),
                                       [this] { replicas_.RequestSync(); }));
    shard.Spawn(WatchPendingParts(*context_, shard, coordinators_, MakeRestoreWriter()));
    const ReplicaId replica_id = shard.GetReplicaId();
    if (!IsRestoringReplica(*topology_->FindShard(shard.GetShardId()), replica_id)) return;
    if (!keeper_.IsIntactWithin(shard.GetHashRange())) {
      LogError("this replica was emptied during a recovery; run `waybill recover --force`",
               {{"shard", shard.GetShardId()}});
      return;
    }
    shard.Spawn(RestoreShardQuarantine(*context_, shard, coordinators_, MakeRestoreWriter(&shard)));
  }

  // A feed cursor would miss a row that appears below its commit version. None of this epoch can
  // exist before restoring_shard has reported its restore, and none passes a pending part.
  RowWriter MakeRestoreWriter(const ShardState* restoring_shard = nullptr) {
    auto write_rows = [this, restoring_shard](ReinsertedRows rows) {
      if ((restoring_shard == nullptr || restoring_shard->HasRestoredQuarantine()) &&
          !CanKeepCommitVersions(*context_, rows.part_id)) {
        rows.DropEventCommitVersions();
      }
      return restore_writer_.WriteRows(std::move(rows.bytes), std::move(rows.order_versions),
                                       /*request_digest=*/{}, TimePoint::max(),
                                       rows.erasure_evidence, std::move(rows.commit_versions));
    };
    return AddErasureChecks(*context_, replicas_, std::move(write_rows));
  }

  // Returns a topology in which this run is the registered one.
  Task<StatusOr<proto::Topology>> RegisterProcess(proto::RegisterRequest request) {
    for (Backoff backoff = kRegistrationBackoff;;) {
      const TimePoint request_time = runtime_.clock.GetTime();
      request.set_wall_time_us(runtime_.clock.GetWallTimeUs());
      auto response = co_await coordinators_.Call(kRegisterMethod, request);
      if (response.ok()) {
        coordinators_.GetClusterClock().ApplyResponse(*response, request_time);
        const Topology topology(response->topology());
        const proto::Process* process = topology.FindProcessByName(options_.name);
        if (process != nullptr &&
            process->registration_nonce() == request.process().registration_nonce()) {
          co_return std::move(*response->mutable_topology());
        }
        const LogIndex incarnation = process == nullptr ? 0 : process->incarnation();
        if (incarnation != request.process().incarnation()) {
          request.mutable_process()->set_incarnation(incarnation);
          has_run_before_ = true;
          continue;
        }
      } else if (!IsRetryable(response.status())) {
        // An older coordinator does not know the next step.
        if (const proto::Topology& stored = keeper_.GetStored().topology();
            stored.cluster_version() != 0 && !IsServed(stored)) {
          co_return MakeError(response.status().code(), "{}; by this directory, {}",
                              response.status(), CheckIsServed(stored));
        }
        co_return response.status();
      } else if (std::exchange(registration_error_, response.status()) != response.status()) {
        LogInfo("waiting to register", {{"error", response.status()}});
      }
      co_await SleepFor(runtime_.clock, backoff.GetNextDelay(runtime_.random, kRegistrationJitter));
    }
  }

  void SetTopology(proto::Topology message) {
    auto topology = std::make_shared<const Topology>(std::move(message));
    const proto::Process* process = topology->FindProcess(node_id_);
    if (process != nullptr && process->role() == proto::ROLE_REMOVED) {
      ReportFatalError(MakeError(StatusCode::kFailedPrecondition,
                                 "`waybill node forget` has removed {:?} from the cluster",
                                 options_.name));
      return;
    }
    if (process == nullptr || process->incarnation() != incarnation_) {
      ReportFatalError(MakeError(StatusCode::kFailedPrecondition,
                                 "incarnation {:#x} is superseded by another process named '{}'",
                                 incarnation_, options_.name));
      return;
    }
    rpc_.SetCluster(topology->GetClusterId(), topology->GetMessage().cluster_version());
    if (store_ != nullptr) store_->SetFormats(topology->GetFormats());
    coordinators_.UpdateAddresses(topology->GetMessage());
    keeper_.SetTopology(topology->GetMessage());
    if (topology_ != nullptr) ForgetDepartedPeers(*topology_, *topology, rpc_);
    topology_ = std::move(topology);
    topology_changed_.NotifyAll();
  }

  Status CheckKeysAreCurrent() const {
    if (topology_ == nullptr) {
      return MakeError(
          StatusCode::kUnavailable, "this node has not registered: {}",
          registration_error_.ok() ? "it is starting" : GetMessage(registration_error_));
    }
    if (replicas_.GetCurrentTime() >= runtime_.clock.GetTime() - kKeyPropagationTimeout)
      return OkStatus();
    return absl::UnavailableError("this node has no recent answer from a coordinator");
  }

  void ReportFatalError(const Status& error) {
    if (const auto callback = std::exchange(on_fatal_error_, nullptr)) callback(error);
  }

  Runtime& runtime_;
  const NodeOptions options_;
  std::function<void(Status)> on_fatal_error_;
  proto::IdentifyProcessResponse run_identity_;
  NodeId node_id_ = 0;
  LogIndex incarnation_ = 0;
  bool has_run_before_ = false;
  Status registration_error_;
  SharedTopology topology_;
  Signal topology_changed_;

  // Each member may use those above it.
  RpcClient rpc_;
  CoordinatorClient coordinators_;
  std::shared_ptr<DataDirectory> directory_;
  std::unique_ptr<PartStore> store_;
  std::optional<NodeContext> context_;
  std::optional<LinkMonitor> link_monitor_;
  std::optional<DiskProbe> disk_probe_;
  ReplicaSet replicas_;
  TopologyWatcher topology_watcher_;
  Router router_;
  WriteRelay relay_;
  WriteRouter restore_writer_;
  QueryService queries_;
  ChangeService changes_;
  LocalLookups local_lookups_{runtime_.clock, queries_};
  RepairService repair_;
  ErasurePurgeService erasure_purge_;
  BackupService backups_;
  TopologyKeeper keeper_;
  SurveyService survey_;
  RevocationRelay revocations_{runtime_, router_, [this] { return CheckKeysAreCurrent(); },
                               std::bind_front(&TopologyKeeper::SetRelayedRevocations, &keeper_)};
  LogWitness witness_;
  RpcServer server_;
  std::optional<Gateway> gateway_;
  std::optional<TrafficReporter> traffic_reporter_;
  SaturationMonitor saturation_;
  TaskScope tasks_;
};

Node::Node(Runtime& runtime, NodeOptions options, std::function<void(Status)> on_fatal_error)
    : implementation_(std::make_unique<Implementation>(runtime, std::move(options),
                                                       std::move(on_fatal_error))) {}

Node::~Node() = default;

Status Node::Start() { return implementation_->Start(); }

Task<> Node::Stop() { return implementation_->Stop(); }

bool Node::IsReady() const { return implementation_->IsReady(); }

Router& Node::GetRouter() { return implementation_->GetRouter(); }

}  // namespace waybill
