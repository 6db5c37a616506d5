// Ties are the rows of one shipment and time. Their order versions matter only among themselves.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "part/part.h"
#include "repair/reinserted_rows.h"

namespace waybill {

// The order version of each tie, by the bytes of its row.
using TieMap = std::map<std::string, uint64_t, std::less<>>;

// Consecutive rows of a batch that are ties.
struct TieGroup {
  size_t first_index = 0;
  size_t end_index = 0;
  TieMap source_ties;
  TieMap stored_ties;
};

// The shipment and the time of row, which its ties share.
inline std::pair<std::string_view, int64_t> GetTieKey(RowView row) {
  return {row.GetShipmentId(), row.GetTime()};
}

// Each adds the ties of row that it finds. Blocks.
Status AddTies(const Part& part, RowView row, TieMap& ties);
Status AddVisibleTies(std::span<const VisiblePart> parts, RowView row, TieMap& ties);

// Whether ImportOrderVersion may give version the same result as a different one, or reverse them.
bool LosesOrderInImport(uint64_t version);

// Maps each order version of another cluster's source_ties to the one to insert its rows with. The
// result keeps their order, also relative to those of them that are among this cluster's
// stored_ties. As far as that allows, it is the result of ImportOrderVersion. It never passes the
// next stored tie, so rows share a version if too few are free before that one.
std::map<uint64_t, uint64_t> ImportTies(const TieMap& source_ties, const TieMap& stored_ties);

// The groups of another cluster's batch for which ImportOrderVersion may not suffice. Their
// source_ties have only the rows of batch.
StatusOr<std::vector<TieGroup>> ListTieGroups(
    const ReinsertedRows& batch, absl::FunctionRef<Status(RowView, TieMap&)> add_stored_ties);

// Gives another cluster's rows, from a backup or a quarantine, their order versions in this one.
// groups is the result of ListTieGroups, with the other ties of the source added.
void ImportOrderVersions(std::span<const TieGroup> groups, ReinsertedRows& batch);

}  // namespace waybill
