#include "simulation/cluster/operation_client.h"

#include "coordinator_client/stop_survey.h"

namespace waybill {
namespace {

constexpr int kMaxAttemptCount = 3;
constexpr DurationRange kRetryDelay = {1ms, 300ms};
constexpr Duration kPollInterval = 10ms;
// By then a promoted replica has reported that it is caught up.
constexpr Duration kReportDelay = 250ms;
constexpr size_t kMaxShardCount = 6;
constexpr double kUnsuitableChoiceProbability = 0.1;

// Indexed by Action.
constexpr std::array kOperationKinds = {
    proto::OPERATION_KIND_ADD_REPLICA,  proto::OPERATION_KIND_REMOVE_REPLICA,
    proto::OPERATION_KIND_REPLACE_NODE, proto::OPERATION_KIND_DRAIN_NODE,
    proto::OPERATION_KIND_UNDRAIN_NODE, proto::OPERATION_KIND_SPLIT_SHARD,
    proto::OPERATION_KIND_MERGE_SHARDS, proto::OPERATION_KIND_REBALANCE};

bool IsRefusal(const Status& status) {
  return absl::IsInvalidArgument(status) || absl::IsNotFound(status);
}

}  // namespace

proto::OperationSpec MakeNodeSpec(proto::OperationKind kind, const Server& node) {
  proto::OperationSpec spec;
  spec.set_kind(kind);
  spec.set_node_name(node.GetName());
  return spec;
}

OperationClient::OperationClient(World& world, const Scenario& scenario, SimulatedCluster& cluster,
                                 const ManifestChecker& manifest_checker,
                                 const OperationChecker& checker, Verdict& verdict)
    : world_(world),
      random_(world.GetRandom()),
      scenario_(scenario),
      cluster_(cluster),
      manifest_checker_(manifest_checker),
      checker_(checker),
      verdict_(verdict),
      clock_(cluster.GetClientClock()),
      rpc_(cluster.GetClientRuntime()),
      coordinators_(cluster.GetClientRuntime(), rpc_, cluster.GetCoordinatorAddresses()) {
  rpc_.SetCluster(cluster.GetClusterId(), kMinServedClusterVersion);
}

void OperationClient::StartRandomActions(std::vector<Action> actions) {
  if (!actions.empty()) loop_.Spawn(RunRandomActions(std::move(actions)));
}

void OperationClient::StopRandomActions() { loop_.CancelTasks(); }

void OperationClient::CancelActions() {
  StopRandomActions();
  actions_.CancelTasks();
}

Task<StatusOr<uint64_t>> OperationClient::SubmitOperation(proto::OperationSpec spec) {
  proto::SubmitOperationRequest request;
  request.set_request_id(random_.DrawBits() | 1);
  *request.mutable_spec() = std::move(spec);
  request.set_is_removal_checked(true);
  if (random_.DrawBool(0.1)) {
    request.set_is_dry_run(true);
    if ((co_await Call(kSubmitOperationMethod, request)).ok()) {
      world_.IncrementCounter("operator.dry_run");
    }
    request.set_is_dry_run(false);
  }
  CO_ASSIGN_OR_RETURN(const proto::OperationResponse response,
                      co_await Call(kSubmitOperationMethod, request));
  const uint64_t id = response.status().operation().id();
  if (checker_.FindOperation(id) == nullptr) {
    verdict_.ReportSafetyViolation("operation", "the log lacks the accepted operation {}", id);
  }
  // OperationChecker reports a second operation with the same request_id.
  if (random_.DrawBool(0.1) && (co_await Call(kSubmitOperationMethod, request)).ok()) {
    world_.IncrementCounter("operator.repeated_request");
  }
  co_return id;
}

Task<Status> OperationClient::UpdateSettings(Settings settings) {
  proto::UpdateSettingsRequest request;
  ToProto(settings, request.mutable_changes());
  CO_RETURN_IF_ERROR((co_await Call(kUpdateSettingsMethod, request)).status());
  world_.IncrementCounter("operator.settings");
  co_return OkStatus();
}

bool OperationClient::CanReceiveReplica(const ShardModel& shard, const Server& node,
                                        const Server* source) const {
  const auto shares_rack = [&](const ReplicaModel& replica) {
    return replica.node != source && replica.node->rack == node.rack;
  };
  return !node.is_forgotten && !checker_.IsDrained(node) && !shard.HasReplicaOn(node) &&
         std::ranges::none_of(shard.replicas, shares_rack);
}

std::vector<Server*> OperationClient::ListReplacements(const Server& source) const {
  std::vector<Server*> nodes = cluster_.GetNodes();
  for (const auto& [id, shard] : manifest_checker_.GetShards()) {
    if (!shard.HasReplicaOn(source)) continue;
    std::erase_if(nodes,
                  [&](const Server* node) { return !CanReceiveReplica(shard, *node, &source); });
  }
  return nodes;
}

Task<> OperationClient::RunRandomActions(std::vector<Action> actions) {
  while (true) {
    co_await SleepFor(clock_, random_.DrawDuration({1us, 2 * scenario_.operations.mean_interval}));
    if (!manifest_checker_.GetShards().empty())
      actions_.Spawn(RunAction(random_.DrawElement(actions)));
  }
}

Task<> OperationClient::RunAction(Action action) {
  switch (action) {
    case Action::kForgetNode:
      return ForgetNode();
    case Action::kChangeSettings:
      return ChangeSettings();
    case Action::kGracefulStop:
      return StopNodeGracefully();
    case Action::kLongOutage:
      return CauseLongOutage();
    default:
      return SubmitAndCancel(kOperationKinds.at(size_t(action)));
  }
}

proto::OperationSpec OperationClient::DrawSpec(proto::OperationKind kind) {
  const ShardModelMap& shards = manifest_checker_.GetShards();
  const ShardModel& shard = random_.DrawElement(shards).second;
  const auto is_movable = [this](const Server& node) {
    return manifest_checker_.HasReplicaOn(node) && !ListReplacements(node).empty();
  };
  if (kind == proto::OPERATION_KIND_SPLIT_SHARD && shards.size() >= kMaxShardCount) {
    kind = proto::OPERATION_KIND_MERGE_SHARDS;
  }
  proto::OperationSpec spec;
  switch (kind) {
    case proto::OPERATION_KIND_ADD_REPLICA:
      spec = MakeNodeSpec(kind, DrawNode([&](const Server& node) {
                            return CanReceiveReplica(shard, node, nullptr);
                          }));
      spec.add_shard_ids(shard.id);
      return spec;
    case proto::OPERATION_KIND_REMOVE_REPLICA: {
      const auto& [id, largest] = *std::ranges::max_element(
          shards, {}, [](const auto& other) { return other.second.replicas.size(); });
      spec = MakeNodeSpec(kind, *random_.DrawElement(largest.replicas).node);
      spec.add_shard_ids(id);
      return spec;
    }
    case proto::OPERATION_KIND_REPLACE_NODE: {
      const Server& source = DrawNode(is_movable);
      const std::vector<Server*> targets = ListReplacements(source);
      const Server& target =
          DrawNode([&](const Server& node) { return std::ranges::count(targets, &node) != 0; });
      spec = MakeNodeSpec(kind, source);
      spec.set_target_node_name(target.GetName());
      return spec;
    }
    case proto::OPERATION_KIND_DRAIN_NODE:
      return MakeNodeSpec(kind, DrawNode(is_movable));
    case proto::OPERATION_KIND_UNDRAIN_NODE:
      return MakeNodeSpec(kind, DrawNode(std::bind_front(&OperationChecker::IsDrained, &checker_)));
    case proto::OPERATION_KIND_MERGE_SHARDS:
      // The last shard's neighbour is the first one, which is refused unless there are only two.
      spec.add_shard_ids(manifest_checker_.GetShardForHash(shard.hash_range.last + 1).id);
      [[fallthrough]];
    case proto::OPERATION_KIND_SPLIT_SHARD:
      spec.add_shard_ids(shard.id);
      [[fallthrough]];
    default:
      spec.set_kind(kind);
      return spec;
  }
}

Server& OperationClient::DrawNode(const std::function<bool(const Server&)>& is_preferred) {
  std::vector<Server*> nodes = cluster_.GetNodes();
  std::erase_if(nodes, [&](const Server* node) { return !is_preferred(*node); });
  const bool draws_any = nodes.empty() || random_.DrawBool(kUnsuitableChoiceProbability);
  return *random_.DrawElement(draws_any ? cluster_.GetNodes() : nodes);
}

Task<> OperationClient::SubmitAndCancel(proto::OperationKind kind) {
  const StatusOr<uint64_t> id = co_await SubmitOperation(DrawSpec(kind));
  if (!id.ok()) co_return;
  if (random_.DrawBool(scenario_.operations.cancel_probability)) co_await CancelOperation(*id);
  // Only a shard with a fourth replica accepts a removal, so few random ones are accepted.
  if (kind != proto::OPERATION_KIND_ADD_REPLICA || random_.DrawBool(0.4)) co_return;
  while (!loop_.IsEmpty() && std::ranges::count(checker_.ListUnfinishedIds(), *id) != 0) {
    co_await SleepFor(clock_, kPollInterval);
  }
  co_await SleepFor(clock_, kReportDelay);
  if (!loop_.IsEmpty()) co_await SubmitAndCancel(proto::OPERATION_KIND_REMOVE_REPLICA);
}

Task<> OperationClient::CancelOperation(uint64_t id) {
  const auto max_delay = random_.DrawChoice<Duration>({1ms, 100ms, 1s});
  co_await SleepFor(clock_, random_.DrawDuration({1us, max_delay}));
  proto::CancelOperationRequest request;
  request.set_operation_id(id);
  std::ignore = co_await Call(kCancelOperationMethod, request);
}

Task<> OperationClient::ForgetNode() {
  Server& node = DrawNode([this](const Server& candidate) {
    return !candidate.is_forgotten && !manifest_checker_.HasReplicaOn(candidate);
  });
  if (node.is_out_of_service) co_return;
  co_await TakeOutOfService(node);
  const StatusOr<uint64_t> id =
      co_await SubmitOperation(MakeNodeSpec(proto::OPERATION_KIND_FORGET_NODE, node));
  if (IsRefusal(id.status())) node.is_out_of_service = false;
}

Task<> OperationClient::ChangeSettings() {
  std::ignore = co_await UpdateSettings(
      {.max_transfer_bytes_per_second = random_.DrawChoice({4 * kKiB, 64 * kKiB, 400 * kMiB}),
       .min_transfer_bytes_per_second = random_.DrawChoice({1 * kKiB, 16 * kMiB}),
       .max_concurrent_seeds = random_.DrawChoice<uint32_t>({1, 2, 8}),
       .rebuild_delay = random_.DrawChoice({kShortRebuildDelay, Settings().rebuild_delay}),
       .is_maintenance_mode = random_.DrawBool(0.3)});
}

Task<> OperationClient::StopNodeGracefully() {
  Server& node = DrawNode(std::bind_front(&ManifestChecker::HasReplicaOn, &manifest_checker_));
  if (is_stopping_node_ || node.is_out_of_service) co_return;
  is_stopping_node_ = true;
  co_await TakeOutOfService(node);
  const auto status = co_await Call(kClusterStatusMethod, proto::ClusterStatusRequest());
  StatusOr<std::vector<std::string>> reasons = absl::UnavailableError("no cluster status");
  if (status.ok()) reasons = co_await CheckStop(clock_, rpc_, *status, {.names = {node.GetName()}});
  if (reasons.ok() && !reasons->empty()) {
    world_.IncrementCounter("operator.unsafe_to_stop");
  } else if (reasons.ok() && co_await SimulatedCluster::StopGracefully(node)) {
    world_.IncrementCounter("operator.graceful_stop");
    // Lets the event of node that finished the stop return.
    co_await SleepFor(clock_, 1us);
    node.process.Crash();
    co_await SleepFor(clock_, random_.DrawDuration({1ms, 600ms}));
    cluster_.StartServer(node);
    // With faults, it may be forgotten or held down meanwhile.
    while (!(node.IsRunning() && node.node->IsReady()) &&
           !(scenario_.HasFaults() && loop_.IsEmpty())) {
      co_await SleepFor(clock_, kPollInterval);
    }
  }
  node.is_out_of_service = is_stopping_node_ = false;
}

Task<> OperationClient::CauseLongOutage() {
  Server& node = DrawNode([this](const Server& candidate) {
    return manifest_checker_.HasReplicaOn(candidate) && !ListReplacements(candidate).empty();
  });
  if (std::ranges::any_of(cluster_.GetNodes(), &Server::is_held_down)) co_return;
  spdlog::info("fault: a long outage of {}", node.GetName());
  node.is_held_down = true;
  node.process.LosePower();
  std::ignore = co_await UpdateSettings(
      {.rebuild_delay = kShortRebuildDelay, .is_maintenance_mode = random_.DrawBool(0.2)});
  while (!loop_.IsEmpty()) co_await SleepFor(clock_, kPollInterval);
  node.is_held_down = false;
  cluster_.StartServer(node);
}

Task<> OperationClient::TakeOutOfService(Server& node) {
  node.is_out_of_service = true;
  do {
    co_await SleepFor(clock_, kPollInterval);
  } while (!scenario_.HasFaults() && !node.client_requests->IsEmpty());
}

template <typename Request, typename Response>
Task<StatusOr<Response>> OperationClient::Call(Method<Request, Response> method, Request request) {
  for (int attempt_count = 1;; ++attempt_count) {
    StatusOr<Response> response = co_await coordinators_.Call(method, request);
    const Status status = response.status();
    spdlog::info("operator: {} {{{}}}: {}", request.GetTypeName(), request.ShortDebugString(),
                 status.ToString());
    if (IsRefusal(status)) {
      world_.IncrementCounter("operator.refusal");
    } else if (!status.ok() && (!IsRetryable(status) || !scenario_.HasFaults())) {
      verdict_.ReportLivenessViolation("request error", "{} {{{}}}: {}", request.GetTypeName(),
                                       request.ShortDebugString(), status.ToString());
    }
    if (!IsRetryable(status) || attempt_count == kMaxAttemptCount) co_return response;
    co_await SleepFor(clock_, random_.DrawDuration(kRetryDelay));
  }
}

}  // namespace waybill
