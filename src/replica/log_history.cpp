#include "replica/log_history.h"

#include <algorithm>
#include <iterator>

namespace waybill {

void LogHistory::UpdateRuns(const google::protobuf::RepeatedPtrField<proto::LogPosition>& runs) {
  if (runs.empty() || (!runs_.empty() && runs.rbegin()->index() < runs_.back().index())) return;
  runs_.assign(runs.begin(), runs.end());
}

uint64_t LogHistory::FindHistoryId(LogIndex index, const proto::LogPosition& known_position) const {
  if (index == known_position.index()) return known_position.history_id();
  const auto next_run = std::ranges::upper_bound(runs_, index, {}, &proto::LogPosition::index);
  if (next_run == runs_.begin()) return 0;
  // Only known_position can show that the last run has lasted until index.
  const bool is_known =
      next_run != runs_.end() ||
      (index < known_position.index() && known_position.history_id() == GetLastHistoryId());
  return is_known ? std::prev(next_run)->history_id() : 0;
}

}  // namespace waybill
