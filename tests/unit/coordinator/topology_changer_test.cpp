#include "coordinator/topology_changer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "common/log.h"
#include "manifest/placement.h"
#include "rpc/rpc_server.h"
#include "simulation/world/simulated_log.h"
#include "unit/manifest/command_factory.h"
#include "unit/manifest/request_factory.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The parts of a coordinator that append.
struct AppenderHost {
  AppenderHost(SimulatedLogStore& store, SimulatedProcess& process)
      : log(store, process),
        rpc(process.GetRuntime()),
        follower(process.GetRuntime(), log, 8,
                 {.on_topology_change = [] {},
                  .on_divergence = [] { ADD_FAILURE() << "the log has diverged"; },
                  .on_fatal_error = [](const Status& error) { ADD_FAILURE() << error; }}),
        appender(process.GetRuntime(), log, follower, {.advertised_address = process.GetName()}),
        changer(follower.GetState(), appender, rpc) {
    appender.Start();
  }

  SimulatedLog log;
  RpcClient rpc;
  LogFollower follower;
  Appender appender;
  TopologyChanger changer;
};

// Records the coordinator's calls.
struct FakeNode {
  FakeNode(SimulatedProcess& process, const ClusterState& state)
      : process(process), state(state), server(process.GetRuntime()) {
    server.AddMethod(kPauseCommitsMethod,
                     [this](const auto& request) { return HandlePause(request.shard_id()); });
    server.AddMethod(kAnnounceTopologyMethod, [this](const auto& request) {
      return HandleAnnouncement(request.topology_version());
    });
    server.AddMethod(kReportEndedRunMethod, [this](const auto& evidence) {
      return HandleEvidence(evidence.positions(0).index());
    });
    EXPECT_EQ(server.Listen(process.GetName() + ":1"), OkStatus());
  }

  Task<StatusOr<proto::PauseCommitsResponse>> HandlePause(ShardId shard_id) {
    co_await SleepFor(process.GetRuntime().clock, pause_delay);
    if (!state.IsReplaced(shard_id)) paused_shard_ids.push_back(shard_id);
    co_return proto::PauseCommitsResponse();
  }
  Task<StatusOr<proto::AnnounceTopologyResponse>> HandleAnnouncement(LogIndex version) {
    announced_versions.push_back(version);
    co_return proto::AnnounceTopologyResponse();
  }
  Task<StatusOr<proto::ReportEndedRunResponse>> HandleEvidence(LogIndex index) {
    co_await SleepFor(process.GetRuntime().clock, storage_delay);
    CO_RETURN_IF_ERROR(storage_error);
    witnessed_index = index;
    proto::ReportEndedRunResponse response;
    response.set_is_stored(is_upgraded);
    co_return response;
  }

  SimulatedProcess& process;
  const ClusterState& state;
  Duration pause_delay = 20ms;
  std::vector<ShardId> paused_shard_ids;  // Those that were paused before their cutover.
  std::vector<LogIndex> announced_versions;
  Duration storage_delay = 1ms;
  Status storage_error;
  bool is_upgraded = true;
  LogIndex witnessed_index = 0;
  RpcServer server;
};

// Two shards on nodes 1 to 3, and the spare node 4.
class TopologyChangerTest : public testing::Test {
 protected:
  TopologyChangerTest() {
    SetLogLevel(LogLevel::kOff);
    world_.RunFor(1s);
    AppendRecord(host_, [](RecordBuilder& builder) {
      builder.AddInitialTopology(*PlanTopology(MakeInitRequest(2, 3)));
      return true;
    });
    for (NodeId node_id = 1; node_id <= 4; ++node_id) {
      nodes_.emplace_back(world_.AddProcess(MakeNodeName(node_id)), host_.follower.GetState());
      const auto request = MakeRegisterRequest(GetTopology(), MakeNodeName(node_id));
      AppendRecord(host_,
                   [&](RecordBuilder& builder) { return **builder.AddRegistration(request); });
    }
  }

  const Topology& GetTopology() const { return *host_.follower.GetState().GetTopology(); }
  void AppendRecord(AppenderHost& host, Command command) {
    ASSERT_EQ(world_.RunTask(host.appender.SubmitCommand(Urgency::kImmediate, command)),
              OkStatus());
  }
  Status SubmitChange(proto::ShardChangeKind kind, ShardId shard_id, NodeId node_id = 0) {
    const auto command = MakeShardCommand(GetTopology(), kind, shard_id, node_id);
    const Status status = world_.RunTask(host_.changer.SubmitCommand(command)).status();
    world_.RunFor(1s);
    return status;
  }

  World world_{1};
  SimulatedLogStore store_{world_};
  AppenderHost host_{store_, world_.AddProcess("first")};
  std::deque<FakeNode> nodes_;
};

TEST_F(TopologyChangerTest, CutoverFollowsThePausesAndPrecedesTheAnnouncements) {
  ASSERT_EQ(SubmitChange(proto::SHARD_CHANGE_KIND_MERGE, 1), OkStatus());
  for (const int index : {0, 1, 2}) {
    // The second round renews the pause of the shard that answered first.
    EXPECT_THAT(nodes_[index].paused_shard_ids, testing::UnorderedElementsAre(1, 2, 1, 2));
    EXPECT_THAT(nodes_[index].announced_versions, ElementsAre(GetTopology().GetVersion()));
  }
  EXPECT_THAT(nodes_[3].announced_versions, IsEmpty());
}

TEST_F(TopologyChangerTest, OneRunningNodeWitnessesAnOperation) {
  for (const int index : {0, 1, 2}) nodes_[index].process.Pause();
  ASSERT_EQ(world_.RunTask(host_.changer.SubmitCommand(MakeOperationCommand(7))).status(),
            OkStatus());
  EXPECT_EQ(world_.RunTask(host_.changer.AnnouncePosition()), OkStatus());
  EXPECT_EQ(nodes_[3].witnessed_index, host_.follower.GetState().GetIndex());
}

TEST_F(TopologyChangerTest, ReplyOfAnOlderNodeDoesNotEndTheWaitForAWitness) {
  for (const int index : {0, 1, 2}) nodes_[index].is_upgraded = false;
  nodes_[3].storage_delay = 1s;
  EXPECT_EQ(world_.RunTask(host_.changer.AnnouncePosition()), OkStatus());
  EXPECT_EQ(nodes_[3].witnessed_index, GetTopology().GetVersion());
}

TEST_F(TopologyChangerTest, AnnouncementFailsOnlyIfNoDiskStoresIt) {
  for (FakeNode& node : nodes_) node.storage_error = absl::ResourceExhaustedError("hung disk");
  EXPECT_EQ(world_.RunTask(host_.changer.AnnouncePosition()).code(), StatusCode::kUnavailable);
  nodes_[3].storage_error = OkStatus();
  EXPECT_EQ(world_.RunTask(host_.changer.AnnouncePosition()), OkStatus());
}

TEST_F(TopologyChangerTest, SlowAndCrashedNodesDoNotPreventACutover) {
  nodes_[0].pause_delay = 500ms;
  nodes_[1].process.Crash();
  ASSERT_EQ(SubmitChange(proto::SHARD_CHANGE_KIND_SPLIT, 2), OkStatus());
  EXPECT_THAT(nodes_[0].paused_shard_ids, IsEmpty());
  EXPECT_THAT(nodes_[2].paused_shard_ids, ElementsAre(2));
}

TEST_F(TopologyChangerTest, AddedAndReleasedReplicasAreToldWithoutAPause) {
  ASSERT_EQ(SubmitChange(proto::SHARD_CHANGE_KIND_ADD, 1, 4), OkStatus());
  const LogIndex add_version = GetTopology().GetVersion();
  ASSERT_EQ(SubmitChange(proto::SHARD_CHANGE_KIND_RELEASE, 1, 4), OkStatus());
  for (const FakeNode& node : nodes_) {
    EXPECT_THAT(node.announced_versions, ElementsAre(add_version, GetTopology().GetVersion()));
    EXPECT_THAT(node.paused_shard_ids, IsEmpty());
  }
}

TEST_F(TopologyChangerTest, RefusedCutoverCallsNoNode) {
  EXPECT_EQ(SubmitChange(proto::SHARD_CHANGE_KIND_MERGE, 2).code(), StatusCode::kInvalidArgument);
  for (const FakeNode& node : nodes_) {
    EXPECT_THAT(node.paused_shard_ids, IsEmpty());
    EXPECT_THAT(node.announced_versions, IsEmpty());
  }
}

TEST_F(TopologyChangerTest, FormerAppenderChangesNothing) {
  AppenderHost other(store_, world_.AddProcess("second"));
  world_.RunFor(1s);
  AppendRecord(other, [](RecordBuilder&) { return true; });
  // At first it has not noticed the takeover.
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(SubmitChange(proto::SHARD_CHANGE_KIND_ADD, 1, 4).code(), StatusCode::kUnavailable);
  }
  EXPECT_TRUE(other.appender.IsActive());
  EXPECT_EQ(GetTopology().FindShard(1)->replicas_size(), 3);
}

}  // namespace
}  // namespace waybill
