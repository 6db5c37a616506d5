// Compares the answers to reads with the model.
#pragma once

#include "common/range.h"
#include "proto/node.pb.h"
#include "simulation/cluster/event_model.h"
#include "simulation/cluster/verdict.h"

namespace waybill {

// Checks one read. Call each method at the instant that its response arrives.
class ReadChecker {
 public:
  ReadChecker(EventModel& model, Verdict& verdict, const proto::ReadOptions& options,
              Duration start_time, std::string description, bool has_faults);

  // The next page of a timeline or an export of scope. After the last page, nothing that is
  // required may remain.
  void CheckPage(std::vector<const ModelEvent*> scope, bool is_descending, std::string_view rows,
                 bool is_last_page);
  void CheckLatestRows(const std::vector<std::string>& shipment_ids, std::string_view rows);
  void CheckCount(uint64_t row_count);

 private:
  // Whether the consistency level or the token obliges the read to see event.
  bool IsRequired(const ModelEvent& event) const;
  // The same for an erasure that covers event.
  bool IsErased(const ModelEvent& event) const;
  bool CoversWrite(const ModelEvent& event) const;
  // Whether the read's version provably has a cutoff above event.
  bool IsForbidden(const ModelEvent& event) const;
  // Reports each row that the read must not return, and omits it.
  std::vector<const ModelEvent*> ResolveRows(std::string_view rows);
  void CheckOmission(const ModelEvent& event);

  EventModel& model_;
  Verdict& verdict_;
  const proto::ReadOptions options_;
  const TimeRange time_range_;
  const Duration start_time_;
  const std::string description_;
  const bool has_faults_;
  const ModelEvent* previous_event_ = nullptr;
};

}  // namespace waybill
