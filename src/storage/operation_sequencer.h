#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "common/ids.h"
#include "runtime/signal.h"

namespace waybill {

// Runs the operations on each part id one at a time, in the order in which their tickets were
// created. Operations on other ids are independent. Only the event loop thread may use it.
class OperationSequencer {
 private:
  struct Operation {
    bool is_complete = false;
    Signal completed;
  };

 public:
  // Represents one operation, which is complete when the ticket is destroyed.
  class Ticket {
   public:
    Ticket(OperationSequencer& sequencer, std::vector<PartId> ids);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    Task<> WaitForPredecessors() const;

   private:
    OperationSequencer& sequencer_;
    const std::vector<PartId> ids_;
    const std::shared_ptr<Operation> operation_ = std::make_shared<Operation>();
    std::vector<std::shared_ptr<Operation>> predecessors_;
  };

  bool HasOperation(PartId id) const { return last_operations_.contains(id); }

 private:
  absl::btree_map<PartId, std::shared_ptr<Operation>> last_operations_;
};

}  // namespace waybill
