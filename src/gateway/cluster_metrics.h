// The cluster's state, as metrics and as the targets of Prometheus's service discovery.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "metrics/metric_set.h"
#include "proto/coordinator.pb.h"

namespace waybill {

// Its verdicts are those of RenderClusterStatus.
void AddClusterMetrics(const proto::ClusterStatusResponse& status, MetricSet& metrics);

// Lists /metrics of each node, and /metrics/cluster of one node in each of three racks. The result
// depends only on topology, so all nodes agree on it, and a failure does not change it.
nlohmann::ordered_json RenderScrapeTargets(const proto::Topology& topology);

}  // namespace waybill
