// Whether the cluster still commits after some processes have stopped together.
#pragma once

#include <string>
#include <vector>

#include "common/status.h"
#include "health/cluster_health.h"

namespace waybill {

struct StopRequest {
  // Of nodes, coordinators and etcd members. A name that two of them share selects both. An etcd
  // member may also be named by its endpoint.
  std::vector<std::string> names;
  // Each selects its nodes, its coordinators and their etcd members.
  std::vector<std::string> racks;
  // No link between the processes can be cut, so the slow check of etcd's links is omitted.
  bool is_single_machine = false;
};

// Fails with kNotFound if a name or a rack selects nothing, and kInvalidArgument if there is none.
Status CheckStopRequest(const proto::ClusterStatusResponse& status, const StopRequest& request);
// The remaining nodes and coordinators on which ListStopObstacles may rely.
std::vector<const proto::Process*> ListRequiredProcesses(const ClusterHealth& health,
                                                         const StopRequest& request);
// The remaining etcd members. Empty if request selects none.
std::vector<std::string> ListRequiredEtcdEndpoints(const proto::ClusterStatusResponse& status,
                                                   const StopRequest& request);
// Why the stop would end writes. Empty if it would not.
std::vector<std::string> ListStopObstacles(const ClusterHealth& health, const StopRequest& request);

}  // namespace waybill
