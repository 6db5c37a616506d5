#include "repair/foreign_erasures.h"

#include "part/part_salvager.h"
#include "storage/quarantine_contents.h"

namespace waybill {
namespace {

constexpr size_t kBatchBytes = 256 * kKiB;
constexpr Duration kListingLifetime = 10s;

using ClusterBuilders = std::map<ClusterId, ErasureRun::Builder>;

Status AddErasures(PartSalvager& salvager, ClusterId own_cluster_id, ClusterBuilders& builders) {
  const std::optional<PartDescription> description = salvager.GetDescription();
  if (description && description->cluster_id != own_cluster_id &&
      HasErasureRows(description->info)) {
    while (true) {
      ASSIGN_OR_RETURN(const std::string rows, salvager.ReadRows(kBatchBytes));
      if (rows.empty()) break;
      for (const RowView row : SplitRows(rows)) builders[description->cluster_id].AddRow({row, {}});
    }
    return salvager.GetIoError();
  }
  return OkStatus();
}

StatusOr<ForeignErasures::ClusterRuns> ReadErasures(FileSystem& file_system,
                                                    const QuarantineEntry& entry,
                                                    ClusterId own_cluster_id) {
  ClusterBuilders builders;
  ASSIGN_OR_RETURN(const QuarantinedSegment segment, ReadQuarantinedSegment(file_system, entry));
  for (const QuarantinedRecord& record : segment.records) {
    ASSIGN_OR_RETURN(const auto salvager, PartSalvager::OpenFromMemory(record.payload));
    RETURN_IF_ERROR(AddErasures(*salvager, own_cluster_id, builders));
  }
  if (!segment.is_segment) {
    ASSIGN_OR_RETURN(const auto salvager, PartSalvager::Open(file_system, entry.path));
    RETURN_IF_ERROR(AddErasures(*salvager, own_cluster_id, builders));
  }
  ForeignErasures::ClusterRuns runs;
  for (auto& [cluster_id, builder] : builders) runs[cluster_id] = builder.FinishRun();
  return runs;
}

}  // namespace

Task<StatusOr<std::shared_ptr<const ErasureSet>>> ForeignErasures::LoadErasures(
    ClusterId cluster_id) {
  if (context_.store.CountAllQuarantinedParts() != listed_count_ ||
      context_.GetTime() >= listing_expiry_time_) {
    CO_RETURN_IF_ERROR(co_await ReadNewEntries());
  }
  std::vector<std::shared_ptr<const ErasureRun>> runs;
  for (const auto& [id, cluster_runs] : runs_by_entry_id_) {
    if (const auto run = cluster_runs.find(cluster_id); run != cluster_runs.end()) {
      runs.push_back(run->second);
    }
  }
  co_return std::make_shared<const ErasureSet>(std::move(runs));
}

Task<Status> ForeignErasures::ReadNewEntries() {
  const uint64_t entry_count = context_.store.CountAllQuarantinedParts();
  CO_ASSIGN_OR_RETURN(const std::vector<QuarantineEntry> entries,
                      co_await context_.store.ListQuarantineEntries());
  std::map<std::string, ClusterRuns> runs_by_entry_id;
  for (const QuarantineEntry& entry : entries) {
    if (const auto known = runs_by_entry_id_.find(entry.id); known != runs_by_entry_id_.end()) {
      runs_by_entry_id.insert(*known);
      continue;
    }
    auto read_erasures = [&file_system = context_.runtime.file_system, entry,
                          cluster_id = context_.topology->GetClusterId()] {
      return ReadErasures(file_system, entry, cluster_id);
    };
    const StatusOr<ClusterRuns> runs =
        co_await RunOnWorker(context_.runtime.workers, Lane::kBackground, std::move(read_erasures));
    // The restore of an unreadable entry reports it, and must not prevent that of the others.
    if (runs.ok()) runs_by_entry_id.emplace(entry.id, *runs);
  }
  runs_by_entry_id_ = std::move(runs_by_entry_id);
  listed_count_ = entry_count;
  listing_expiry_time_ = context_.GetTime() + kListingLifetime;
  co_return OkStatus();
}

}  // namespace waybill
