#include "gateway/cluster_metrics.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "metrics/prometheus_text.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

std::vector<std::string> ListInstances(const proto::Topology& topology, const std::string& scope) {
  std::vector<std::string> names;
  for (const auto& target : RenderScrapeTargets(topology)) {
    if (target.at("labels").at("scope") == scope)
      names.push_back(target.at("labels").at("instance"));
  }
  return names;
}

std::string FormatClusterMetrics(const proto::ClusterStatusResponse& status) {
  MetricSet metrics;
  AddClusterMetrics(status, metrics);
  return FormatPrometheusText(metrics.GetMessage());
}

TEST(ScrapeTargetsTest, SelectsOneUndrainedNodeInEachOfThreeRacks) {
  proto::Topology topology;
  for (const char* const name : {"a1", "a2", "a3", "b1", "b2", "c1", "c2", "d1"}) {
    proto::Process& node = *topology.add_processes();
    node.set_id(topology.processes_size());
    node.set_role(proto::ROLE_NODE);
    node.set_name(name);
    node.set_rack(std::string(name, 1));
    node.set_http_url("https://[::1]:7400");
  }
  topology.add_drained_node_ids(1);
  topology.mutable_processes(3)->set_role(proto::ROLE_REMOVED);
  topology.mutable_processes(5)->clear_http_url();  // It has never registered.
  EXPECT_THAT(ListInstances(topology, "node"), ElementsAre("a1", "a2", "a3", "b2", "c2", "d1"));
  EXPECT_THAT(ListInstances(topology, "cluster"), ElementsAre("a2", "b2", "c2"));
  const auto target = RenderScrapeTargets(topology).at(0);
  EXPECT_EQ(target.at("targets").dump(), R"(["[::1]:7400"])");
  EXPECT_EQ(target.at("labels").at("__scheme__"), "https");
}

TEST(ClusterMetricsTest, ReportsTheLastFailureAndTheLastSuccessfulBackup) {
  proto::ClusterStatusResponse status;
  for (const proto::OperationState state :
       {proto::OPERATION_STATE_DONE, proto::OPERATION_STATE_DONE, proto::OPERATION_STATE_FAILED,
        proto::OPERATION_STATE_RUNNING}) {
    proto::Operation& operation = *status.add_operations()->mutable_operation();
    operation.mutable_spec()->set_kind(proto::OPERATION_KIND_BACKUP);
    operation.set_state(state);
    operation.set_start_time_us(status.operations_size() * 10'000'000);
    operation.set_finish_time_us(operation.start_time_us() + 5'000'000);
  }
  const std::string text = FormatClusterMetrics(status);
  EXPECT_THAT(text, HasSubstr("\nwaybill_backup_last_success_timestamp_seconds 20\n"));
  EXPECT_THAT(text, HasSubstr("\nwaybill_cluster_operation_last_failure_timestamp_seconds 35\n"));
  EXPECT_THAT(text, HasSubstr("\nwaybill_cluster_operations{state=\"done\"} 2\n"));

  // The nodes know no operations, and a count of 0 would be wrong.
  status.set_coordinator_error("no coordinator answered");
  EXPECT_THAT(FormatClusterMetrics(status), Not(HasSubstr("waybill_cluster_operations")));
}

}  // namespace
}  // namespace waybill
