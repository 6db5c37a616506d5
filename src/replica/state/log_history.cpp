#include "replica/state/log_history.h"

#include <algorithm>
#include <iterator>

namespace waybill {

void LogHistory::UpdateRuns(const google::protobuf::RepeatedPtrField<proto::LogPosition>& runs) {
  if (runs.empty() || (!runs_.empty() && runs.rbegin()->index() < runs_.back().index())) return;
  // The earlier runs stay if both lists have this one, since they then precede it in one history.
  auto first = std::ranges::lower_bound(runs_, runs[0].index(), {}, &proto::LogPosition::index);
  if (first == runs_.end() || first->history_id() != runs[0].history_id()) first = runs_.begin();
  runs_.erase(first, runs_.end());
  runs_.insert(runs_.end(), runs.begin(), runs.end());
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

std::optional<proto::LogPosition> LogHistory::FindTokenPosition(
    LogIndex index, const proto::LogPosition& known_position) const {
  proto::LogPosition position;
  position.set_index(index);
  position.set_history_id(FindHistoryId(index, known_position));
  if (position.history_id() != 0) return position;
  // A commit reply or a peer brings the position of a new run before a sync brings the list.
  if (known_position.index() > index) return known_position;
  return std::nullopt;
}

LogHistory::TokenState LogHistory::ClassifyToken(const proto::LogPosition& token,
                                                 const proto::LogPosition& known_position,
                                                 uint64_t id_mask) const {
  const uint64_t token_id = token.history_id();
  const auto is_token_id = [&](uint64_t id) { return ((id ^ token_id) & id_mask) == 0; };
  if (token_id == 0 || GetEpoch(token.index()) < GetEpoch(known_position.index())) {
    return TokenState::kValid;
  }
  if (const uint64_t history_id = FindHistoryId(token.index(), known_position); history_id != 0) {
    return is_token_id(history_id) ? TokenState::kValid : TokenState::kLost;
  }
  // One run never spans a restore of etcd.
  if (is_token_id(known_position.history_id()) || is_token_id(GetLastHistoryId()) ||
      (!runs_.empty() && token.index() < runs_.front().index())) {
    return TokenState::kValid;
  }
  // The token's index is within or after the last run, so an earlier run has ended before it.
  const bool has_ended = std::ranges::any_of(runs_, is_token_id, &proto::LogPosition::history_id);
  return has_ended ? TokenState::kLost : TokenState::kUnknown;
}

}  // namespace waybill
