// Waits for the processes of a cluster. Each wait ends early if check_progress, which is
// called periodically, returns an error. The status comes from the coordinators, so no wait needs
// an API key.
#pragma once

#include <functional>

#include "cli/local/layout.h"
#include "proto/coordinator.pb.h"
#include "runtime/clock.h"
#include "runtime/tls_context.h"

namespace waybill {

struct FleetProcess;
using CoordinatorAddresses = std::vector<std::string>;

struct ReadinessOptions {
  Duration timeout;
  std::function<Status()> check_progress;
  std::shared_ptr<TlsContext> tls;  // Of a coordinator. Null: plaintext.
};

// Waits until every etcd member is a healthy voter and a coordinator answers. Returns the nodes of
// layout that the cluster has forgotten. Fails at once if etcd has lost the log.
StatusOr<std::vector<LocalProcess>> WaitForCoordinators(const ClusterLayout& layout,
                                                        const ReadinessOptions& options);

// Waits until a coordinator answers.
StatusOr<proto::ClusterStatusResponse> WaitForStatus(const CoordinatorAddresses& coordinators,
                                                     const ReadinessOptions& options);

// Waits until each of processes serves in a run that began after topology_version.
Status WaitForRestart(const CoordinatorAddresses& coordinators,
                      std::span<const FleetProcess> processes, LogIndex topology_version,
                      const ReadinessOptions& options);

// Waits until each of nodes is ready, and the coordinators have its heartbeat.
Status WaitForNodes(const ClusterLayout& layout, std::span<const LocalProcess> nodes,
                    const ReadinessOptions& options);

// Waits until the cluster is healthy, apart from replicas that are seeding or leaving.
Status WaitForShards(const CoordinatorAddresses& coordinators, const ReadinessOptions& options);

}  // namespace waybill
