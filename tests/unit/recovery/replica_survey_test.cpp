#include "recovery/replica_survey.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "manifest/placement.h"
#include "rpc/rpc_server.h"
#include "simulation/world/world.h"
#include "unit/manifest/request_factory.h"

namespace waybill {
namespace {

constexpr int kShardCount = 4;

// A node that answers slowly, and counts the requests that it holds at once.
struct SlowNode {
  Task<StatusOr<proto::SurveyReplicaResponse>> HandleSurvey() {
    max_request_count = std::max(max_request_count, ++request_count);
    co_await SleepFor(clock, 1s);
    --request_count;
    co_return proto::SurveyReplicaResponse();
  }

  Clock& clock;
  int request_count = 0;
  int max_request_count = 0;
};

TEST(ReplicaSurveyTest, SurveysTheShardsConcurrently) {
  proto::Topology message = PlanTopology(MakeInitRequest(kShardCount, 3)).value();
  message.mutable_processes(0)->set_rpc_address("node:1");
  const NodeId node_id = message.processes(0).id();
  for (proto::Shard& shard : *message.mutable_shards()) {
    shard.add_restoring_replica_ids(FindAssignment(shard, node_id)->replica_id());
  }
  World world(1);
  Runtime& node_runtime = world.AddProcess("node").GetRuntime();
  SlowNode node{node_runtime.clock};
  RpcServer server(node_runtime);
  server.SetIdentity(message.cluster_id(), node_id);
  server.AddMethod(kSurveyReplicaMethod,
                   [&node](const proto::SurveyReplicaRequest&) { return node.HandleSurvey(); });
  ASSERT_EQ(server.Listen("node:1"), OkStatus());

  Runtime& runtime = world.AddProcess("operator").GetRuntime();
  RpcClient rpc(runtime);
  ReplicaSurvey survey(runtime.clock, rpc, 10s);
  const Topology topology(message);
  EXPECT_EQ(world.RunTask(survey.PlanManifests(topology, {})).status(), OkStatus());
  EXPECT_EQ(node.max_request_count, kShardCount);
}

}  // namespace
}  // namespace waybill
