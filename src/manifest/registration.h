// The rules that a registration must satisfy.
#pragma once

#include "common/status.h"
#include "manifest/topology.h"
#include "proto/coordinator.pb.h"

namespace waybill {

// Each epoch gives all replicas ids from a range of its own. A node that is absent, or that
// followed another branch of a forked log, may have a journal with any id of an earlier epoch.
inline constexpr int kReplicaIdEpochShift = 32;

// Also the highest process id.
inline constexpr size_t kMaxProcessCount = 16384;
static_assert(kMaxProcessCount < uint64_t{1} << (64 - PartId::kNodeShift));

inline constexpr size_t kMaxProcessTextSize = 255;

// Requires a name, and bounds the size of each string.
Status CheckProcessText(const proto::Process& process);

// Fails with kInvalidArgument if request is malformed, and with kFailedPrecondition if its data
// directory belongs to another cluster or holds another node's journal.
Status CheckRegisterRequest(const Topology& topology, const proto::RegisterRequest& request);

// Fails with kFailedPrecondition if a journal's replica is assigned to another node or shard, or
// was never assigned. A journal of a released replica or a replaced shard is valid.
Status CheckReplicaAssignments(const Topology& topology, const proto::RegisterRequest& request);

// Fails with kFailedPrecondition if the id, role or versions of the process contradict topology.
// The id of a data directory from an earlier epoch contradicts nothing.
Status CheckProcessIdentity(const Topology& topology, const proto::RegisterRequest& request);

// Fails with kNotFound or kInvalidArgument unless request names a removed process, or two
// registered coordinators.
Status CheckCoordinatorRemoval(const Topology& topology,
                               const proto::RemoveCoordinatorRequest& request);

}  // namespace waybill
