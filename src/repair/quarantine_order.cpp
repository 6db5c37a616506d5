#include "repair/quarantine_order.h"

#include <map>
#include <string_view>
#include <utility>

#include "repair/row_search.h"
#include "repair/tie_order.h"
#include "storage/quarantine_contents.h"

namespace waybill {
namespace {

constexpr size_t kMaxOpenFileCount = 16;

void AddForeignParts(QuarantinedSegment segment, ClusterId cluster_id,
                     std::vector<std::shared_ptr<const Part>>& parts) {
  for (QuarantinedRecord& record : segment.records) {
    auto part = Part::OpenFromMemory(std::move(record.payload));
    if (part.ok() && (*part)->GetClusterId() != cluster_id) parts.push_back(*std::move(part));
  }
}

}  // namespace

Task<StatusOr<QuarantineOrder::PartList>> QuarantineOrder::OpenQuarantinedParts() {
  CO_ASSIGN_OR_RETURN(auto entries, co_await context_.store.ListQuarantineEntries());
  co_return co_await RunOnWorker(
      context_.runtime.workers, Lane::kBackground,
      [&file_system = context_.runtime.file_system, entries = std::move(entries),
       cluster_id = context_.topology->GetClusterId()] {
        const auto cache =
            std::make_shared<PartCache>(PartCacheLimits{.open_file_count = kMaxOpenFileCount});
        PartList parts;
        for (const QuarantineEntry& entry : entries) {
          if (auto segment = ReadQuarantinedSegment(file_system, entry);
              segment.ok() && segment->is_segment) {
            AddForeignParts(*std::move(segment), cluster_id, parts);
            continue;
          }
          const auto description = Part::DescribeFile(file_system, entry.path);
          if (!description.ok()) continue;
          parts.push_back(Part::OpenFromFile(file_system, cache, entry.path,
                                             description->cluster_id, description->info));
        }
        return parts;
      });
}

Task<Status> QuarantineOrder::ImportRows(ClusterId source_id, ReinsertedRows& rows) {
  std::vector<proto::StoredTie> stored_ties;
  if (context_.topology->HasFeature(kCommitOrderFeature)) {
    CO_ASSIGN_OR_RETURN(stored_ties, co_await FetchStoredTies(router_, rows.bytes));
  }
  std::map<std::pair<std::string_view, int64_t>, TieStampMap> ties_by_key;
  for (const proto::StoredTie& tie : stored_ties) {
    CO_ASSIGN_OR_RETURN(const std::vector<RowView> tie_rows, ParseRows(tie.row()));
    for (const RowView row : tie_rows) {
      ties_by_key[GetTieKey(row)].emplace(row.GetBytes(),
                                          RowStamp{.order_version = tie.order_version()});
    }
  }
  const auto add_stored_ties = [&ties_by_key](RowView row, TieStampMap& ties) {
    const auto found = ties_by_key.find(GetTieKey(row));
    if (found != ties_by_key.end()) ties = found->second;
    return OkStatus();
  };
  CO_ASSIGN_OR_RETURN(std::vector<TieGroup> groups,
                      ListTieGroups(rows, context_.topology->GetCutoff(), add_stored_ties));
  if (!groups.empty()) {
    if (!parts_) {
      CO_ASSIGN_OR_RETURN(parts_, co_await OpenQuarantinedParts());
    }
    // Damage is skipped here, and counted when its entry is restored.
    auto complete_groups = [parts = *parts_, source_id, groups = std::move(groups)]() mutable {
      for (const auto& part : parts) {
        if (part->GetClusterId() != source_id) continue;
        for (TieGroup& group : groups) {
          const RowView row(group.source_ties.begin()->first.data());
          AddTies(*part, row, group.source_ties).IgnoreError();
        }
      }
      return std::move(groups);
    };
    groups = co_await RunOnWorker(context_.runtime.workers, Lane::kBackground,
                                  std::move(complete_groups));
  }
  omitted_count_ += ImportOrderVersions(groups, allows_reordering_, rows);
  co_return OkStatus();
}

}  // namespace waybill
