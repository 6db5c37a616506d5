#pragma once

#include <cstdint>
#include <functional>

#include "gateway/auth/key_lease.h"
#include "router/router.h"
#include "rpc/rpc_server.h"

namespace waybill {

// Whether more keys may have been revoked since keys than relayed can list. Its ids are sorted.
bool MayOmitRevocations(const proto::RevokedKeysResponse& relayed, const proto::KeySet& keys);

// Carries the revocations of API keys from node to node, so that they reach a node that is cut off
// from the coordinators. A revocation is permanent, so adopting one is safe whatever its source.
class RevocationRelay {
 public:
  // check_keys_are_current fails while no coordinator keeps this node's keys current.
  // store_revocations gets each newer answer, to be passed to AdoptRevocations after a restart.
  RevocationRelay(Runtime& runtime, Router& router, std::function<Status()> check_keys_are_current,
                  std::function<void(const proto::RevokedKeysResponse&)> store_revocations);

  void AdoptRevocations(proto::RevokedKeysResponse revocations);

  // Starts to answer other nodes, and to ask them whenever it is necessary. awaits_first_answer is
  // true while the node starts, until a coordinator has answered it or has failed to.
  void Start(RpcServer& server, std::function<bool()> awaits_first_answer = [] { return false; });

  // Whether another node has reported the revocation.
  bool IsRevoked(uint64_t key_id) const;
  // Whether another node has reported that the cluster has had a key.
  bool HasSeenKeys() const { return relayed_.version() > 0; }
  // Fails if the KeyLease has expired, or if the other nodes cannot list all missed revocations.
  // current_time is when the last request that a current coordinator answered was sent.
  Status CheckRevocations(TimePoint current_time) const;

 private:
  Task<StatusOr<proto::RevokedKeysResponse>> HandleRequest(proto::RevokedKeysRequest request) const;
  // From a command that reaches both this node and the coordinators.
  Task<StatusOr<proto::AddRevocationsResponse>> HandleRevocations(
      proto::RevokedKeysResponse revocations);
  // Returns false if revocations are not those of this node's cluster.
  bool AddRevocations(proto::RevokedKeysResponse revocations);
  Task<> RunPolls(std::function<bool()> awaits_first_answer);
  Task<> PollNode(proto::Process node);

  Runtime& runtime_;
  Router& router_;
  std::function<Status()> check_keys_are_current_;
  std::function<void(const proto::RevokedKeysResponse&)> store_revocations_;
  proto::RevokedKeysResponse relayed_;  // The newest answer.
  KeyLease lease_;
  TaskScope tasks_;
};

}  // namespace waybill
