#include "simulation/cluster/operation_checker.h"

#include <absl/strings/ascii.h>

namespace waybill {
namespace {

constexpr size_t kReplicaCount = 3;

bool IsUnfinished(proto::OperationState state) {
  return state == proto::OPERATION_STATE_RUNNING || state == proto::OPERATION_STATE_CANCELLING;
}

std::string RemoveEnumPrefix(std::string_view name, std::string_view prefix) {
  return absl::AsciiStrToLower(std::string(name.substr(prefix.size())));
}

}  // namespace

std::string GetOperationName(proto::OperationKind kind) {
  return RemoveEnumPrefix(proto::OperationKind_Name(kind), "OPERATION_KIND_");
}

OperationChecker::OperationChecker(World& world, const Scenario& scenario,
                                   SimulatedCluster& cluster,
                                   const ManifestChecker& manifest_checker, Verdict& verdict)
    : world_(world),
      scenario_(scenario),
      cluster_(cluster),
      manifest_checker_(manifest_checker),
      verdict_(verdict) {}

void OperationChecker::ApplyRecord(const proto::LogRecord& record, const std::vector<Step>& steps) {
  if (record.has_initial_topology()) StartEpoch(record.initial_topology());
  for (const auto& [id, shard] : manifest_checker_.GetShards()) hash_ranges_[id] = shard.hash_range;
  const proto::Operation& operation = record.operation();
  if (record.has_operation()) {
    spdlog::info("log: operation {}", operation.ShortDebugString());
    if (!operations_.contains(operation.id())) StartOperation(operation);
  }
  for (const Step& step : steps) {
    const proto::OperationKind kind = operation.spec().kind();
    if (step.kind == StepKind::kAdd) CheckAddition(kind, step);
    RecordStep(kind, step);
  }
  ApplyEffect(record.topology());
  if (record.has_operation()) {
    OperationModel& model = operations_.at(operation.id());
    RecordRollbacks(model.message, operation);
    const proto::OperationState previous_state = std::exchange(model.message, operation).state();
    if (std::ranges::all_of(operation.steps(), &proto::OperationStep::is_done)) {
      model.has_reached_result |= HasRequestedResult(model);
    }
    if (operation.state() != previous_state) ChangeState(model, previous_state);
  }
}

const proto::Operation* OperationChecker::FindOperation(uint64_t id) const {
  const auto model = operations_.find(id);
  return model == operations_.end() ? nullptr : &model->second.message;
}

std::vector<uint64_t> OperationChecker::ListUnfinishedIds() const {
  std::vector<uint64_t> ids;
  for (const auto& [id, model] : operations_) {
    if (IsUnfinished(model.message.state())) ids.push_back(id);
  }
  return ids;
}

std::optional<std::string> OperationChecker::FindUnfinishedWork() const {
  if (const std::vector<uint64_t> ids = ListUnfinishedIds(); !ids.empty()) {
    return fmt::format("operation {{{}}} is unfinished", FindOperation(ids[0])->ShortDebugString());
  }
  for (const auto& [id, shard] : manifest_checker_.GetShards()) {
    for (const ReplicaModel& replica : shard.replicas) {
      if (replica.IsActive()) continue;
      return fmt::format("shard {} has {} on {}", id, proto::ReplicaState_Name(replica.state),
                         replica.node->GetName());
    }
  }
  return std::nullopt;
}

void OperationChecker::CheckReplicaCounts() {
  for (const auto& [id, shard] : manifest_checker_.GetShards()) {
    if (shard.replicas.size() == kReplicaCount || may_have_extra_replicas_) continue;
    verdict_.ReportSafetyViolation("placement", "shard {} is left with {} replicas on {} racks", id,
                                   shard.replicas.size(), shard.CountActiveRacks());
  }
}

void OperationChecker::StartEpoch(const proto::Topology& topology) {
  operations_.clear();
  may_have_extra_replicas_ = std::ranges::any_of(topology.shards(), [](const proto::Shard& shard) {
    return shard.replicas_size() > int{kReplicaCount};
  });
  settings_ = FromProto(topology.settings());
  drained_nodes_.clear();
  for (const NodeId id : topology.drained_node_ids()) {
    drained_nodes_.insert(manifest_checker_.FindNode(id));
  }
}

void OperationChecker::ApplyEffect(const proto::TopologyEffect& effect) {
  if (effect.has_settings()) settings_ = FromProto(effect.settings());
  if (const Server* node = manifest_checker_.FindNode(effect.drained_node_id())) {
    drained_nodes_.insert(node);
  }
  drained_nodes_.erase(manifest_checker_.FindNode(effect.undrained_node_id()));
}

void OperationChecker::StartOperation(const proto::Operation& operation) {
  const proto::OperationSpec& spec = operation.spec();
  for (const auto& [id, other] : operations_) {
    if (operation.request_id() == 0 || operation.request_id() != other.message.request_id())
      continue;
    verdict_.ReportSafetyViolation("operation", "one request has started operations {} and {}", id,
                                   operation.id());
  }
  if (spec.kind() == proto::OPERATION_KIND_REBUILD_NODE && settings_.is_maintenance_mode) {
    verdict_.ReportSafetyViolation("operation", "a rebuild of {} has started in maintenance mode",
                                   spec.node_name());
  }
  may_have_extra_replicas_ |= spec.kind() == proto::OPERATION_KIND_ADD_REPLICA;
  const std::vector<uint64_t> other_ids = ListUnfinishedIds();
  for (const uint64_t id : other_ids) operations_.at(id).has_overlapped = true;
  OperationModel& model =
      operations_[operation.id()] = {operation, HashRange::MakeEmpty(), !other_ids.empty()};
  model.message.set_state(proto::OPERATION_STATE_RUNNING);
  for (const ShardId id : spec.shard_ids()) model.hash_range.Include(hash_ranges_.at(id));
  if (model.hash_range.IsEmpty()) model.hash_range = {};
  const std::string& name =
      spec.target_node_name().empty() ? spec.node_name() : spec.target_node_name();
  RecordStep(spec.kind(), {StepKind::kStart, model.hash_range,
                           name.empty() ? nullptr : &cluster_.GetNode(name)});
}

// A move can be neither finished nor undone while its source is down and its target is not ready.
void OperationChecker::RecordRollbacks(const proto::Operation& previous,
                                       const proto::Operation& current) {
  if (!scenario_.HasFaults() || current.retry_count() == previous.retry_count()) return;
  for (const proto::OperationStep& step : previous.steps()) {
    const Server* const source = manifest_checker_.FindNode(step.source_node_id());
    const Server* const target = manifest_checker_.FindNode(step.target_node_id());
    if (!step.is_started() || step.is_done() || source == nullptr || target == nullptr) continue;
    const ShardModel& shard = manifest_checker_.GetShardForHash(step.hash());
    may_have_extra_replicas_ |=
        shard.HasPromotedReplicaOn(*source) && shard.HasPromotedReplicaOn(*target);
  }
}

void OperationChecker::ChangeState(OperationModel& model, proto::OperationState previous_state) {
  const proto::Operation& operation = model.message;
  const proto::OperationKind kind = operation.spec().kind();
  const proto::OperationState state = operation.state();
  if (!IsUnfinished(previous_state) || state == proto::OPERATION_STATE_RUNNING) {
    verdict_.ReportSafetyViolation("operation", "operation {} went from {} to {}", operation.id(),
                                   proto::OperationState_Name(previous_state),
                                   proto::OperationState_Name(state));
  } else if (state == proto::OPERATION_STATE_DONE && !model.has_reached_result) {
    verdict_.ReportSafetyViolation("operation", "operation {{{}}} is done without its result",
                                   operation.ShortDebugString());
  } else if (state == proto::OPERATION_STATE_FAILED && !scenario_.HasFaults() &&
             !model.has_overlapped) {
    verdict_.ReportLivenessViolation(
        "operation", "operation {{{}}} has failed without any fault or other operation",
        operation.ShortDebugString());
  }
  if (state == proto::OPERATION_STATE_CANCELLING) {
    return RecordStep(kind, {StepKind::kCancel, model.hash_range});
  }
  world_.IncrementCounter(
      fmt::format("operation.{}.{}", GetOperationName(kind),
                  RemoveEnumPrefix(proto::OperationState_Name(state), "OPERATION_STATE_")));
}

bool OperationChecker::HasRequestedResult(const OperationModel& model) const {
  const proto::OperationSpec& spec = model.message.spec();
  const Server* const node =
      spec.node_name().empty() ? nullptr : &cluster_.GetNode(spec.node_name());
  size_t shard_count = 0;
  size_t replica_count = 0;
  size_t active_count = 0;
  for (const auto& [id, shard] : manifest_checker_.GetShards()) {
    if (!shard.hash_range.Overlaps(model.hash_range)) continue;
    ++shard_count;
    const ReplicaModel* const replica = node == nullptr ? nullptr : shard.FindReplica(*node);
    if (replica != nullptr) ++replica_count;
    if (replica != nullptr && replica->IsActive()) ++active_count;
  }
  switch (spec.kind()) {
    case proto::OPERATION_KIND_ADD_REPLICA:
      return active_count == shard_count;
    case proto::OPERATION_KIND_DRAIN_NODE:
      return replica_count == 0 && IsDrained(*node);
    case proto::OPERATION_KIND_UNDRAIN_NODE:
      return !IsDrained(*node);
    case proto::OPERATION_KIND_FORGET_NODE:
      return node->is_forgotten;
    case proto::OPERATION_KIND_SPLIT_SHARD:
      return shard_count > 1;
    case proto::OPERATION_KIND_MERGE_SHARDS:
      return shard_count == 1;
    default:
      return replica_count == 0;
  }
}

void OperationChecker::CheckAddition(proto::OperationKind kind, const Step& step) {
  size_t seed_count = 0;
  for (const auto& [id, shard] : manifest_checker_.GetShards()) {
    seed_count += std::ranges::count_if(shard.replicas, &ReplicaModel::IsSeeding);
  }
  // The evacuation of a node that is down does not wait for the seeds that a fault has stalled.
  const bool may_be_urgent = scenario_.HasFaults() && (kind == proto::OPERATION_KIND_REPLACE_NODE ||
                                                       kind == proto::OPERATION_KIND_DRAIN_NODE ||
                                                       kind == proto::OPERATION_KIND_REBUILD_NODE);
  if (seed_count > settings_.max_concurrent_seeds && !may_be_urgent) {
    verdict_.ReportSafetyViolation("operation", "{} replicas seed; max_concurrent_seeds is {}",
                                   seed_count, settings_.max_concurrent_seeds);
  }
  if (IsDrained(*step.node)) {
    verdict_.ReportSafetyViolation("operation", "the drained {} has received a replica",
                                   step.node->GetName());
  }
}

void OperationChecker::RecordStep(proto::OperationKind kind, const Step& step) {
  world_.IncrementCounter(
      fmt::format("step.{}.{}", GetOperationName(kind), GetStepName(step.kind)));
  step_observer_(kind, step);
}

}  // namespace waybill
