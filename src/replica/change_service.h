#pragma once

#include "query/change_page.h"
#include "replica/replica_set.h"
#include "runtime/admission_queue.h"

namespace waybill {

// Serves the change feed from a node's replicas. It keeps no state for a consumer.
class ChangeService {
 public:
  ChangeService(Runtime& runtime, ReplicaSet& replicas) : runtime_(runtime), replicas_(replicas) {}

  void AddMethods(RpcServer& server);

 private:
  static constexpr size_t kSlotCount = 2;

  Task<StatusOr<proto::ChangesResponse>> HandleChanges(proto::ChangesRequest request);
  Task<StatusOr<ChangePage>> ReadPage(ChangeScan scan);

  Runtime& runtime_;
  ReplicaSet& replicas_;
  AdmissionQueue jobs_{runtime_.clock, "a page of changes", kSlotCount, kExportPageTimeout / 10};
};

}  // namespace waybill
