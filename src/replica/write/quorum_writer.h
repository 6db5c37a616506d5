// A prototype of writes without a writer: any node builds a part, all three replicas check and sync
// it, and that node commits it with the first two votes. It is unsafe beside faults, operations and
// the writer's own parts: see journal/any-two-replicas.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>
#include <vector>

#include "replica/replica_set.h"

namespace waybill {

class QuorumWriter {
 public:
  using Responses = std::vector<std::optional<proto::WriteResponse>>;

  // context is empty until the node has started.
  QuorumWriter(std::optional<NodeContext>& context, ReplicaSet& replicas,
               CoordinatorClient& coordinators)
      : context_(context), replicas_(replicas), coordinators_(coordinators) {}

  void AddMethods(RpcServer& server);

  // Makes one commit call for all requests. One without a response must go to its shard's writer.
  Task<Responses> WriteParts(std::vector<proto::WriteRequest> requests);

 private:
  struct Proposal {
    std::optional<proto::CommitRequest> commit;  // Set once it has a quorum.
    proto::WriteResponse response;
  };

  Task<> ProposePart(proto::WriteRequest request, Proposal& proposal);
  HolderVote RequestVote(Task<StatusOr<proto::HoldResponse>> call);
  Task<StatusOr<proto::HoldResponse>> HandleProposal(proto::ReplicateRequest request);
  // Fails if this replica has accepted one of the rows in another part, or stores it.
  Task<Status> CheckRowsAreNew(ShardState& state, const std::shared_ptr<const Part>& part);

  std::optional<NodeContext>& context_;
  ReplicaSet& replicas_;
  CoordinatorClient& coordinators_;
  LogIndex known_index_ = 0;
  // The rows of the recently accepted parts, which the manifest may not list yet.
  absl::flat_hash_set<uint64_t> pending_digests_;
  std::deque<std::pair<TimePoint, uint64_t>> digest_expiries_;
  TaskScope votes_;
};

}  // namespace waybill
