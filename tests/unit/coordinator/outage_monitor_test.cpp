#include "coordinator/operations/outage_monitor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/coordinator/operation_model.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// With the default rebuild delay of 30 minutes.
class OutageMonitorTest : public testing::Test {
 protected:
  const std::vector<NodeId>& ObserveAt(Duration time, const OperationModel& model) {
    monitor_.ObserveNodes(model.GetTopology(), TimePoint(time), [&](const proto::Process& node) {
      if (model.down_ids.contains(node.id())) return NodeAvailability::kDown;
      return unreliable_ids_.contains(node.id()) ? NodeAvailability::kUnreliable
                                                 : NodeAvailability::kUp;
    });
    return monitor_.GetLostNodeIds();
  }

  OutageMonitor monitor_;
  std::set<NodeId> unreliable_ids_;
};

TEST_F(OutageMonitorTest, UnreliableNodeSuspendsOnlyItsOwnRebuild) {
  OperationModel model(2, 6, 0);
  model.down_ids = {1};
  unreliable_ids_ = {4};
  EXPECT_THAT(ObserveAt(0min, model), IsEmpty());
  EXPECT_THAT(ObserveAt(30min, model), ElementsAre(1));
  model.down_ids.clear();
  EXPECT_THAT(ObserveAt(31min, model), IsEmpty());
  EXPECT_THAT(ObserveAt(61min, model), ElementsAre(4));
}

TEST_F(OutageMonitorTest, UnreliableNodesOfOneRackAreRebuiltInTurn) {
  OperationModel model(2, 6, 0);
  unreliable_ids_ = {4};
  EXPECT_THAT(ObserveAt(0min, model), IsEmpty());
  unreliable_ids_ = {1, 4};
  EXPECT_THAT(ObserveAt(10min, model), IsEmpty());
  EXPECT_THAT(ObserveAt(30min, model), ElementsAre(4));
  EXPECT_THAT(ObserveAt(60min, model), ElementsAre(4));
}

TEST_F(OutageMonitorTest, CountsOnlyUninterruptedDowntime) {
  OperationModel model(4, 12, 0);
  model.down_ids = {1, 2};
  EXPECT_THAT(ObserveAt(0min, model), IsEmpty());
  model.down_ids = {1};
  EXPECT_THAT(ObserveAt(29min, model), IsEmpty());
  model.down_ids = {1, 2};
  EXPECT_THAT(ObserveAt(30min, model), ElementsAre(1));
  EXPECT_THAT(ObserveAt(60min, model), ElementsAre(1, 2));
}

TEST_F(OutageMonitorTest, SuspendsForARackOfAnySizeAndThenRestartsTheDelay) {
  for (const uint32_t shard_count : {2, 4, 48}) {
    OperationModel model(shard_count, 3 * shard_count, 3);
    for (NodeId id = 1; id <= 3 * shard_count; id += 3) model.down_ids.insert(id);
    EXPECT_THAT(ObserveAt(0min, model), IsEmpty());
    EXPECT_THAT(ObserveAt(100min, model), IsEmpty());
    EXPECT_THAT(monitor_.GetSuspensionReason(), HasSubstr(R"(in rack "rack-1")"));
    model.down_ids = {1};
    EXPECT_THAT(ObserveAt(101min, model), IsEmpty());
    EXPECT_THAT(ObserveAt(130min, model), IsEmpty());
    EXPECT_THAT(ObserveAt(131min, model), ElementsAre(1));
    EXPECT_EQ(monitor_.GetSuspensionReason(), "");
  }
}

TEST_F(OutageMonitorTest, SuspendsForManyNodesOnAnyRacksButIgnoresEmptyOnes) {
  OperationModel model(4, 12, 3);
  model.down_ids = {1, 2, 13, 14, 15};
  ObserveAt(0min, model);
  EXPECT_EQ(monitor_.GetSuspensionReason(), "");
  model.down_ids.insert(3);
  EXPECT_THAT(ObserveAt(60min, model), IsEmpty());
  EXPECT_THAT(monitor_.GetSuspensionReason(), HasSubstr("3 of the 12 nodes"));
}

TEST_F(OutageMonitorTest, SuspendsInMaintenanceModeExceptForDrainedNodes) {
  OperationModel model(1, 3, 1);
  model.RunOperation(MakeSpec(proto::OPERATION_KIND_DRAIN_NODE, {}, 4));
  proto::Settings settings;
  settings.set_is_maintenance_mode(true);
  model.UpdateSettings(settings);
  model.down_ids = {1, 4};
  EXPECT_THAT(ObserveAt(0min, model), IsEmpty());
  EXPECT_THAT(ObserveAt(1min, model), ElementsAre(4));
  model.down_ids = {1};
  EXPECT_THAT(ObserveAt(60min, model), IsEmpty());
  EXPECT_EQ(monitor_.GetSuspensionReason(), "maintenance mode is on");
  settings.set_is_maintenance_mode(false);
  model.UpdateSettings(settings);
  EXPECT_THAT(ObserveAt(61min, model), IsEmpty());
  EXPECT_THAT(ObserveAt(91min, model), ElementsAre(1));
}

}  // namespace
}  // namespace waybill
