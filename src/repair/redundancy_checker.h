#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "repair/foreign_erasures.h"
#include "replica/state/node_context.h"
#include "router/router.h"

namespace waybill {

// Decides whether the cluster stores every readable row of quarantine entries. A check may outlast
// a request, so it continues in the background, and the repeated request takes its result.
class RedundancyChecker {
 public:
  RedundancyChecker(NodeContext& context, Router& router, ForeignErasures& foreign_erasures)
      : context_(context), router_(router), foreign_erasures_(foreign_erasures) {}

  // Returns, by entry id, why each entry that is not provably redundant must be kept. Fails with
  // kUnavailable if the checks have not finished at deadline.
  Task<StatusOr<std::map<std::string, Status>>> FindNeededEntries(
      std::vector<QuarantineEntry> entries, TimePoint deadline);

 private:
  Task<> RunChecks();
  Task<Status> CheckEntry(QuarantineEntry entry);
  Task<bool> IsCopyOfHeldPart(QuarantineEntry entry);
  Task<WriteResult> RequireStoredRows(std::string rows);

  NodeContext& context_;
  Router& router_;
  ForeignErasures& foreign_erasures_;
  std::deque<QuarantineEntry> queue_;
  std::map<std::string, std::optional<Status>> results_;  // By entry id. Empty until it is checked.
  TimePoint last_check_time_;
  Signal check_finished_;
  size_t worker_count_ = 0;
  TaskScope tasks_;
};

}  // namespace waybill
