#include "health/stage_latencies.h"

#include <algorithm>

#include "runtime/latency_estimate.h"

namespace waybill {
namespace {

Duration SumCommonStages(proto::StageLatencies latencies, const proto::StageLatencies& other) {
  if (other.network_us() == 0) latencies.clear_network_us();
  if (other.disk_us() == 0) latencies.clear_disk_us();
  if (other.etcd_us() == 0) latencies.clear_etcd_us();
  return GetTotalLatency(latencies);
}

}  // namespace

// etcd_us includes a round trip.
Duration GetTotalLatency(const proto::StageLatencies& latencies) {
  return std::max(latencies.network_us(), latencies.etcd_us()) * 1us + latencies.disk_us() * 1us;
}

bool IsClearlySlower(const proto::StageLatencies& latencies,
                     const proto::StageLatencies& alternative) {
  return IsClearlySlower(SumCommonStages(latencies, alternative),
                         SumCommonStages(alternative, latencies));
}

}  // namespace waybill
