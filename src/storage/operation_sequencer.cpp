#include "storage/operation_sequencer.h"

namespace waybill {

OperationSequencer::Ticket::Ticket(OperationSequencer& sequencer, std::vector<PartId> ids)
    : sequencer_(sequencer), ids_(std::move(ids)) {
  for (const PartId id : ids_) {
    auto predecessor = std::exchange(sequencer_.last_operations_[id], operation_);
    if (predecessor && predecessor != operation_) predecessors_.push_back(std::move(predecessor));
  }
}

OperationSequencer::Ticket::~Ticket() {
  auto& last_operations = sequencer_.last_operations_;
  for (const PartId id : ids_) {
    const auto found = last_operations.find(id);
    if (found != last_operations.end() && found->second == operation_) last_operations.erase(found);
  }
  operation_->is_complete = true;
  operation_->completed.NotifyAll();
}

Task<> OperationSequencer::Ticket::WaitForPredecessors() const {
  for (const auto& predecessor : predecessors_) {
    if (!predecessor->is_complete) co_await predecessor->completed.Wait();
  }
}

}  // namespace waybill
