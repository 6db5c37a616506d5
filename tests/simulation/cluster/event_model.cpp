#include "simulation/cluster/event_model.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "part/erasure_set.h"
#include "part/row_order.h"

namespace waybill {
namespace {

bool IsEarlier(const ModelEvent* first, const ModelEvent* second) {
  const auto get_key = [](const ModelEvent* event) {
    return std::tuple(event->GetRow().GetTime(), int64_t(event->stamp.order_version),
                      event->GetRow());
  };
  return get_key(first) < get_key(second);
}

int64_t GetEventTime(const ModelEvent* event) { return event->GetRow().GetTime(); }

// Independent of ErasureSet.
void LinkErasure(const ModelEvent& candidate, ModelEvent& event) {
  const RowView row = event.GetRow();
  const std::optional<Erasure> erasure = ParseErasureRow(candidate.GetRow());
  if (erasure && erasure->time_range.Contains(row.GetTime()) &&
      (erasure->kind == Erasure::Kind::kErase ||
       erasure->event_digest == row.ComputeTieBreaker())) {
    event.erasures.push_back(&candidate);
  }
}

}  // namespace

bool ModelEvent::IsErasedAt(LogIndex version) const {
  return std::ranges::any_of(erasures, [version](const ModelEvent* erasure) {
    return erasure->IsCommitted() && erasure->commit_version <= version;
  });
}

bool ModelEvent::IsExpiredErasure(int64_t cutoff_us) const {
  const std::optional<Erasure> erasure = ParseErasureRow(GetRow());
  return erasure && IsErasureExpired(erasure->time_range.last, cutoff_us);
}

std::string DescribeRow(RowView row) {
  const RowFields fields = row.DecodeFields();
  return fmt::format("event {} of {} (hash {:016x}, time_us {})", fields.strings[0],
                     fields.shipment_id, row.GetHash(), fields.time_us);
}

std::string ModelEvent::Describe() const {
  return fmt::format("{}, commit_version {:#x}", DescribeRow(GetRow()), commit_version);
}

void EventModel::Shipment::InsertEvent(const ModelEvent& event) {
  timeline.insert(std::ranges::lower_bound(timeline, &event, IsEarlier), &event);
  order_versions.emplace(int64_t(event.stamp.order_version), event.index);
  commit_versions.emplace(event.stamp.commit_version, event.index);
}

void EventModel::Shipment::RemoveEvent(const ModelEvent& event) {
  timeline.erase(std::ranges::lower_bound(timeline, &event, IsEarlier));
  order_versions.erase({int64_t(event.stamp.order_version), event.index});
  commit_versions.erase({event.stamp.commit_version, event.index});
}

ModelEvent& EventModel::AddEvent(const RowFields& fields) {
  ModelEvent& event = events_.emplace_back();
  event.index = events_.size() - 1;
  AppendRow(fields, event.bytes);
  const bool is_new = events_by_bytes_.emplace(event.bytes, &event).second;
  WAYBILL_CHECK(is_new);
  ordered_events_.emplace(event.GetRow(), &event);
  Shipment& shipment = shipments_[std::string(fields.shipment_id)];
  const auto& timeline = shipment.timeline;
  for (const ModelEvent* other :
       std::ranges::equal_range(timeline, kErasureTime, {}, GetEventTime)) {
    LinkErasure(*other, event);
  }
  if (const std::optional<Erasure> erasure = ParseErasureRow(event.GetRow())) {
    const TimeRange times = erasure->time_range;
    for (auto other = std::ranges::lower_bound(timeline, times.first, {}, GetEventTime);
         other != timeline.end() && GetEventTime(*other) <= times.last; ++other) {
      LinkErasure(event, events_[(*other)->index]);
    }
  }
  for (const auto& [order_version, index] : std::views::reverse(shipment.order_versions)) {
    if (events_[index].acknowledgements.empty()) continue;
    event.min_order_version = std::max<int64_t>(0, order_version + 1);
    break;
  }
  shipment.InsertEvent(event);
  return event;
}

ModelEvent& EventModel::AddErasure(const Erasure& erasure) {
  std::string bytes;
  AppendErasureRow(erasure, bytes);
  ModelEvent* const event = FindEvent(RowView(bytes.data()));
  return event != nullptr ? *event : AddEvent(RowView(bytes.data()).DecodeFields());
}

std::vector<const ModelEvent*> ListEvents(const OrderedEvents& events, bool has_timeline_order) {
  std::vector<const ModelEvent*> list;
  list.reserve(events.size());
  for (const auto& [row, event] : events) list.push_back(event);
  for (auto first = list.begin(); has_timeline_order && first != list.end();) {
    const auto end = std::find_if(first, list.end(), [&](const ModelEvent* event) {
      return !IsTie(event->GetRow(), (*first)->GetRow());
    });
    std::sort(std::exchange(first, end), end, IsEarlier);
  }
  return list;
}

const std::vector<const ModelEvent*>& EventModel::ListTimeline(std::string_view shipment_id) {
  return shipments_[std::string(shipment_id)].timeline;
}

std::vector<const ModelEvent*> EventModel::ListLaterCommits(std::string_view shipment_id,
                                                            uint64_t commit_version) {
  const auto& versions = shipments_[std::string(shipment_id)].commit_versions;
  std::vector<const ModelEvent*> events;
  for (auto entry = versions.lower_bound({commit_version, 0}); entry != versions.end(); ++entry) {
    events.push_back(&events_[entry->second]);
  }
  return events;
}

void EventModel::SetStamp(ModelEvent& event, RowStamp stored_stamp) {
  Shipment& shipment = shipments_.at(std::string(event.GetRow().GetShipmentId()));
  shipment.RemoveEvent(event);
  event.stamp = event.stored_stamp = stored_stamp;
  if (!event.reorder_versions.empty()) {
    event.stamp.order_version =
        std::min(int64_t(stored_stamp.order_version), *event.reorder_versions.begin());
  }
  event.order_versions.insert(stored_stamp.order_version);
  shipment.InsertEvent(event);
}

ModelEvent* EventModel::FindNamedEvent(const Erasure& erasure) {
  const auto& timeline = ListTimeline(erasure.shipment_id);
  for (const ModelEvent* event :
       std::ranges::equal_range(timeline, erasure.time_range.first, {}, GetEventTime)) {
    if (event->GetRow().ComputeTieBreaker() == erasure.event_digest) return &events_[event->index];
  }
  return nullptr;
}

ModelEvent* EventModel::FindEvent(RowView row) const {
  const auto event = events_by_bytes_.find(row.GetBytes());
  return event == events_by_bytes_.end() ? nullptr : event->second;
}

const Expiry* EventModel::FindExpiry(const ModelEvent& event) const {
  const RowView row = event.GetRow();
  const auto expiry = std::ranges::find_if(expiries_, [row](const Expiry& candidate) {
    return row.GetTime() < candidate.cutoff_us && candidate.hash_range.Contains(row.GetHash());
  });
  return expiry == expiries_.end() ? nullptr : &*expiry;
}

}  // namespace waybill
