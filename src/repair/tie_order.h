// Ties are the rows of one shipment and time. Their order versions matter only among themselves.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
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

// The cluster that assigned the order versions of reinserted rows.
enum class RowOrigin : uint8_t { kOtherCluster, kThisCluster };

// The stamp of each tie, by the bytes of its row.
using TieStampMap = std::map<std::string, RowStamp, std::less<>>;

// Consecutive rows of a batch that are ties.
struct TieGroup {
  size_t first_index = 0;
  size_t end_index = 0;
  TieMap source_ties;
  TieStampMap stored_ties;
  // If set, source_ties has every tie that the source had, and its later commits have higher
  // versions than this.
  std::optional<LogIndex> source_version;
};

// The shipment and the time of row, which its ties share.
inline std::pair<std::string_view, int64_t> GetTieKey(RowView row) {
  return {row.GetShipmentId(), row.GetTime()};
}

// Each adds the ties of row that it finds. Blocks.
Status AddTies(const Part& part, RowView row, TieMap& ties);
Status AddVisibleTies(std::span<const VisiblePart> parts, RowView row, TieStampMap& ties);

constexpr bool IsImportedVersion(uint64_t version) {
  return version != 0 && GetEpoch(version) == 0;
}

// Whether ImportOrderVersion may give version the same result as a different one, or reverse them.
bool LosesOrderInImport(uint64_t version);

struct ImportedTie {
  uint64_t order_version = 0;
  bool is_in_order = true;
};

// The version to insert each row of another cluster's source_ties with, unless it is among this
// cluster's stored_ties. It keeps the source's order, also relative to the stored rows, and
// precedes the cluster's own rows unless a stored predecessor follows them. As far as that allows,
// it is the result of ImportOrderVersion. A row for which there is no such version is not in order,
// and does not pass the next stored version. Storing some of the rows in order does not change the
// result for the others. Its keys refer to source_ties.
// A row of kThisCluster keeps its version, unless one of source_ties is stored with a different
// one, as after a loss and a resend, or a stored tie was written after a rollback to an index below
// source_version, which is as in TieGroup.
std::map<std::string_view, ImportedTie> ImportTies(
    const TieMap& source_ties, const TieStampMap& stored_ties,
    RowOrigin origin = RowOrigin::kOtherCluster,
    std::optional<LogIndex> source_version = std::nullopt);

// The groups of batch whose versions may depend on their other ties. Their
// source_ties have only the rows of batch. It skips the rows before cutoff_us.
StatusOr<std::vector<TieGroup>> ListTieGroups(
    const ReinsertedRows& batch, int64_t cutoff_us,
    absl::FunctionRef<Status(RowView, TieStampMap&)> add_stored_ties,
    RowOrigin origin = RowOrigin::kOtherCluster);

// Gives the rows of a backup or a quarantine their order versions in this cluster.
// groups is the result of ListTieGroups, with the other ties of the source added. Unless
// allows_reordering, it removes the rows that would be out of order, and returns their number.
size_t ImportOrderVersions(std::span<const TieGroup> groups, bool allows_reordering,
                           ReinsertedRows& batch, RowOrigin origin = RowOrigin::kOtherCluster);

}  // namespace waybill
