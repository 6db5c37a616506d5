// A replica's answers to the requests of an OrderRestorer.
#pragma once

#include "proto/repair.pb.h"
#include "replica/replica_set.h"

namespace waybill {

Task<StatusOr<proto::CompareOrderResponse>> CompareStoredOrder(const NodeContext& context,
                                                               ReplicaSet& replicas,
                                                               proto::CompareOrderRequest request);

Task<StatusOr<proto::ListTiesResponse>> ListStoredTies(const NodeContext& context,
                                                       ReplicaSet& replicas,
                                                       proto::ListTiesRequest request);

Task<StatusOr<proto::LowerOrderResponse>> LowerStoredOrder(const NodeContext& context,
                                                           ReplicaSet& replicas,
                                                           proto::LowerOrderRequest request);

// Repeats Merger::ApplyReorders on the replica of hash_range until it has finished.
Task<Status> ApplyAllReorders(ReplicaSet& replicas, HashRange hash_range);

}  // namespace waybill
