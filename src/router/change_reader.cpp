#include "router/change_reader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>

#include "event/event_limits.h"
#include "query/change_page.h"
#include "query/query_limits.h"
#include "router/order_comparison.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

// Of one round of requests. It also bounds the open windows, each of which lengthens the cursor.
constexpr size_t kMaxFanOut = 64;
// A page with rows starts no further round after this time.
constexpr Duration kMaxPageDelay = 100ms;
// A reply has one row even beyond its share. The JSON of a row has up to six times its size, and a
// page must fit in the body of POST /v1/changes.
constexpr size_t kMaxKeptBytes = 2 * kMaxPageBytes;
static_assert(7 * kMaxKeptBytes <= kMaxBatchSize);
// The rows, and their usual JSON.
constexpr size_t kMemoryPerRowByte = 3;
// Estimates of the CPU time on this node and on the replicas (journal/change-feed.md).
constexpr Duration kCpuTimePerPage = 200us;
constexpr Duration kCpuTimePerShard = 100us;
constexpr Duration kCpuTimePerRow = 1us;
constexpr Duration kCpuTimePerByte = 2ns;
constexpr ReadPolicy kFeedPolicy{
    .call_timeout = kExportPageTimeout, .should_hedge = false, .stall_delay = 1s};

// Returns the share of hash_range in position.
proto::FeedPosition NarrowPosition(proto::FeedPosition position, HashRange hash_range) {
  ToProto(hash_range, position.mutable_hash_range());
  if (!position.has_window()) return position;
  proto::FeedWindow& window = *position.mutable_window();
  if (window.next_hash() > hash_range.last) {
    *position.mutable_version() = window.target();
    position.clear_window();
  } else if (window.next_hash() < hash_range.first) {
    window.set_next_hash(hash_range.first);
    window.clear_after();
  }
  return position;
}

bool AreEqualPositions(const proto::FeedPosition& left, const proto::FeedPosition& right) {
  return !left.has_window() && !right.has_window() && left.has_version() == right.has_version() &&
         left.version().commit_version() == right.version().commit_version() &&
         left.version().manifest_version() == right.version().manifest_version() &&
         left.history_id() == right.history_id();
}

}  // namespace

FeedCursor FeedCursor::MakeOldest(HashRange hash_range) {
  FeedCursor cursor{.next_hash = hash_range.first};
  ToProto(hash_range, cursor.positions.emplace_back().mutable_hash_range());
  return cursor;
}

HashRange FeedCursor::GetHashRange() const {
  return {positions.front().hash_range().first(), positions.back().hash_range().last()};
}

void FeedCursor::SplitPositions(const Topology& topology) {
  for (const proto::FeedPosition& position : std::exchange(positions, {})) {
    for (const HashRange range : PartitionHashRange(topology, FromProto(position.hash_range()))) {
      positions.push_back(NarrowPosition(position, range));
    }
  }
}

void FeedCursor::JoinEqualPositions() {
  for (proto::FeedPosition& position : std::exchange(positions, {})) {
    if (!positions.empty() && AreEqualPositions(positions.back(), position)) {
      positions.back().mutable_hash_range()->set_last(position.hash_range().last());
    } else {
      positions.push_back(std::move(position));
    }
  }
}

// Asks the ranges in rounds. Each request decodes a block of every part in its window, so the open
// windows come first and get as many rows as they have, and the others share what is left.
class ChangeReader::PageRead {
 public:
  PageRead(ChangeReader& owner, FeedCursor& cursor, uint32_t max_row_count, bool is_strong)
      : owner_(owner), cursor_(cursor), max_row_count_(max_row_count), is_strong_(is_strong) {
    const auto first = std::ranges::find_if(cursor.positions, [&](const auto& position) {
      return position.hash_range().last() >= cursor.next_hash;
    });
    const size_t count = cursor.positions.size();
    for (size_t offset = 0; offset < count; ++offset) {
      proto::FeedPosition& position =
          cursor.positions[(first - cursor.positions.begin() + offset) % count];
      (position.has_window() ? open_positions_ : closed_positions_).push_back(&position);
    }
  }

  Task<StatusOr<FeedPage>> ReadRounds() {
    const TimePoint deadline = owner_.clock_.GetTime() + kMaxPageDelay;
    page_.has_more = !open_positions_.empty();  // Such a window ends before the present.
    while (!open_positions_.empty() || !closed_positions_.empty()) {
      TaskGroup round;
      open_positions_.empty() ? AskClosedPositions(round) : AskOpenPositions(round);
      co_await round.WaitForAll();
      const bool is_full = 4 * page_.row_count >= 3 * size_t{max_row_count_} ||
                           2 * page_.byte_count >= kMaxPageBytes;
      if (!page_.invalidation_reason.empty() ||
          (page_.row_count > 0 && (is_full || owner_.clock_.GetTime() >= deadline))) {
        break;
      }
    }
    if (page_.row_count == 0 && page_.invalidation_reason.empty()) CO_RETURN_IF_ERROR(error_);
    page_.has_more |= !open_positions_.empty() || !closed_positions_.empty() || !error_.ok();
    co_return std::move(page_);
  }

 private:
  size_t GetRemainingCount() const { return max_row_count_ - page_.row_count; }

  void AskOpenPositions(TaskGroup& round) {
    std::deque<proto::FeedPosition*> positions = std::exchange(open_positions_, {});
    for (size_t remaining_count = GetRemainingCount(); proto::FeedPosition * position : positions) {
      const size_t estimate = position->window().remaining_count() * 5 / 4 + 16;
      const size_t row_count = std::min(estimate, remaining_count);
      remaining_count -= row_count;
      if (row_count == 0) {
        open_positions_.push_back(position);
      } else {
        round.Spawn(ReadPosition(*position, row_count));
      }
    }
  }

  void AskClosedPositions(TaskGroup& round) {
    const size_t remaining_count = GetRemainingCount();
    size_t count = std::min(closed_positions_.size(), kMaxFanOut);
    if (max_row_count_ > 0) count = std::min(count, remaining_count);
    for (size_t index = 0; index < count; ++index) {
      proto::FeedPosition& position = *closed_positions_.front();
      closed_positions_.pop_front();
      cursor_.next_hash = position.hash_range().last() + 1;
      round.Spawn(ReadPosition(position, (remaining_count + index) / count));
    }
  }

  // Returns false if the reply must be dropped. A later page then reads its position again.
  bool ReserveReply(size_t reply_byte_count) {
    const size_t byte_count = page_.byte_count + reply_byte_count;
    if (byte_count > kMaxKeptBytes && page_.row_count > 0) {
      page_.has_more = true;
      return false;
    }
    if (page_.memory.TryGrow(owner_.memory_budget_, kMemoryPerRowByte * byte_count)) return true;
    error_.Update(MakeError(StatusCode::kResourceExhausted,
                            "this node's pages of changes would exceed their limit of {} MiB",
                            kMemoryBytes / kMiB));
    return false;
  }

  Task<> ReadPosition(proto::FeedPosition& position, size_t row_count) {
    proto::ChangesRequest request;
    if (is_strong_) RequireNewestVersion(kUnknownVersion, *request.mutable_options());
    *request.mutable_position() = position;
    request.set_max_row_count(row_count);
    request.set_max_byte_count(kMaxPageBytes * row_count / std::max(max_row_count_, 1U));
    auto response = co_await owner_.reader_.ReadShard(
        kChangesMethod, FromProto(position.hash_range()), std::move(request), kFeedPolicy);
    if (!response.ok()) {
      error_.Update(response.status());
    } else if (!response->invalidation_reason().empty()) {
      page_.invalidation_reason = response->invalidation_reason();
    } else if (ReserveReply(response->rows().size())) {
      position = std::move(*response->mutable_next());
      if (position.has_window()) open_positions_.push_back(&position);
      page_.row_count += response->order_versions_size();
      page_.byte_count += response->rows().size();
      if (!response->rows().empty()) page_.chunks.push_back(*std::move(response));
    }
  }

  ChangeReader& owner_;
  FeedCursor& cursor_;
  const uint32_t max_row_count_;
  const bool is_strong_;
  // The positions that this page has yet to ask for, with and without a window.
  std::deque<proto::FeedPosition*> open_positions_;
  std::deque<proto::FeedPosition*> closed_positions_;
  FeedPage page_;
  Status error_;
};

Task<StatusOr<FeedPage>> ChangeReader::ReadPage(FeedCursor& cursor, uint32_t max_row_count,
                                                bool is_strong) {
  CO_RETURN_IF_ERROR(CheckTopology(topology_));
  Reservation reservation;
  if (!reservation.TryGrow(read_budget_, 1)) {
    co_return MakeError(StatusCode::kResourceExhausted,
                        "this node is already reading its limit of {} pages of changes",
                        kMaxReadCount);
  }
  StatusOr<FeedPage> page;
  // Each repeat follows a split, or the end of windows whose remainders had no change.
  do {
    cursor.SplitPositions(*topology_);
    page = co_await PageRead(*this, cursor, max_row_count, is_strong).ReadRounds();
  } while (IsMisrouted(page.status()) || (page.ok() && page->row_count == 0 && page->has_more &&
                                          page->invalidation_reason.empty()));
  cursor.JoinEqualPositions();
  co_return page;
}

Task<StatusOr<FeedPage>> ChangeReader::ReadPacedPage(FeedCursor& cursor, uint32_t max_row_count,
                                                     bool is_strong, TimePoint deadline,
                                                     TimePoint& start_time) {
  const HashRange hash_range = cursor.GetHashRange();
  const bool is_behind = std::ranges::any_of(cursor.positions, &proto::FeedPosition::has_window);
  const TimePoint floor_time =
      is_behind ? rate_floor_.ReservePage(hash_range, max_row_count, deadline) : deadline;
  size_t unused_row_count = floor_time < deadline ? max_row_count : 0;
  const absl::Cleanup release_rows = [&] { rate_floor_.ReleaseRows(hash_range, unused_row_count); };
  const bool has_turn = co_await pacer_.WaitForStart(floor_time);
  start_time = clock_.GetTime();
  // A refused consumer would rejoin the queue at its tail, and might never get a page. This read is
  // not charged, because the pauses of many would add up without a bound.
  if (!has_turn) {
    StatusOr<FeedPage> page = co_await ReadPage(cursor, max_row_count, is_strong);
    if (page.ok()) unused_row_count -= std::min(unused_row_count, page->row_count);
    co_return page;
  }
  CO_RETURN_IF_ERROR(CheckTopology(topology_));
  // It precedes the read, so that the other waiting consumers do not start together with this one.
  pacer_.AddCpuTime(kCpuTimePerPage +
                    kCpuTimePerShard * std::ssize(PartitionHashRange(*topology_, hash_range)));
  StatusOr<FeedPage> page = co_await ReadPage(cursor, max_row_count, is_strong);
  if (page.ok()) {
    pacer_.AddCpuTime(kCpuTimePerRow * int64_t(page->row_count) +
                      kCpuTimePerByte * int64_t(page->byte_count));
  }
  co_return page;
}

Task<StatusOr<std::string>> ChangeReader::MakeReorderRows(
    std::string_view rows, std::span<const uint64_t> order_versions) {
  const std::vector<RowView> views = SplitRows(rows);
  CO_ASSIGN_OR_RETURN(const DigestSet digests,
                      co_await FindRowsAboveOrder(reader_, topology_, views, order_versions));
  std::string reorder_rows;
  for (size_t index = 0; index < views.size() && !digests.empty(); ++index) {
    if (IsErasureRow(views[index]) || !digests.contains(views[index].ComputeDigest())) continue;
    AppendErasureRow(Erasure::MakeReorder(views[index], order_versions[index]), reorder_rows);
  }
  co_return reorder_rows;
}

}  // namespace waybill
