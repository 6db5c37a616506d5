#pragma once

#include <string>

#include "common/hash.h"
#include "event/row.h"
#include "manifest/manifest.h"
#include "proto/backup.pb.h"

namespace waybill {

// The rows that a restore inserts; by default, all.
class RestoreSelection {
 public:
  RestoreSelection() = default;
  explicit RestoreSelection(const proto::RestoreFilter& filter)
      : shipment_id_(filter.shipment_id()) {
    if (filter.has_from_us()) time_range_.first = filter.from_us();
    if (filter.has_to_us()) time_range_.last = filter.to_us() - 1;
  }

  HashRange GetHashRange() const {
    if (shipment_id_.empty()) return {};
    const uint64_t hash = HashShipmentId(shipment_id_);
    return {hash, hash};
  }
  bool SelectsRow(RowView row) const {
    return time_range_.Contains(row.GetTime()) &&
           (shipment_id_.empty() || row.GetShipmentId() == shipment_id_);
  }
  bool OverlapsTimes(const ManifestEntry& entry) const {
    return time_range_.Overlaps(entry.part.time_range);
  }
  bool SelectsAllRows(const ManifestEntry& entry) const {
    return shipment_id_.empty() && time_range_.Contains(entry.part.time_range);
  }

 private:
  TimeRange time_range_;
  std::string shipment_id_;
};

}  // namespace waybill
