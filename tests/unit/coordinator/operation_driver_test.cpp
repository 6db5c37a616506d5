#include <gmock/gmock.h>

#include <array>

#include "coordinator_client/process_probe.h"
#include "coordinator_client/stop_survey.h"
#include "rpc/rpc_server.h"
#include "unit/coordinator/coordinator_fixture.h"
#include "unit/coordinator/operation_model.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum proto::OperationKind;
using enum proto::OperationState;

constexpr NodeId kSpareNumber = 4;
constexpr uint64_t kSeedBytesPerReport = 1000;

// Two shards on nodes 1 to 3, and a spare node in the rack of node 1.
class OperationDriverTest : public CoordinatorFixture {
 protected:
  void SetUp() override {
    StartCluster();
    proto::RegisterRequest request = MakeRegisterRequest(*topology_, MakeNodeName(kSpareNumber));
    request.mutable_process()->set_rack("rack-1");
    ASSERT_TRUE(CallAny(kRegisterMethod, request).ok());
    for (const NodeId number : {1, 2, 3, 4}) tasks_.Spawn(RunNode(MakeNodeName(number)));
    world_.RunFor(1s);
  }
  void TearDown() override { tasks_.CancelTasks(); }

  Task<> RunNode(std::string name) {
    uint64_t copied_byte_count = 0;
    while (true) {
      const proto::Process& process = *log_state_.GetTopology()->FindProcessByName(name);
      proto::SyncRequest request;
      request.mutable_sender()->set_node_id(process.id());
      request.mutable_sender()->set_incarnation(process.incarnation());
      *request.mutable_reports() = MakeReports(log_state_, process.id(), are_seeds_finished_);
      for (proto::ReplicaReport& report : *request.mutable_reports()) {
        if (report.is_caught_up()) continue;
        report.set_copied_byte_count(copied_byte_count += kSeedBytesPerReport);
        report.set_missing_byte_count(7);
      }
      if (!down_ids_.contains(process.id())) {
        (co_await client_.Call(kSyncMethod, request)).IgnoreError();
      }
      co_await SleepFor(node_process_.GetRuntime().clock, 200ms);
    }
  }

  Task<StatusOr<proto::NodeStatusResponse>> ReportStatus(NodeId id) {
    proto::NodeStatusResponse response;
    *response.mutable_reports() = MakeReports(log_state_, id, are_seeds_finished_);
    co_return response;
  }

  std::unique_ptr<RpcServer> StartStatusServer(NodeId id) {
    auto server = std::make_unique<RpcServer>(node_process_.GetRuntime());
    server->AddMethod(kNodeStatusMethod, [this, id](const auto&) { return ReportStatus(id); });
    server->AddMethod(kCheckNodeMethod, [](auto) -> Task<StatusOr<proto::CheckNodeResponse>> {
      co_return proto::CheckNodeResponse();
    });
    identities_[id].set_registration_nonce(
        log_state_.GetTopology()->FindProcess(id)->registration_nonce());
    AddIdentifyMethod(*server, identities_[id]);
    EXPECT_EQ(server->Listen(MakeNodeName(id) + ":1"), OkStatus());
    return server;
  }

  static proto::SubmitOperationRequest MakeReplacement(uint64_t request_id) {
    proto::SubmitOperationRequest request;
    request.set_request_id(request_id);
    *request.mutable_spec() = MakeSpec(OPERATION_KIND_REPLACE_NODE, {}, 1, kSpareNumber);
    return request;
  }

  Task<> SubmitReplacement(uint64_t request_id, std::vector<uint64_t>& operation_ids) {
    const auto response =
        co_await client_.Call(kSubmitOperationMethod, MakeReplacement(request_id));
    operation_ids.push_back(response.value().status().operation().id());
  }

  void SetRebuildDelay(uint64_t delay_ms) {
    proto::UpdateSettingsRequest request;
    request.mutable_changes()->set_rebuild_delay_ms(delay_ms);
    const auto response = CallHost(GetFollower(), kUpdateSettingsMethod, request);
    ASSERT_EQ(response.status(), OkStatus());
    EXPECT_EQ(response->settings().rebuild_delay_ms(), delay_ms);
    EXPECT_EQ(response->settings().max_concurrent_seeds(), Settings().max_concurrent_seeds);
  }

  void CancelOperation(uint64_t id) {
    proto::CancelOperationRequest request;
    request.set_operation_id(id);
    ASSERT_EQ(CallHost(GetFollower(), kCancelOperationMethod, request).status(), OkStatus());
  }

  bool WaitForState(uint64_t id, proto::OperationState state) {
    const auto& operations = log_state_.GetOperations();
    return world_.RunUntil(
        [&] { return operations.contains(id) && operations.at(id).state() == state; }, 30s);
  }

  proto::ClusterStatusResponse GetStatus() { return CallAny(kClusterStatusMethod, {}).value(); }

  std::vector<double> ListLoads() {
    std::vector<double> loads;
    const proto::ClusterStatusResponse status = GetStatus();
    for (const proto::NodeStatus& node : status.nodes()) loads.push_back(node.load());
    return loads;
  }

  std::set<NodeId> down_ids_;
  std::map<NodeId, proto::IdentifyProcessResponse> identities_;
  bool are_seeds_finished_ = false;
};

TEST_F(OperationDriverTest, ChangesNothingInADryRun) {
  proto::SubmitOperationRequest request = MakeReplacement(1);
  request.set_is_dry_run(true);
  const proto::OperationStatus plan = CallAny(kSubmitOperationMethod, request).value().status();
  EXPECT_EQ(plan.operation().id(), 0);
  EXPECT_THAT(plan.step_descriptions(), ElementsAre("move shard 1 from node-1 to node-4",
                                                    "move shard 2 from node-1 to node-4"));
  EXPECT_THAT(GetStatus().operations(), IsEmpty());
  EXPECT_THAT(GetStatus().topology().drained_node_ids(), IsEmpty());
}

TEST_F(OperationDriverTest, StartsOneOperationForRepeatedRequests) {
  std::vector<uint64_t> ids;
  for (const uint64_t request_id : {7, 7, 8, 9}) tasks_.Spawn(SubmitReplacement(request_id, ids));
  are_seeds_finished_ = true;
  ASSERT_TRUE(WaitForState(1, OPERATION_STATE_DONE));
  const uint64_t request_id = log_state_.GetOperations().at(1).request_id();
  world_.RunTask(SubmitReplacement(request_id, ids));
  EXPECT_THAT(ids, ElementsAre(1, 1, 1, 1, 1));

  proto::SubmitOperationRequest request = MakeReplacement(request_id);
  *request.mutable_spec() = MakeSpec(OPERATION_KIND_REBALANCE);
  EXPECT_EQ(CallAny(kSubmitOperationMethod, request).status().code(), StatusCode::kInvalidArgument);
}

TEST_F(OperationDriverTest, ReportsProgressAndContinuesOnAnotherCoordinator) {
  ASSERT_TRUE(CallHost(GetFollower(), kSubmitOperationMethod, MakeReplacement(1)).ok());
  world_.RunFor(5s);
  const proto::OperationStatus status = GetStatus().operations(0);
  EXPECT_EQ(status.activity(), "copying shard 1 to node-4");
  EXPECT_GT(status.copied_byte_count(), 15 * kSeedBytesPerReport);
  EXPECT_EQ(status.remaining_byte_count(), 7);
  EXPECT_NEAR(status.bytes_per_second(), 4.5 * kSeedBytesPerReport, kSeedBytesPerReport);

  CrashCoordinator(GetAppender());
  are_seeds_finished_ = true;
  ASSERT_TRUE(WaitForState(1, OPERATION_STATE_DONE));
  EXPECT_THAT(ListLoads(), ElementsAre(0, 1, 1, 1));
}

TEST_F(OperationDriverTest, RestartsTheRebuildDelayAfterATakeoverAndACancellation) {
  SetRebuildDelay(10'000);
  down_ids_ = {1};
  world_.RunFor(9s);
  Host& first_appender = GetAppender();
  CrashCoordinator(first_appender);
  world_.RunFor(9s);
  StartCoordinator(first_appender);
  EXPECT_THAT(log_state_.GetOperations(), IsEmpty());
  ASSERT_TRUE(WaitForState(1, OPERATION_STATE_RUNNING));
  EXPECT_EQ(log_state_.GetOperations().at(1).spec().kind(), OPERATION_KIND_REBUILD_NODE);

  world_.RunFor(2s);
  CancelOperation(1);
  ASSERT_TRUE(WaitForState(1, OPERATION_STATE_CANCELLED));
  world_.RunFor(9s);
  EXPECT_EQ(log_state_.GetOperations().size(), 1);
  are_seeds_finished_ = true;
  ASSERT_TRUE(WaitForState(2, OPERATION_STATE_DONE));
  EXPECT_EQ(ListLoads().front(), 0);
}

TEST_F(OperationDriverTest, SaysWhyANodeCannotBeRebuiltOrStopped) {
  SetRebuildDelay(3000);
  down_ids_ = {2};
  world_.RunFor(10s);
  EXPECT_THAT(GetStatus().rebuild_suspension_reason(),
              HasSubstr(R"(cannot rebuild node "node-2")"));
  const auto list_stop_reasons = [this](proto::ClusterStatusResponse status) {
    Clock& clock = node_process_.GetRuntime().clock;
    return world_.RunTask(CheckStop(clock, rpc_, std::move(status), {.names = {"node-1"}})).value();
  };
  EXPECT_EQ(list_stop_reasons(CallHost(GetFollower(), kClusterStatusMethod, {}).value()).size(), 2);

  down_ids_.clear();
  world_.RunFor(2s);
  EXPECT_EQ(GetStatus().rebuild_suspension_reason(), "");
  // The fixture's nodes send heartbeats, but answer no call.
  EXPECT_EQ(list_stop_reasons(GetStatus()).size(), 2);
  const std::array servers = {StartStatusServer(2), StartStatusServer(3)};
  EXPECT_THAT(list_stop_reasons(GetStatus()), IsEmpty());
  EXPECT_THAT(log_state_.GetOperations(), IsEmpty());
}

TEST_F(OperationDriverTest, RefusesInvalidSettingsAndUnknownOperations) {
  proto::UpdateSettingsRequest request;
  request.mutable_changes()->set_max_concurrent_seeds(0);
  EXPECT_EQ(CallAny(kUpdateSettingsMethod, request).status().code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(CallAny(kCancelOperationMethod, {}).status().code(), StatusCode::kNotFound);
}

}  // namespace
}  // namespace waybill
