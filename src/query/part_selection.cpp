#include "query/part_selection.h"

#include "query/field_index.h"

namespace waybill {
namespace {

// Bounds the time of a selection on the event loop. A query for more shipments scans.
constexpr size_t kMaxIndexedShipmentCount = 4 * kMaxShipmentsPerValue;

struct IndexedList {
  ShipmentList list;
  IndexRuns field_runs;  // Those that list.hashes are from.
};

// Returns the shortest list that an index gives for a condition.
Task<StatusOr<std::optional<IndexedList>>> ProbeFieldIndexes(const SnapshotProvider& snapshots,
                                                             const IndexProber& probe,
                                                             const proto::Filter& filter,
                                                             HashRange hash_range) {
  std::optional<IndexedList> shortest;
  for (IndexCondition& condition : ListIndexConditions(filter)) {
    const IndexRuns runs = snapshots.GetFieldIndexRuns(condition.field);
    if (runs == nullptr) continue;
    CO_ASSIGN_OR_RETURN(const auto matches,
                        co_await probe(runs, std::move(condition.value_hashes)));
    std::optional<std::vector<uint64_t>> hashes = ListMatchingShipments(
        matches, hash_range, shortest ? shortest->list.hashes.size() : kMaxIndexedShipmentCount);
    if (!hashes) continue;
    shortest = {{.hashes = *std::move(hashes), .field = std::move(condition.field)}, runs};
    if (shortest->list.hashes.empty()) break;
  }
  co_return shortest;
}

}  // namespace

Task<Status> SelectQueryParts(SnapshotProvider& snapshots, IndexProber probe,
                              const proto::Filter& filter, QueryInput& input) {
  const HashRange request_range = input.hash_range;
  std::optional<IndexedList> listed;
  if (auto hashes = ListShipmentHashes(filter)) {
    std::erase_if(*hashes, [&](uint64_t hash) { return !request_range.Contains(hash); });
    hashes->erase(std::unique(hashes->begin(), hashes->end()), hashes->end());
    if (!hashes->empty()) input.hash_range = {hashes->front(), hashes->back()};
    input.shipment_hashes = *hashes;
    listed = {{.hashes = *std::move(hashes)}};
  }
  const bool names_shipments = listed.has_value();
  // An index whose runs have changed covers other parts. The next probes find most pages cached.
  for (bool is_current = false; !is_current;) {
    if (!names_shipments) {
      CO_ASSIGN_OR_RETURN(listed,
                          co_await ProbeFieldIndexes(snapshots, probe, filter, request_range));
    }
    if (!listed) break;
    const IndexRuns directory_runs = snapshots.GetDirectoryRuns();
    CO_ASSIGN_OR_RETURN(listed->list.matches, co_await probe(directory_runs, listed->list.hashes));
    is_current = directory_runs == snapshots.GetDirectoryRuns() &&
                 listed->field_runs == snapshots.GetFieldIndexRuns(listed->list.field);
  }
  CO_ASSIGN_OR_RETURN(input.manifest_version, snapshots.GetManifestVersion(request_range));
  if (names_shipments && input.shipment_hashes.empty()) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(input.parts,
                      listed ? snapshots.SelectListedParts(input.hash_range, input.time_range,
                                                           listed->list, input.part_hashes)
                             : snapshots.SelectParts(input.hash_range, input.time_range));
  co_return OkStatus();
}

}  // namespace waybill
