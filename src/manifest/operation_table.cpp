#include "manifest/operation_table.h"

#include <algorithm>
#include <vector>

namespace waybill {
namespace {

constexpr uint64_t kIdsPerEpoch = 1'000'000'000;

uint64_t GetIdBase(LogIndex index) {
  return (std::max<uint64_t>(GetEpoch(index), 1) - 1) * kIdsPerEpoch;
}

}  // namespace

const proto::Operation* OperationTable::FindByRequestId(uint64_t request_id) const {
  if (request_id == 0) return nullptr;
  for (const auto& [id, operation] : operations_) {
    if (operation.request_id() == request_id) return &operation;
  }
  return nullptr;
}

StatusOr<proto::Operation> OperationTable::PlanChange(proto::Operation operation,
                                                      LogIndex index) const {
  if (operation.id() == 0) {
    // A recovery drops the table, and a client may still wait for an id of an earlier epoch.
    operation.set_id(std::max(last_id_, GetIdBase(index)) + 1);
  } else {
    RETURN_IF_ERROR(CheckUpdate(operation));
  }
  operation.set_version(index);
  operation.DiscardUnknownFields();
  RETURN_IF_ERROR(CheckCapacity(operation));
  // Its text may not have passed a parser, and no coordinator could decode the record.
  if (!proto::Operation().ParseFromString(operation.SerializeAsString())) {
    return absl::InvalidArgumentError("the names and the error of an operation must be UTF-8");
  }
  return operation;
}

proto::Operation OperationTable::MakeIdReservation(LogIndex index) {
  proto::Operation operation;
  operation.set_id(GetIdBase(index));
  operation.set_version(index);
  operation.set_state(proto::OPERATION_STATE_CANCELLED);
  // Above kMaxFinishedSize, so that SetOperation evicts it at once and keeps only its id.
  operation.mutable_error()->assign(kMaxFinishedSize, ' ');
  return operation;
}

Status OperationTable::CheckUpdate(const proto::Operation& operation) const {
  const auto found = operations_.find(operation.id());
  if (found == operations_.end()) {
    return MakeError(StatusCode::kNotFound, "operation {} does not exist", operation.id());
  }
  if (found->second.version() != operation.version()) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "the command expects version {} of operation {}, which has version {}",
                     operation.version(), operation.id(), found->second.version());
  }
  if (HasFinished(found->second)) {
    return MakeError(StatusCode::kFailedPrecondition, "operation {} has finished", operation.id());
  }
  return OkStatus();
}

Status OperationTable::CheckCapacity(const proto::Operation& operation) const {
  size_t total_size = operation.ByteSizeLong();
  if (total_size > kMaxOperationSize) {
    return MakeError(StatusCode::kOutOfRange,
                     "the operation has {} steps and takes {} bytes, above the limit of {} bytes",
                     operation.steps_size(), total_size, kMaxOperationSize);
  }
  if (HasFinished(operation)) return OkStatus();
  size_t total_count = 1;
  for (const auto& [id, other] : operations_) {
    if (id == operation.id() || HasFinished(other)) continue;
    ++total_count;
    total_size += other.ByteSizeLong();
  }
  const size_t max_size = kMaxUnfinishedSize + (operation.id() > last_id_ ? 0 : kMaxOperationSize);
  if (total_count <= kMaxUnfinishedCount && total_size <= max_size) return OkStatus();
  return MakeError(StatusCode::kOutOfRange,
                   "{} unfinished operations would take {} bytes, but the limits are {} operations "
                   "and {} bytes; wait for an operation or cancel it",
                   total_count, total_size, kMaxUnfinishedCount, max_size);
}

void OperationTable::SetOperation(const proto::Operation& operation) {
  operations_[operation.id()] = operation;
  last_id_ = std::max(last_id_, operation.id());
  if (!HasFinished(operation)) return;

  std::vector<const proto::Operation*> finished;
  for (const auto& [id, other] : operations_) {
    if (HasFinished(other)) finished.push_back(&other);
  }
  std::ranges::sort(finished, std::greater(), &proto::Operation::version);
  size_t total_count = 0;
  size_t total_size = 0;
  for (const proto::Operation* other : finished) {
    ++total_count;
    total_size += other->ByteSizeLong();
    if (total_count > kMaxFinishedCount || total_size > kMaxFinishedSize) {
      operations_.erase(other->id());
    }
  }
}

void OperationTable::FillPage(proto::StatePage* page) const {
  for (const auto& [id, operation] : operations_) *page->add_operations() = operation;
  page->set_last_operation_id(last_id_);
}

void OperationTable::LoadPage(const proto::StatePage& page) {
  for (const proto::Operation& operation : page.operations()) {
    operations_[operation.id()] = operation;
  }
  last_id_ = page.last_operation_id();
}

}  // namespace waybill
