#include "simulation/cluster/feed_consumer.h"

#include <algorithm>

#include "gateway/feed_cursor.h"

namespace waybill {
namespace {

struct PageResult {
  StatusOr<FeedPage> page;
  FeedCursor cursor;
};

Task<PageResult> ReadOnNode(Router& router, FeedCursor cursor, uint32_t limit, bool is_strong) {
  StatusOr<FeedPage> page = co_await router.GetChangeReader().ReadPage(cursor, limit, is_strong);
  co_return PageResult{std::move(page), std::move(cursor)};
}

// Whether cursor lies within the changes of a shipment for which a reorder row has committed since
// the cursor's last page was read.
bool IsWithinReorderedShipment(const FeedCursor& cursor, EventModel& model) {
  return std::ranges::any_of(model.GetEvents(), [&](const ModelEvent& event) {
    return std::ranges::any_of(cursor.positions, [&](const proto::FeedPosition& position) {
      const proto::FeedWindow& window = position.window();
      return window.has_after() && window.next_hash() == event.GetRow().GetHash() &&
             event.last_reorder_index > window.after().manifest_version();
    });
  });
}

}  // namespace

Task<> FeedConsumer::ReadPages() {
  Random& random = world_.GetRandom();
  while (true) {
    const bool has_changes = co_await ReadPage();
    // After a long pause, the unread rows are in merged parts, and perhaps in other shards.
    const Duration max_delay = random.DrawBool(0.03) ? 3s : has_changes ? 10ms : 400ms;
    co_await SleepFor(cluster_.GetClientClock(), random.DrawDuration({1us, max_delay}));
  }
}

Task<bool> FeedConsumer::ReadPage() {
  Random& random = world_.GetRandom();
  const auto limit = random.DrawChoice<uint32_t>({1, 5, 50, 1000});
  const bool is_strong = random.DrawBool(0.5);
  const Duration start_time = world_.GetElapsedTime();
  const auto result = co_await SimulatedCluster::CallNode<PageResult>(
      *random.DrawElement(cluster_.GetNodes()),
      [cursor = cursor_, limit, is_strong](NodeProgram& program) {
        return ReadOnNode(GetNodeRouter(program), cursor, limit, is_strong);
      });
  if (!result || IsRetryable(result->page.status())) co_return false;
  if (!result->page.ok()) {
    verdict_.ReportLivenessViolation("request error", "changes: {}", result->page.status());
    co_return false;
  }
  const FeedPage& page = *result->page;
  if (!page.invalidation_reason.empty()) {
    if (!manifest_checker_.MayInvalidateFeed() &&
        !IsWithinReorderedShipment(result->cursor, model_)) {
      verdict_.ReportLivenessViolation("feed", "a cursor is invalid: {}", page.invalidation_reason);
    }
    world_.IncrementCounter("feed.invalidation");
    cursor_ = FeedCursor::MakeOldest({});
    received_events_.clear();
    order_versions_.clear();
    last_events_.clear();
    newest_events_.clear();
    co_return true;
  }
  if (page.row_count > limit) {
    verdict_.ReportSafetyViolation("feed", "a page has {} rows; limit is {}", page.row_count,
                                   limit);
  }
  for (const proto::ChangesResponse& chunk : page.chunks) {
    int index = 0;
    for (const RowView row : SplitRows(chunk.rows())) CheckRow(row, chunk.order_versions(index++));
  }
  cursor_ = ParseFeedCursor(FormatFeedCursor(1, result->cursor)).value().cursor;
  for (const proto::FeedPosition& position : cursor_.positions) {
    if (position.window().has_after()) world_.IncrementCounter("feed.cursor_within_shipment");
  }
  if (is_strong && !page.has_more) CheckNothingIsMissing(start_time);
  co_return page.row_count > 0;
}

void FeedConsumer::CheckRow(RowView row, uint64_t order_version) {
  const std::optional<Erasure> reorder = ParseErasureRow(row);
  if (reorder && reorder->kind == Erasure::Kind::kReorder) {
    world_.IncrementCounter("feed.reorder");
    const auto known = order_versions_.find(reorder->event_digest);
    if (known == order_versions_.end()) return;
    known->second = std::min(int64_t(known->second), reorder->order_version);
    return;
  }
  order_versions_[row.ComputeTieBreaker()] = order_version;
  const ModelEvent* const event = model_.FindEvent(row);
  if (event == nullptr || event->part_ids.empty()) {
    return verdict_.ReportSafetyViolation("feed", "it has {}, which is unsent or uncommitted",
                                          DescribeRow(row));
  }
  world_.IncrementCounter(IsErasureRow(row) ? "feed.erasure" : "feed.event");
  // An expired erasure that is sent again is a new one.
  if (!received_events_.insert(event).second &&
      !(IsErasureRow(row) && model_.MayBeRemoved(*event))) {
    verdict_.ReportSafetyViolation("feed", "it repeats {}", event->Describe());
  }
  for (const ModelEvent* erasure : event->erasures) {
    if (!received_events_.contains(erasure)) continue;
    verdict_.ReportSafetyViolation("feed", "it has {} after its erasure", event->Describe());
  }
  // A reinsertion gives the model's event a new stamp before the cursor is refused.
  const ModelEvent* const previous = std::exchange(last_events_[row.GetHash()], event);
  if (previous != nullptr && previous->stamp.commit_version > event->stamp.commit_version &&
      !manifest_checker_.MayInvalidateFeed() && !model_.MayBeRemoved(*previous)) {
    verdict_.ReportSafetyViolation("feed", "it has {} after {}", event->Describe(),
                                   previous->Describe());
  }
  CheckAcknowledgementOrder(*event);
}

// It relies on no stamp, so it also holds after a recovery and an accepted loss.
void FeedConsumer::CheckAcknowledgementOrder(const ModelEvent& event) {
  // A salvaged event without versions precedes all others.
  if (IsErasureRow(event.GetRow()) || (event.is_stray && event.stored_stamp == RowStamp{})) return;
  const ModelEvent*& newest = newest_events_[event.GetRow().GetHash()];
  if (newest == nullptr || newest->creation_time < event.creation_time) newest = &event;
  if (event.acknowledgements.empty() || event.has_new_commit_version ||
      event.acknowledgements.front().time >= newest->creation_time) {
    return;
  }
  verdict_.ReportSafetyViolation("feed", "it has {} after {}, which was sent after its reply",
                                 event.Describe(), newest->Describe());
}

void FeedConsumer::CheckOrder() {
  for (const ModelEvent& event : model_.GetEvents()) {
    if (!received_events_.contains(&event) || model_.MayBeRemoved(event)) continue;
    const uint64_t version = order_versions_.at(event.GetRow().ComputeTieBreaker());
    if (IsErasureRow(event.GetRow()) || version == event.stamp.order_version) continue;
    return verdict_.ReportSafetyViolation("feed", "it has order version {:#x}, not {:#x}, for {}",
                                          version, event.stamp.order_version, event.Describe());
  }
}

void FeedConsumer::CheckNothingIsMissing(Duration start_time) {
  caught_up_time_ = start_time;
  for (const ModelEvent& event : model_.GetEvents()) {
    if (event.acknowledgements.empty() || event.acknowledgements.front().time >= start_time ||
        received_events_.contains(&event) || model_.MayBeRemoved(event)) {
      continue;
    }
    return verdict_.ReportSafetyViolation("feed", "it has ended without {}", event.Describe());
  }
}

}  // namespace waybill
