// The calls by which a relay combines the writes and the commits of a group of shards.
#pragma once

#include "coordinator_client/coordinator_client.h"
#include "manifest/topology.h"
#include "proto/relay.pb.h"

namespace waybill {

inline constexpr Feature kRelayFeature{"relays", 4};

inline constexpr Duration kMinRelayTick = 5ms;

inline constexpr Method<proto::RelayWriteRequest, proto::RelayWriteResponse> kRelayWriteMethod{760};
inline constexpr Method<proto::RelayCommitRequest, proto::CommitResponse> kRelayCommitMethod{761};
inline constexpr Method<proto::CommitGroupRequest, proto::CommitGroupResponse> kCommitGroupMethod{
    762};

// The way of one commit to the coordinators.
struct CommitRoute {
  NodeId relay_node_id = 0;  // 0: direct.
  uint64_t relay_tick = 0;   // As in proto::RelayCommitRequest.
  Duration hedge_delay{};    // After this, the commit is also sent directly.
};

// Also sends request directly if the relay fails or is late, so an error is always a coordinator's.
Task<StatusOr<proto::CommitResponse>> CallCommit(Clock& clock, RpcClient& rpc,
                                                 CoordinatorClient& coordinators,
                                                 const Topology& topology, CommitRoute route,
                                                 proto::CommitRequest request);

}  // namespace waybill
