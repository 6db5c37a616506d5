// Reads of single shipments. They use only their arguments, so any thread may run them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "index/shipment_directory.h"
#include "part/stamped_row_list.h"
#include "proto/node.pb.h"
#include "query/field_projection.h"
#include "query/read_context.h"
#include "query/scan_order.h"
#include "query/timeline_position.h"

namespace waybill {

// A response holds at most this many bytes of rows, or else a single row.
inline constexpr size_t kMaxLookupResponseBytes = 4 * kMiB;

class KeyFilter;

struct ShipmentLookup {
  std::string shipment_id;
  uint64_t hash = 0;
  TimeRange time_range;
  bool is_descending = false;
  std::optional<TimelinePosition> after;  // Exclusive, in the direction of the lookup.
  std::vector<VisiblePart> parts;         // Execution reorders them.
  CursorTies after_ties;
  StampedRowList recent_rows;  // The rows with hash of the parts that parts omits.
  ShipmentLocation location;
  std::shared_ptr<KeyFilter> key_filter;              // Null if every row is visible.
  std::shared_ptr<const FieldProjection> projection;  // Null if every field is visible.
};

// Returns the first rows of the lookup, at most limit of them.
StatusOr<proto::TimelineResponse> ReadTimeline(ShipmentLookup& lookup, uint32_t limit,
                                               ReadContext& context);

// Returns the first row of each lookup, for as many lookups as fit in a response.
StatusOr<proto::LatestResponse> ReadFirstRows(std::span<ShipmentLookup> lookups,
                                              ReadContext& context);

}  // namespace waybill
