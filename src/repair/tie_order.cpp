#include "repair/tie_order.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>

#include "common/hash.h"
#include "common/log.h"
#include "event/timestamp.h"

namespace waybill {
namespace {

// ImportOrderVersion does not tell this epoch from later ones.
constexpr uint64_t kLastImportedEpoch = 15;

// As in a timeline: the ties of one version sort by their tie breakers.
struct TiePosition {
  uint64_t version = 0;
  Fingerprint tie_breaker;
  auto operator<=>(const TiePosition&) const = default;
};

struct SourceTie {
  std::string_view row;
  TiePosition source_position;
  uint64_t default_version = 0;  // The result if no stored row constrains it.
  std::optional<TiePosition> stored_position;
  TiePosition position;  // The result for a row that is not stored.
  bool is_in_order = true;
};

// Follows every row.
constexpr TiePosition kEndPosition{.version = UINT64_MAX};

// The least difference of their versions with which first precedes second.
uint64_t GetVersionStep(const TiePosition& first, const TiePosition& second) {
  return first.tie_breaker < second.tie_breaker ? 0 : 1;
}

// The versions that lose their order start from one value, and AssignVersions separates them.
uint64_t GetDefaultVersion(uint64_t source_version, RowOrigin origin) {
  if (origin == RowOrigin::kThisCluster) return source_version;
  return ImportOrderVersion(GetEpoch(source_version) >= kLastImportedEpoch
                                ? GetFirstIndex(kLastImportedEpoch)
                                : source_version);
}

// Gives ties ascending positions after lower. Returns whether they precede upper, as they do if
// any versions allow that.
bool AssignVersions(std::span<SourceTie* const> ties, std::optional<TiePosition> lower,
                    TiePosition upper) {
  TiePosition limit = upper;
  for (SourceTie* tie : std::views::reverse(ties)) {
    const uint64_t step = GetVersionStep(tie->source_position, limit);
    limit = {limit.version - std::min(limit.version, step), tie->source_position.tie_breaker};
    tie->position = {std::min(tie->default_version, limit.version), limit.tie_breaker};
  }
  for (SourceTie* tie : ties) {
    if (lower) {
      tie->position.version =
          std::max(tie->position.version, lower->version + GetVersionStep(*lower, tie->position));
    }
    lower = tie->position;
  }
  return ties.back()->position < upper;
}

// Inserts ties between lower and the next of stored_positions.
void FillGap(std::span<SourceTie* const> ties, std::optional<TiePosition> lower,
             const std::set<TiePosition>& stored_positions) {
  if (ties.empty()) return;
  auto upper = lower ? stored_positions.upper_bound(*lower) : stored_positions.begin();
  if (AssignVersions(ties, lower, *upper)) return;
  upper = stored_positions.lower_bound({.version = (lower ? lower->version : 0) + 1});
  AssignVersions(ties, lower, {.version = upper->version});
  for (SourceTie* tie : ties) {
    tie->position.version = std::min(tie->position.version, upper->version - 1);
    tie->is_in_order = false;
  }
}

// In the source's order.
std::vector<SourceTie> ListSourceTies(const TieMap& source_ties, const TieStampMap& stored_ties,
                                      RowOrigin origin) {
  std::vector<SourceTie> ties;
  for (const auto& [row, version] : source_ties) {
    SourceTie tie{.row = row,
                  .source_position = {version, ComputeFingerprint(row)},
                  .default_version = GetDefaultVersion(version, origin)};
    if (const auto stored = stored_ties.find(row); stored != stored_ties.end()) {
      tie.stored_position = {stored->second.order_version, tie.source_position.tie_breaker};
    }
    ties.push_back(tie);
  }
  std::ranges::sort(ties, {}, &SourceTie::source_position);
  return ties;
}

// Whether a stored tie that this cluster's source lacks was written after the source's last one.
bool IsWrittenLater(RowStamp stamp, uint64_t last_version, std::optional<LogIndex> source_version) {
  if (stamp.order_version > last_version) return true;
  if (!source_version || GetEpoch(stamp.order_version) == 0) return false;
  // The lower version is that of a write after a rollback, which reuses versions, or of an older
  // row that was lost before source_version and reinserted afterwards.
  const bool is_reinserted = GetEpoch(stamp.commit_version) != GetEpoch(stamp.order_version) ||
                             stamp.commit_version > *source_version;
  return !is_reinserted;
}

Status ScanTies(const Part& part, RowView row, absl::FunctionRef<void(const StampedRow&)> add_tie) {
  const PartInfo& info = part.GetInfo();
  if (!info.hash_range.Contains(row.GetHash()) || !info.time_range.Contains(row.GetTime())) {
    return OkStatus();
  }
  const ShipmentScan scan{row.GetShipmentId(), row.GetHash(), {row.GetTime(), row.GetTime()}};
  return part.ScanShipment(scan, ReadMode::kBlocking, [&](const StampedRow& tie) {
    add_tie(tie);
    return true;
  });
}

}  // namespace

Status AddTies(const Part& part, RowView row, TieMap& ties) {
  return ScanTies(part, row, [&](const StampedRow& tie) {
    ties.emplace(tie.GetBytes(), tie.stamp.order_version);
  });
}

Status AddVisibleTies(std::span<const VisiblePart> parts, RowView row, TieStampMap& ties) {
  const auto add_tie = [&](const StampedRow& tie) { ties.emplace(tie.GetBytes(), tie.stamp); };
  for (const auto& [part, visible_range] : parts) {
    if (visible_range.Contains(row.GetHash())) RETURN_IF_ERROR(ScanTies(*part, row, add_tie));
  }
  return OkStatus();
}

bool LosesOrderInImport(uint64_t version) {
  // The second is an index beyond the bits of the result.
  return GetEpoch(version) >= kLastImportedEpoch ||
         (GetEpoch(version) != 0 &&
          ImportOrderVersion(version) == ImportOrderVersion(version + 1)) ||
         (version != 0 && ImportOrderVersion(version) == 0);
}

std::map<std::string_view, ImportedTie> ImportTies(const TieMap& source_ties,
                                                   const TieStampMap& stored_ties, RowOrigin origin,
                                                   std::optional<LogIndex> source_version) {
  std::vector<SourceTie> ties = ListSourceTies(source_ties, stored_ties, origin);
  if (ties.empty()) return {};
  std::set<TiePosition> stored_positions = {kEndPosition};
  uint64_t first_later_version = UINT64_MAX;
  for (const auto& [row, stamp] : stored_ties) {
    // The rows that another source has supplied have no order relative to this one's.
    const bool follows_source =
        origin == RowOrigin::kThisCluster
            ? IsWrittenLater(stamp, ties.back().source_position.version, source_version)
            : !IsImportedVersion(stamp.order_version);
    if (!source_ties.contains(row)) {
      if (!follows_source) continue;
      first_later_version = std::min(first_later_version, stamp.order_version);
    }
    stored_positions.insert({stamp.order_version, ComputeFingerprint(row)});
  }
  for (SourceTie& tie : ties) {
    // The lowest versions leave room for the further ties of a newer backup.
    if (origin == RowOrigin::kThisCluster && tie.default_version >= first_later_version) {
      tie.default_version = GetFirstIndex(1);
    }
  }
  std::optional<TiePosition> lower;
  std::vector<SourceTie*> gap_ties;
  for (SourceTie& tie : ties) {
    if (!tie.stored_position) {
      gap_ties.push_back(&tie);
    } else if (tie.stored_position > lower) {
      FillGap(std::exchange(gap_ties, {}), lower, stored_positions);
      lower = tie.stored_position;
    }
  }
  FillGap(gap_ties, lower, stored_positions);

  // This cluster may have stored a row's successor before its predecessor.
  std::map<std::string_view, ImportedTie> result;
  TiePosition upper = kEndPosition;
  for (const SourceTie& tie : std::views::reverse(ties)) {
    if (tie.stored_position) {
      upper = std::min(upper, *tie.stored_position);
    } else {
      result[tie.row] = {tie.position.version, tie.is_in_order && tie.position < upper};
    }
  }
  return result;
}

StatusOr<std::vector<TieGroup>> ListTieGroups(
    const ReinsertedRows& batch, int64_t cutoff_us,
    absl::FunctionRef<Status(RowView, TieStampMap&)> add_stored_ties, RowOrigin origin) {
  const std::vector<RowView> rows = SplitRows(batch.bytes);
  std::vector<TieGroup> groups;
  for (size_t index = 0; index < rows.size();) {
    TieGroup group{.first_index = index};
    const RowView row = rows[index];
    RETURN_IF_ERROR(add_stored_ties(row, group.stored_ties));
    bool needs_ties = false;
    for (; index < rows.size() && GetTieKey(rows[index]) == GetTieKey(row); ++index) {
      const uint64_t version = batch.order_versions[index];
      group.source_ties.emplace(rows[index].GetBytes(), version);
      if (group.stored_ties.contains(rows[index].GetBytes())) continue;
      needs_ties |= !group.stored_ties.empty() ||
                    (origin == RowOrigin::kOtherCluster && LosesOrderInImport(version));
    }
    group.end_index = index;
    if (needs_ties && row.GetTime() >= cutoff_us) groups.push_back(std::move(group));
  }
  return groups;
}

size_t ImportOrderVersions(std::span<const TieGroup> groups, bool allows_reordering,
                           ReinsertedRows& batch, RowOrigin origin) {
  if (origin == RowOrigin::kOtherCluster) {
    for (uint64_t& version : batch.order_versions) version = ImportOrderVersion(version);
  }
  if (groups.empty()) return 0;
  const std::vector<RowView> rows = SplitRows(batch.bytes);
  std::set<size_t> unordered_indexes;
  for (const TieGroup& group : groups) {
    const auto ties =
        ImportTies(group.source_ties, group.stored_ties, origin, group.source_version);
    for (size_t index = group.first_index; index < group.end_index; ++index) {
      const auto tie = ties.find(rows[index].GetBytes());
      if (tie == ties.end()) continue;
      batch.order_versions[index] = tie->second.order_version;
      if (!tie->second.is_in_order) unordered_indexes.insert(index);
    }
  }
  if (unordered_indexes.empty()) return 0;
  const RowView first_row = rows[*unordered_indexes.begin()];
  LogWarning("restored events cannot keep their order among equal times",
             {{"events", unordered_indexes.size()},
              {"first_shipment", first_row.GetShipmentId()},
              {"first_time", FormatTimestamp(first_row.GetTime())},
              {"outcome", allows_reordering ? "inserted" : "omitted"}});
  if (allows_reordering) return 0;
  return batch.KeepRows([&](size_t index, RowView) { return !unordered_indexes.contains(index); });
}

}  // namespace waybill
