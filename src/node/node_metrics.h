#pragma once

#include "metrics/metric_set.h"
#include "replica/replica_set.h"

namespace waybill {

// The metrics of a registered node's store and replicas.
void AddStorageMetrics(const NodeContext& context, const ReplicaSet& replicas, MetricSet& metrics);

}  // namespace waybill
