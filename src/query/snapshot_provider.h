#pragma once

#include <optional>
#include <vector>

#include "index/shipment_directory.h"
#include "part/stamped_row_list.h"
#include "proto/node.pb.h"
#include "runtime/task.h"

namespace waybill {

// The only shipments whose rows a query can select.
struct ShipmentList {
  std::vector<uint64_t> hashes;   // Sorted.
  std::vector<KeyMatch> matches;  // Of each hash, as ShipmentLocation::match.
  // Unless it is empty, hashes is from the current runs of this field's index, and holds only for
  // the parts that it covers.
  std::string field;
};

struct ListedShipment {
  uint64_t hash = 0;
  std::optional<BlockAddress> block;  // From the shipment directory.
};

// For some parts, the only shipments that need to be read there, sorted by hash.
using PartHashes = absl::btree_map<PartId, std::vector<ListedShipment>>;

// What the query layer needs from a node's replicas. Only the event loop thread may call it.
class SnapshotProvider {
 public:
  virtual ~SnapshotProvider() = default;

  // Waits until the replica for hash_range is as fresh as options require. Fails with kUnavailable
  // if another replica should answer, and with kInvalidArgument for a token that was never issued.
  virtual Task<Status> WaitUntilFresh(HashRange hash_range, const proto::ReadOptions& options) = 0;

  // Pins the parts of the newest known manifest version that overlap both ranges. Calls with no
  // suspension between them see the same version. Fails with kUnavailable if a part is missing.
  // First narrows time_range to that version's cutoff: the parts may still hold expired rows, so
  // the caller must filter by the narrowed range, which may be empty. It also excludes the rows
  // that are erasures. The caller must apply VisiblePart::erasures.
  virtual StatusOr<std::vector<VisiblePart>> SelectParts(HashRange hash_range,
                                                         TimeRange& time_range) = 0;
  // As SelectParts, but may omit parts that have no row with this shipment hash. If recent_rows is
  // set, it may also omit others, and add their rows with that hash and time_range to recent_rows.
  virtual StatusOr<std::vector<VisiblePart>> SelectShipmentParts(uint64_t hash,
                                                                 TimeRange& time_range,
                                                                 StampedRowList* recent_rows,
                                                                 ShipmentLocation& location) = 0;
  // As SelectParts, but may omit the parts, and the shipments of a part, that list excludes.
  virtual StatusOr<std::vector<VisiblePart>> SelectListedParts(HashRange hash_range,
                                                               TimeRange& time_range,
                                                               const ShipmentList& /*list*/,
                                                               PartHashes& /*part_hashes*/) {
    return SelectParts(hash_range, time_range);
  }
  // Both are null while the index is absent or empty.
  virtual IndexRuns GetDirectoryRuns() const { return nullptr; }
  virtual IndexRuns GetFieldIndexRuns(const std::string& /*field*/) const { return nullptr; }

  // The version that a selection within hash_range would see now.
  virtual StatusOr<LogIndex> GetManifestVersion(HashRange hash_range) const = 0;
  // A log record at or after version, with its history id, if the replica for hash knows one.
  virtual std::optional<proto::LogPosition> FindLogPosition(uint64_t /*hash*/,
                                                            LogIndex /*version*/) const {
    return std::nullopt;
  }

  // The highest estimate of the cluster's time that the replicas have received, if any.
  virtual std::optional<int64_t> GetClusterTimeUs() const { return std::nullopt; }

  // Reports that reading the part failed with error, so that a corrupt copy is replaced.
  virtual void ReportReadError(PartId id, const Status& error) = 0;
};

}  // namespace waybill
