#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "health/stop_check.h"
#include "rpc/rpc_client.h"

namespace waybill {

// A coordinator measures this gauge at each scrape. Its only label is the member's endpoint.
inline constexpr std::string_view kEtcdMemberUpMetricName = "waybill_etcd_member_up";

// Returns why the stop would end writes, or nothing if it is safe. status may be two seconds old,
// in which the caller may have stopped other processes. So this first calls each process that must
// remain, at its advertised address, and has the remaining replicas and etcd members check
// their disks and links. That takes about 6 s if the stop includes the leader of etcd.
Task<StatusOr<std::vector<std::string>>> CheckStop(Clock& clock, RpcClient& rpc,
                                                   proto::ClusterStatusResponse status,
                                                   StopRequest request);

}  // namespace waybill
