// The events of a run. Each is a pure function of the configuration and its index, so an answer is
// checked by generating the event again instead of storing it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/range.h"

namespace waybill {

struct GeneratedEvent {
  static constexpr std::array<std::string_view, 10> kTextNames = {
      "shipment_id", "event_time", "event_id", "status",  "carrier",
      "customer_id", "facility",   "city",     "country", "description"};
  static constexpr std::array<std::string_view, 3> kNumberNames = {"latitude", "longitude",
                                                                   "weight_kg"};

  int64_t time_us = 0;
  std::array<std::string, kTextNames.size()> texts;  // None needs escaping in JSON.
  std::array<double, kNumberNames.size()> numbers{};
  std::vector<std::pair<std::string, uint64_t>> extra_fields;  // Sorted by name.

  // Appends a JSON object, without a newline.
  void AppendJson(std::string& output) const;
};

struct GeneratorConfig {
  uint64_t seed = 0;
  int64_t first_time_us = 0;  // The time of event 0, unless it is late.
  double events_per_second = 1;
  // Consecutive events belong to this many different shipments.
  uint64_t live_shipment_count = 1;
  uint32_t late_percent = 0;
  uint32_t extra_field_count = 0;  // At most 10,000.
  HashRange hash_range;            // Of every shipment id.
};

// Thread-safe.
class BenchEventGenerator {
 public:
  static constexpr uint64_t kEventsPerShipment = 12;
  using IndexList = absl::InlinedVector<uint64_t, kEventsPerShipment>;

  explicit BenchEventGenerator(const GeneratorConfig& config);

  // Overwrites event. Reusing one object avoids allocations.
  void GenerateEvent(uint64_t index, GeneratedEvent& event) const;
  // Returns the events in [first_index, end_index) as NDJSON.
  std::string GenerateBatch(uint64_t first_index, uint64_t end_index) const;

  // Returns the number of the shipment that the event belongs to.
  uint64_t GetShipment(uint64_t index) const;
  IndexList ListEventIndexes(uint64_t shipment) const;
  std::string FormatShipmentId(uint64_t shipment) const;

  bool IsOwnShipmentId(std::string_view shipment_id) const;
  // Returns nothing for an id that this generator does not produce.
  std::optional<uint64_t> ParseEventId(std::string_view event_id) const;
  // No event is earlier than this RFC 3339 time.
  std::string FormatEarliestTime() const;

 private:
  struct Position {
    uint64_t shipment;
    uint64_t step;  // Within the shipment's journey.
  };

  Position GetPosition(uint64_t index) const;
  // Independent pseudo-random values for each stream.
  uint64_t HashValue(uint64_t stream, uint64_t value) const;

  GeneratorConfig config_;
  std::string shipment_id_prefix_;
};

}  // namespace waybill
