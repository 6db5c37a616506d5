#include "coordinator/coordinator.h"

#include "common/log.h"
#include "coordinator/failover/handover.h"
#include "coordinator/failover/role_mover.h"
#include "coordinator/failover/standby_monitor.h"
#include "coordinator/last_insert_store.h"
#include "coordinator/offline_finalize.h"
#include "coordinator/operations/operation_handler.h"
#include "coordinator/recovery_handler.h"
#include "coordinator/request_handler.h"
#include "coordinator/topology_changer.h"
#include "coordinator/zone_handler.h"
#include "coordinator_client/process_probe.h"
#include "manifest/registration.h"
#include "rpc/rpc_server.h"

namespace waybill {
namespace {

constexpr Duration kRegistrationRetryDelay = 100ms;

}  // namespace

class Coordinator::Implementation {
 public:
  Implementation(Runtime& runtime, CoordinationLog& log, CoordinatorOptions options,
                 std::function<void(Status)> on_fatal_error)
      : runtime_(runtime),
        options_(std::move(options)),
        rpc_(runtime, options_.probe),
        follower_(runtime, log, options_.retained_edits_per_shard,
                  {.on_topology_change = [this] { HandleTopologyChange(); },
                   .on_divergence = [this] { recovery_handler_.StartFreeze(); },
                   .on_fatal_error = std::move(on_fatal_error),
                   .on_state_change = [this] { last_insert_store_.ObserveState(); }}),
        appender_(runtime, log, follower_, options_),
        dispatcher_(runtime, follower_, appender_, rpc_, options_.advertised_address),
        handover_(runtime, follower_, appender_, rpc_),
        host_monitor_(runtime.clock, rpc_, follower_.GetState(), *options_.probe_pacer,
                      options_.advertised_address,
                      [this](proto::ControlHostReport& report) { role_mover_.FillReport(report); }),
        role_mover_(runtime.clock, follower_, appender_, dispatcher_, host_monitor_, rpc_,
                    options_),
        topology_changer_(follower_.GetState(), appender_, rpc_),
        node_tracker_(runtime),
        traffic_tracker_(runtime.clock),
        standby_monitor_(runtime.clock, follower_, rpc_, traffic_tracker_,
                         options_.advertised_address, options_.add_log_status),
        operation_driver_(runtime, follower_, appender_, node_tracker_, topology_changer_, rpc_),
        retention_driver_(runtime, follower_.GetState(), appender_, node_tracker_,
                          topology_changer_),
        handler_(runtime, follower_, dispatcher_, node_tracker_, traffic_tracker_,
                 operation_driver_, std::bind_front(&Implementation::AddHostStatus, this)),
        operation_handler_(runtime, follower_.GetState(), dispatcher_, handler_, topology_changer_,
                           operation_driver_, node_tracker_, retention_driver_,
                           options_.check_log_versions),
        recovery_handler_(runtime, log, follower_, node_tracker_, options_.advertised_address),
        last_insert_store_(runtime, follower_.GetState(), options_.data_directory),
        server_(runtime) {}

  Status Start() {
    proto::Process process = DescribeProcess();
    RETURN_IF_ERROR(CheckProcessText(process));
    if (options_.advertised_address.empty()) {
      return absl::InvalidArgumentError("a coordinator needs an advertised address");
    }
    // These strings reach the log without passing a parser, and no reader could decode the record.
    if (!proto::Process().ParseFromString(process.SerializeAsString())) {
      return absl::InvalidArgumentError("a coordinator's name, rack and address must be UTF-8");
    }
    AddMethod(kInitMethod, &RequestHandler::HandleInit);
    server_.AddMethod(kRegisterMethod, [this](proto::RegisterRequest request) {
      options_.on_waiting_node(request.process().rpc_address());
      return handler_.HandleRegister(std::move(request));
    });
    AddMethod(kRemoveCoordinatorMethod, &RequestHandler::HandleRemoveCoordinator);
    AddMethod(kCommitMethod, &RequestHandler::HandleCommit);
    AddMethod(kCommitGroupMethod, &RequestHandler::HandleCommitGroup);
    AddMethod(kAcceptLossMethod, &RequestHandler::HandleAcceptLoss);
    AddMethod(kResolvePartsMethod, &RequestHandler::HandleResolveParts);
    server_.AddMethod(kSyncMethod, [this](proto::SyncRequest request) {
      if (!request.rpc_address().empty()) options_.on_waiting_node(request.rpc_address());
      return handler_.HandleSync(std::move(request));
    });
    server_.AddMethod(kClusterStatusMethod,
                      std::bind_front(&Implementation::HandleClusterStatus, this));
    server_.AddMethod(kMetricsMethod,
                      [this](const proto::MetricsRequest&) { return CollectMetrics(); });
    if (options_.check_log_servers) {
      server_.AddMethod(kCheckEtcdMembersMethod, options_.check_log_servers);
    }
    server_.AddMethod(kZoneOffsetsMethod, HandleZoneOffsets);
    server_.AddMethod(kFinalizeOfflineMethod, [this](const proto::FinalizeUpgradeRequest&) {
      return FinalizeOffline(runtime_, follower_, appender_);
    });
    identity_.set_registration_nonce(process.registration_nonce());
    AddIdentifyMethod(server_, identity_);
    operation_handler_.AddMethods(server_);
    recovery_handler_.AddMethods(server_, process.registration_nonce());
    last_insert_store_.Start(server_);
    standby_monitor_.AddMethods(server_);
    host_monitor_.AddMethods(server_);
    role_mover_.AddMethods(server_);
    RETURN_IF_ERROR(server_.Listen(options_.listen_address));
    appender_.Start();
    host_monitor_.Start(appender_.GetAppendLatencies(), server_.GetLossCounts());
    role_mover_.Start();
    standby_monitor_.Start();
    operation_driver_.Start();
    retention_driver_.Start();
    tasks_.Spawn(RunRegistration(std::move(process)));
    return OkStatus();
  }

  Task<> Stop() {
    identity_.set_is_stopping(true);
    role_mover_.Stop();
    return handover_.StopServing(server_);
  }

 private:
  template <typename Request, typename Response>
  void AddMethod(Method<Request, Response> method,
                 Task<StatusOr<Response>> (RequestHandler::*handle)(Request)) {
    server_.AddMethod(
        method, [this, handle](Request request) { return (handler_.*handle)(std::move(request)); });
  }

  const SharedTopology& GetTopology() const { return follower_.GetState().GetTopology(); }

  Task<StatusOr<proto::ClusterStatusResponse>> HandleClusterStatus(
      proto::ClusterStatusRequest request) {
    auto response = co_await handler_.HandleClusterStatus(std::move(request));
    const std::string reason = options_.get_log_wait_reason();
    if (reason.empty()) co_return response;
    if (!response.ok()) co_return MakeError(response.status().code(), "{}", reason);
    if (!response->coordinator_error().empty() && IsServed(response->topology())) {
      response->set_coordinator_error(reason);
    }
    co_return response;
  }

  Task<StatusOr<proto::Metrics>> CollectMetrics() {
    MetricSet metrics;
    metrics.AddGauge("waybill_coordinator_appending",
                     "1 if this coordinator wrote the last record that it knows.",
                     appender_.IsActive());
    metrics.AddGauge("waybill_coordinator_log_index",
                     "The last record that it has applied in this epoch.",
                     follower_.GetState().GetIndex() & ((LogIndex{1} << kEpochShift) - 1));
    metrics.AddGauge("waybill_coordinator_waiting_requests", "Requests that wait for an append.",
                     appender_.GetWaiterCount());
    metrics.AddHistogram("waybill_coordinator_append_duration_seconds",
                         "Time until etcd answered an append.", appender_.GetAppendLatencies());
    metrics.AddCounter("waybill_coordinator_append_failures_total",
                       "Appends that failed or timed out.", appender_.GetFailedAppendCount());
    metrics.AddCounter("waybill_coordinator_broken_chains_total",
                       "Chained appends that lost their guard and were repeated.",
                       appender_.GetBrokenChainCount());
    metrics.AddCounter("waybill_coordinator_takeovers_total", "Times that it became the appender.",
                       appender_.GetTakeoverCount());
    role_mover_.AddMetrics(metrics);
    for (const MetricSource& add_metrics : options_.metric_sources) co_await add_metrics(metrics);
    co_return metrics.GetMessage();
  }

  void AddHostStatus(proto::ClusterStatusResponse& status) const {
    standby_monitor_.FillClusterStatus(status);
    host_monitor_.FillClusterStatus(status);
    options_.add_log_status(status);
  }

  proto::Process DescribeProcess() {
    proto::Process process;
    process.set_name(options_.name);
    process.set_role(proto::ROLE_COORDINATOR);
    process.set_rack(options_.rack);
    process.set_rpc_address(options_.advertised_address);
    process.set_registration_nonce(runtime_.random() | 1);
    process.set_min_cluster_version(kMinServedClusterVersion);
    process.set_max_cluster_version(kMaxClusterVersion);
    process.set_binary_version(std::string(GetBinaryVersion()));
    return process;
  }

  void HandleTopologyChange() {
    const proto::Topology& topology = GetTopology()->GetMessage();
    server_.SetIdentity(topology.cluster_id(), 0);
    rpc_.SetCluster(topology.cluster_id(), topology.cluster_version());
    handover_.ObserveTopology(topology);
    host_monitor_.ObserveTopology(topology);
    retention_driver_.ObserveCutoff();
    topology_changed_.NotifyAll();
  }

  Task<> RunRegistration(proto::Process process) {
    while (GetTopology() == nullptr) co_await topology_changed_.Wait();
    if (const Status served = CheckIsServed(GetTopology()->GetMessage()); !served.ok()) {
      LogError("not serving", {{"error", served}});
    }
    Status status;
    while (status.ok()) status = co_await RunIncarnation(process);
    follower_.StopWithFatalError(status);
  }

  // Returns OK when a recovery has started a later epoch, in which the process is not registered.
  Task<Status> RunIncarnation(proto::Process process) {
    CO_ASSIGN_OR_RETURN(const LogIndex incarnation, co_await RegisterProcess(std::move(process)));
    LogInfo("registered as a coordinator", {{"incarnation", fmt::format("{:#x}", incarnation)}});
    while (GetEpoch(follower_.GetState().GetIndex()) <= GetEpoch(incarnation)) {
      if (GetIncarnation(*GetTopology()) > incarnation) {
        const proto::Process& successor = *GetTopology()->FindProcessByName(options_.name);
        co_return MakeError(
            StatusCode::kFailedPrecondition, "incarnation {} of coordinator {:?} was {}",
            incarnation, options_.name,
            successor.role() == proto::ROLE_REMOVED
                ? "removed from the cluster"
                : fmt::format("superseded by the process at {:?}", successor.rpc_address()));
      }
      co_await topology_changed_.Wait();
    }
    co_return OkStatus();
  }

  // Goes the way of any other request, so that a healthy appender keeps its role.
  Task<StatusOr<LogIndex>> RegisterProcess(proto::Process process) {
    proto::RegisterRequest request;
    request.set_cluster_id(GetTopology()->GetClusterId());
    process.set_incarnation(GetIncarnation(*GetTopology()));
    *request.mutable_process() = std::move(process);
    while (true) {
      const StatusOr<proto::RegisterResponse> response = co_await handler_.HandleRegister(request);
      if (response.ok()) {
        const LogIndex incarnation = GetIncarnation(Topology(response->topology()));
        if (response->is_registered()) co_return incarnation;
        request.mutable_process()->set_incarnation(incarnation);
      } else if (!IsRetryable(response.status())) {
        co_return response.status();
      }
      co_await SleepFor(runtime_.clock, kRegistrationRetryDelay);
    }
  }

  LogIndex GetIncarnation(const Topology& topology) const {
    const proto::Process* process = topology.FindProcessByName(options_.name);
    return process == nullptr ? 0 : process->incarnation();
  }

  Runtime& runtime_;
  const CoordinatorOptions options_;
  proto::IdentifyProcessResponse identity_;
  Signal topology_changed_;
  RpcClient rpc_;
  LogFollower follower_;
  Appender appender_;
  Dispatcher dispatcher_;
  Handover handover_;
  HostMonitor host_monitor_;
  RoleMover role_mover_;
  TopologyChanger topology_changer_;
  NodeTracker node_tracker_;
  TrafficTracker traffic_tracker_;
  StandbyMonitor standby_monitor_;
  OperationDriver operation_driver_;
  RetentionDriver retention_driver_;
  RequestHandler handler_;
  OperationHandler operation_handler_;
  RecoveryHandler recovery_handler_;
  LastInsertStore last_insert_store_;
  RpcServer server_;
  TaskScope tasks_;
};

Coordinator::Coordinator(Runtime& runtime, CoordinationLog& log, CoordinatorOptions options,
                         std::function<void(Status)> on_fatal_error)
    : implementation_(std::make_unique<Implementation>(runtime, log, std::move(options),
                                                       std::move(on_fatal_error))) {}

Coordinator::~Coordinator() = default;

Status Coordinator::Start() { return implementation_->Start(); }

Task<> Coordinator::Stop() { return implementation_->Stop(); }

}  // namespace waybill
