// Before cluster version 4 an order version is a log index, which orders only the ties of one
// history. A stored tie is forked if the source of a restore lacks it, or has it with a higher
// version. If its version is also below a restored tie's, it was either written after a rollback or
// regained by one, and nothing records which. See journal/order-stamps.md.
#pragma once

#include <compare>
#include <functional>
#include <map>
#include <string>

#include "proto/ties.pb.h"
#include "repair/order_restorer.h"

namespace waybill {

inline constexpr Method<proto::ListTiesRequest, proto::ListTiesResponse> kListTiesMethod{860};

struct TieKey {
  static TieKey FromRow(RowView row) {
    return {row.GetHash(), row.GetTime(), std::string(row.GetShipmentId())};
  }

  uint64_t hash = 0;
  int64_t time_us = 0;
  std::string shipment_id;
  auto operator<=>(const TieKey&) const = default;
};

using TieVersions = std::map<uint64_t, uint64_t>;  // Order versions by row digest.
using TieGroups = std::map<TieKey, TieVersions>;

// Visits the visible rows of part that have key. Blocks.
Status ScanTies(const VisiblePart& part, const TieKey& key, RowVisitor visit);

// Erases row, which the source has with source_version, from stored_ties unless it is forked.
void EraseSharedTie(RowView row, uint64_t source_version, TieVersions& stored_ties);

struct TieSource {
  RowOrigin origin = RowOrigin::kThisCluster;
  // It has no effect on another cluster's rows.
  proto::TieOrder tie_order = proto::TIE_ORDER_UNSPECIFIED;
  // If set, it applies EraseSharedTie to all rows of the source, not only to the imported ones.
  std::function<Task<StatusOr<TieGroups>>(TieGroups)> erase_shared_ties;
};

// As OrderRestorer::ImportRows, for rows that may have stored ties. Without a tie_order, it fails
// with kFailedPrecondition if a row would follow a forked tie.
Task<Status> ImportBesideTies(OrderRestorer& order, const TieSource& source, ReinsertedRows& rows);

}  // namespace waybill
