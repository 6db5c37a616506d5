#pragma once

#include "replica/snapshot_provider.h"
#include "rpc/rpc_server.h"

namespace waybill {

// Serves the timeline, latest, count and export procedures from a node's replicas.
class QueryService {
 public:
  QueryService(Runtime& runtime, SnapshotProvider& snapshots);

  void AddMethods(RpcServer& server);
};

}  // namespace waybill
