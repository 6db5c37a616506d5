#pragma once

#include "replica/peers/peer_group.h"

namespace waybill {

// Serves a replica's copies of parts, from its store or its quarantine. It keeps no state between
// requests, and pins a file only for one read, so a slow recipient costs it no disk space.
class PartDonor {
 public:
  PartDonor(NodeContext& context, ShardState& state, PeerGroup& peers)
      : context_(context), state_(state), peers_(peers) {}

  // Paces a bulk request, and reads what it asks for. Fails with the error of the read.
  Task<Status> FillResponse(proto::FetchPartRequest request, proto::FetchPartResponse& response);
  // Without pacing. An empty result means that this replica has no readable copy.
  Task<StatusOr<std::string>> ReadChunk(proto::FetchPartRequest request);
  // Without a quorum nothing is paced, because writes wait for the recipient to catch up.
  bool HasQuorum() const;

 private:
  NodeContext& context_;
  ShardState& state_;
  PeerGroup& peers_;
};

}  // namespace waybill
