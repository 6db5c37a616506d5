#include "repair/tie_order.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace waybill {
namespace {

// ImportOrderVersion does not tell this epoch from later ones.
constexpr uint64_t kLastImportedEpoch = 15;

// The version before the first used one that exceeds version.
uint64_t FindLastFreeVersion(const std::set<uint64_t>& used_versions, uint64_t version) {
  const auto next = used_versions.upper_bound(version);
  return next == used_versions.end() ? UINT64_MAX : *next - 1;
}

}  // namespace

Status AddTies(const Part& part, RowView row, TieMap& ties) {
  const PartInfo& info = part.GetInfo();
  if (!info.hash_range.Contains(row.GetHash()) || !info.time_range.Contains(row.GetTime())) {
    return OkStatus();
  }
  const ShipmentScan scan{row.GetShipmentId(), row.GetHash(), {row.GetTime(), row.GetTime()}};
  return part.ScanShipment(scan, ReadMode::kBlocking, [&](const StampedRow& tie) {
    ties.emplace(tie.GetBytes(), tie.stamp.order_version);
    return true;
  });
}

Status AddVisibleTies(std::span<const VisiblePart> parts, RowView row, TieMap& ties) {
  for (const auto& [part, visible_range] : parts) {
    if (visible_range.Contains(row.GetHash())) RETURN_IF_ERROR(AddTies(*part, row, ties));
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

std::map<uint64_t, uint64_t> ImportTies(const TieMap& source_ties, const TieMap& stored_ties) {
  std::map<uint64_t, uint64_t> versions;
  std::map<uint64_t, uint64_t> stored_versions;
  for (const auto& [row, version] : source_ties) {
    versions[version] = ImportOrderVersion(version);
    if (const auto stored = stored_ties.find(row); stored != stored_ties.end()) {
      stored_versions[version] = std::max(stored_versions[version], stored->second);
    }
  }
  // The versions that lose their order start from one value, and the last loop separates them.
  for (auto& [version, result] : versions) {
    if (GetEpoch(version) >= kLastImportedEpoch) {
      result = ImportOrderVersion(GetFirstIndex(kLastImportedEpoch));
    }
  }
  uint64_t max_version = UINT64_MAX;
  for (auto& [version, result] : std::views::reverse(versions)) {
    const auto stored = stored_versions.find(version);
    result = stored != stored_versions.end() ? stored->second : std::min(result, max_version);
    if (stored != stored_versions.end()) max_version = result;
    if (max_version > 0) --max_version;
  }
  std::set<uint64_t> used_versions;
  for (const auto& [row, version] : stored_ties) used_versions.insert(version);
  uint64_t min_version = 0;
  max_version = UINT64_MAX;
  for (auto& [version, result] : versions) {
    if (stored_versions.contains(version)) {
      max_version = FindLastFreeVersion(used_versions, result);
    } else {
      result = std::min(std::max(result, min_version), max_version);
    }
    min_version = result + 1;
  }
  return versions;
}

StatusOr<std::vector<TieGroup>> ListTieGroups(
    const ReinsertedRows& batch, absl::FunctionRef<Status(RowView, TieMap&)> add_stored_ties) {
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
      needs_ties |= !group.stored_ties.empty() || LosesOrderInImport(version);
    }
    group.end_index = index;
    if (needs_ties) groups.push_back(std::move(group));
  }
  return groups;
}

void ImportOrderVersions(std::span<const TieGroup> groups, ReinsertedRows& batch) {
  const std::vector<uint64_t> source_versions = batch.order_versions;
  for (uint64_t& version : batch.order_versions) version = ImportOrderVersion(version);
  for (const TieGroup& group : groups) {
    const auto versions = ImportTies(group.source_ties, group.stored_ties);
    for (size_t index = group.first_index; index < group.end_index; ++index) {
      batch.order_versions[index] = versions.at(source_versions[index]);
    }
  }
}

}  // namespace waybill
