#pragma once

#include <map>

#include "common/bytes.h"
#include "common/ids.h"
#include "common/status.h"
#include "proto/log.pb.h"

namespace waybill {

inline bool HasFinished(const proto::Operation& operation) {
  return operation.state() != proto::OPERATION_STATE_RUNNING &&
         operation.state() != proto::OPERATION_STATE_CANCELLING;
}

// The unfinished operations and the most recently finished ones. They share one checkpoint page,
// which the size limits keep within one append.
class OperationTable {
 public:
  static constexpr size_t kMaxOperationSize = 128 * kKiB;
  static constexpr size_t kMaxUnfinishedCount = 1024;
  // Of all unfinished operations. Those that exist may grow by another kMaxOperationSize.
  static constexpr size_t kMaxUnfinishedSize = 256 * kKiB;
  static constexpr size_t kMaxFinishedCount = 128;
  static constexpr size_t kMaxFinishedSize = kMaxOperationSize;

  const std::map<uint64_t, proto::Operation>& GetOperations() const { return operations_; }
  // Null if there is none, or if request_id is 0.
  const proto::Operation* FindByRequestId(uint64_t request_id) const;

  // Returns operation as the record at index would store it. Fails with kFailedPrecondition if its
  // version is stale or it has finished, and with kNotFound, kInvalidArgument or kOutOfRange.
  StatusOr<proto::Operation> PlanChange(proto::Operation operation, LogIndex index) const;
  // Returns an entry for the record at index, after which a coordinator of any release continues
  // with the ids of that epoch. No table keeps it.
  static proto::Operation MakeIdReservation(LogIndex index);
  // Also evicts the operations that finished first.
  void SetOperation(const proto::Operation& operation);

  void FillPage(proto::StatePage* page) const;
  void LoadPage(const proto::StatePage& page);

 private:
  Status CheckUpdate(const proto::Operation& operation) const;
  Status CheckCapacity(const proto::Operation& operation) const;

  std::map<uint64_t, proto::Operation> operations_;
  uint64_t last_id_ = 0;
};

}  // namespace waybill
