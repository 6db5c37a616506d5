#include "simulation/recovery_tests/operation_fixture.h"

#include "manifest/operation_table.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 50ms;

}  // namespace

OperationFixture::OperationFixture(const std::function<void(Scenario&)>& adjust_scenario)
    : RecoveryFixture([&](Scenario& scenario) {
        scenario.shard_count = 1;
        scenario.node_count = 6;
        if (adjust_scenario) adjust_scenario(scenario);
      }),
      rpc_(cluster_.GetClientRuntime()),
      coordinators_(cluster_.GetClientRuntime(), rpc_, cluster_.GetCoordinatorAddresses()) {}

Task<proto::ClusterStatusResponse> OperationFixture::FetchStatus() {
  while (true) {
    auto status = co_await coordinators_.Call(kClusterStatusMethod, {});
    if (status.ok()) co_return *std::move(status);
    co_await SleepFor(cluster_.GetClientClock(), kPollInterval);
  }
}

Task<Status> OperationFixture::RunOperation(proto::OperationSpec spec) {
  proto::SubmitOperationRequest request;
  request.set_request_id(world_.GetRandom().DrawBits() | 1);
  *request.mutable_spec() = std::move(spec);
  Status status;
  do {
    status = (co_await coordinators_.Call(kSubmitOperationMethod, request)).status();
    co_await SleepFor(cluster_.GetClientClock(), kPollInterval);
  } while (IsRetryable(status));
  CO_RETURN_IF_ERROR(status);
  while (true) {
    const proto::ClusterStatusResponse cluster_status = co_await FetchStatus();
    for (const proto::OperationStatus& progress : cluster_status.operations()) {
      const proto::Operation& operation = progress.operation();
      if (operation.request_id() != request.request_id() || !HasFinished(operation)) continue;
      if (operation.state() == proto::OPERATION_STATE_DONE) co_return OkStatus();
      co_return MakeError(StatusCode::kAborted, "operation {} has ended with {:?}", operation.id(),
                          operation.error());
    }
    co_await SleepFor(cluster_.GetClientClock(), kPollInterval);
  }
}

Task<Status> OperationFixture::SplitShard(int shard_index) {
  proto::OperationSpec spec;
  spec.set_kind(proto::OPERATION_KIND_SPLIT_SHARD);
  spec.add_shard_ids((co_await FetchStatus()).topology().shards(shard_index).id());
  co_return co_await RunOperation(std::move(spec));
}

Task<Status> OperationFixture::MergeFirstShards() {
  const proto::Topology topology = (co_await FetchStatus()).topology();
  proto::OperationSpec spec;
  spec.set_kind(proto::OPERATION_KIND_MERGE_SHARDS);
  for (const int index : {0, 1}) spec.add_shard_ids(topology.shards(index).id());
  co_return co_await RunOperation(std::move(spec));
}

Task<Status> OperationFixture::ReplaceNode(const Server& node) {
  proto::OperationSpec spec;
  spec.set_kind(proto::OPERATION_KIND_REPLACE_NODE);
  spec.set_node_name(node.GetName());
  spec.set_target_node_name(GetRackPeer(node).GetName());
  return RunOperation(std::move(spec));
}

Server& OperationFixture::GetRackPeer(const Server& node) {
  return **std::ranges::find_if(cluster_.GetNodes(), [&](const Server* other) {
    return other != &node && other->rack == node.rack;
  });
}

}  // namespace waybill
