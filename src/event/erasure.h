// An erasure is a predicate on the identity of events. It is stored as a row of its shipment, at a
// time that no event can have, so it commutes with inserts. See journal/erasure.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/range.h"
#include "common/version.h"
#include "event/row.h"

namespace waybill {

// Release 3 would return the row of an erasure as an event, and the events that it covers too.
inline constexpr Feature kErasureFeature{"erasing or retracting events", 4};

// 10000-01-02T00:00:00Z. Events end with the year 9999.
inline constexpr int64_t kErasureTime = 2'932'898 * kMicrosecondsPerDay;
inline constexpr int64_t kLastEventTime = kErasureTime - 1;

struct Erasure {
  enum class Kind : uint8_t {
    kErase,    // Covers the shipment's events within time_range.
    kRetract,  // Covers the event with event_digest.
    kReorder,  // Covers nothing. It lowers the order version of the event with event_digest.
  };

  static Erasure MakeRetraction(RowView event) {
    return {Kind::kRetract,
            event.GetShipmentId(),
            {event.GetTime(), event.GetTime()},
            event.ComputeTieBreaker()};
  }

  static Erasure MakeReorder(RowView event, uint64_t order_version) {
    Erasure reorder = MakeRetraction(event);
    reorder.kind = Kind::kReorder;
    reorder.order_version = int64_t(order_version);
    return reorder;
  }

  Kind kind = Kind::kErase;
  std::string_view shipment_id;
  TimeRange time_range;
  Fingerprint event_digest;   // The event's tie breaker. Zero for kErase.
  int64_t order_version = 0;  // Of kReorder.

  bool operator==(const Erasure&) const = default;
};

inline bool IsErasureRow(RowView row) { return row.GetTime() == kErasureTime; }

std::string_view GetErasureKindName(Erasure::Kind kind);
std::optional<Erasure::Kind> ParseErasureKind(std::string_view name);
// 32 hexadecimal digits.
std::string FormatEventDigest(Fingerprint digest);
std::optional<Fingerprint> ParseEventDigest(std::string_view text);

// Equal erasures have equal rows.
void AppendErasureRow(const Erasure& erasure, std::string& rows);
// Returns a retraction for each of the concatenated event_rows, in their order.
std::string MakeRetractionRows(std::string_view event_rows);
// Returns nothing for any other row. The result borrows from row.
std::optional<Erasure> ParseErasureRow(RowView row);

}  // namespace waybill
