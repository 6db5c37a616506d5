#pragma once

#include "common/range.h"
#include "simulation/cluster/event_model.h"
#include "simulation/cluster/scenario.h"

namespace waybill {

// The string field that holds random text.
inline constexpr size_t kDescriptionIndex = 7;

// Draws current, late, future, tied and resent events, and adds the new ones to the model.
class EventGenerator {
 public:
  EventGenerator(World& world, const WorkloadOptions& options, EventModel& model)
      : world_(world), random_(world.GetRandom()), options_(options), model_(model) {}

  EventList DrawBatch();
  // Erasures and retractions, with a few of their events.
  EventList DrawErasures();
  // The event is not below the present cutoff.
  ModelEvent& CreateEventInRange(HashRange hash_range) {
    return CreateEventAt(hash_range, std::max(DrawEventTime(), model_.GetIngestCutoff()));
  }
  ModelEvent& CreateEventAt(HashRange hash_range, int64_t time_us);
  std::string DrawShipmentId();
  // Its bounds are often the exact times of events.
  TimeRange DrawTimeRange();

 private:
  ModelEvent& DrawEvent();
  ModelEvent& DrawExistingEvent();
  ModelEvent& CreateEvent(std::string_view shipment_id, int64_t time_us);
  int64_t DrawEventTime();

  World& world_;
  Random& random_;
  const WorkloadOptions& options_;
  EventModel& model_;
};

}  // namespace waybill
