#include "simulation/cluster/event_generator.h"

namespace waybill {
namespace {

constexpr size_t kEventIdIndex = 0;
constexpr size_t kStatusIndex = 1;
constexpr size_t kRecentEventCount = 30;

std::string MakeShipmentId(uint64_t number) { return fmt::format("shipment-{}", number); }

}  // namespace

EventList EventGenerator::DrawBatch() {
  const size_t max_size = options_.max_batch_size * (random_.DrawBool(0.02) ? 8 : 1);
  EventList batch(1 + random_.DrawIndex(max_size));
  for (ModelEvent*& event : batch) event = &DrawEvent();
  return batch;
}

EventList EventGenerator::DrawErasures() {
  EventList batch;
  for (int64_t count = random_.DrawInteger(1, 4); count > 0; --count) {
    // It may be new, and so be sent after its erasure, or in the same batch.
    ModelEvent& event =
        model_.GetEvents().empty() || random_.DrawBool(0.2) ? DrawEvent() : DrawExistingEvent();
    const RowView row = event.GetRow();
    if (IsErasureRow(row) || random_.DrawBool(0.1)) batch.push_back(&event);
    if (IsErasureRow(row)) continue;
    Erasure erasure = Erasure::MakeRetraction(row);
    if (random_.DrawBool(0.3)) {
      erasure = {.shipment_id = row.GetShipmentId(),
                 .time_range = {.last = row.GetTime() + random_.DrawInteger(-1, 1)}};
      if (random_.DrawBool(0.7))
        erasure.time_range.first = erasure.time_range.last - random_.DrawInteger(0, 500'000);
    }
    batch.push_back(&model_.AddErasure(erasure));
  }
  return batch;
}

ModelEvent& EventGenerator::CreateEventAt(HashRange hash_range, int64_t time_us) {
  uint64_t number = random_.DrawIndex(options_.shipment_count);
  while (!hash_range.Contains(HashShipmentId(MakeShipmentId(number)))) ++number;
  return CreateEvent(MakeShipmentId(number), time_us);
}

std::string EventGenerator::DrawShipmentId() {
  // The minimum of two draws makes the traffic uneven.
  const size_t first_number = random_.DrawIndex(options_.shipment_count);
  return MakeShipmentId(std::min(first_number, random_.DrawIndex(options_.shipment_count)));
}

TimeRange EventGenerator::DrawTimeRange() {
  const auto draw_bound = [&] {
    if (model_.GetEvents().empty() || random_.DrawBool(0.3)) return DrawEventTime();
    return DrawExistingEvent().GetRow().GetTime() + random_.DrawInteger(-1, 1);
  };
  TimeRange range = TimeRange::MakeEmpty();
  range.Include(draw_bound());
  range.Include(draw_bound());
  if (random_.DrawBool(0.3)) range.first = TimeRange{}.first;
  if (random_.DrawBool(0.3)) range.last = TimeRange{}.last;
  return range;
}

ModelEvent& EventGenerator::DrawEvent() {
  if (!model_.GetEvents().empty()) {
    if (random_.DrawBool(options_.resend_probability)) return DrawExistingEvent();
    if (random_.DrawBool(0.1)) {
      const RowView tied_row = DrawExistingEvent().GetRow();
      if (!IsErasureRow(tied_row)) return CreateEvent(tied_row.GetShipmentId(), tied_row.GetTime());
    }
  }
  const std::string shipment_id = DrawShipmentId();
  return CreateEvent(shipment_id, DrawEventTime());
}

ModelEvent& EventGenerator::DrawExistingEvent() {
  std::deque<ModelEvent>& events = model_.GetEvents();
  const size_t window_size =
      random_.DrawBool(0.5) ? std::min(events.size(), kRecentEventCount) : events.size();
  return events[events.size() - 1 - random_.DrawIndex(window_size)];
}

ModelEvent& EventGenerator::CreateEvent(std::string_view shipment_id, int64_t time_us) {
  RowFields fields{.shipment_id = shipment_id, .time_us = time_us};
  const auto set_string = [&](size_t index, std::string_view value) {
    fields.presence_mask |= GetStringFieldBit(index);
    fields.strings[index] = value;
  };
  const std::string event_id = std::to_string(model_.GetEvents().size());
  set_string(kEventIdIndex, event_id);
  if (random_.DrawBool(0.8)) {
    set_string(kStatusIndex, random_.DrawChoice({"created", "in_transit", "delivered", ""}));
  }
  std::string description(random_.DrawIndex(random_.DrawBool(0.01) ? 4 * kKiB : 24), ' ');
  for (char& character : description) character = char(random_.DrawInteger('!', '~'));
  if (!description.empty()) set_string(kDescriptionIndex, description);
  if (random_.DrawBool(0.3)) {
    fields.presence_mask |= GetNumberFieldBit(0);
    fields.numbers[0] = double(random_.DrawInteger(-900'000, 900'000)) / 1e4;
  }
  if (random_.DrawBool(0.1)) {
    fields.presence_mask |= kExtraFieldsBit;
    fields.extra_fields = R"("attempt":2)";
  }
  ModelEvent& event = model_.AddEvent(fields);
  event.creation_time = world_.GetElapsedTime();
  return event;
}

int64_t EventGenerator::DrawEventTime() {
  const int64_t cutoff_us = model_.GetIngestCutoff();
  if (cutoff_us != kNoCutoff && random_.DrawBool(0.05))
    return cutoff_us + random_.DrawInteger(-1, 1);
  // Wrong wall clocks can put the cutoff in the future.
  const int64_t current_time_us =
      std::max(kSimulatedEpochUs + world_.GetElapsedTime() / 1us, cutoff_us);
  if (random_.DrawBool(0.7)) return current_time_us - random_.DrawInteger(0, 100'000);
  if (random_.DrawBool(0.1)) {
    const int64_t day = GetDay(current_time_us) + random_.DrawInteger(-1, 1);
    return day * kMicrosecondsPerDay - random_.DrawInteger(0, 1);
  }
  if (random_.DrawBool(0.8)) {
    return current_time_us - random_.DrawInteger(0, 3 * kMicrosecondsPerDay);
  }
  return current_time_us + random_.DrawInteger(0, 400 * kMicrosecondsPerDay);
}

}  // namespace waybill
