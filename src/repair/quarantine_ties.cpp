#include "repair/quarantine_ties.h"

#include <optional>
#include <string_view>
#include <utility>

#include "manifest/upgrade_rules.h"
#include "part/part_salvager.h"
#include "repair/tie_order.h"
#include "runtime/task_group.h"
#include "storage/quarantine_contents.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 30s;
constexpr size_t kReadBytes = 256 * kKiB;

class TieSearch {
 public:
  TieSearch(ClusterId cluster_id, const std::vector<RowView>& rows) : cluster_id_(cluster_id) {
    for (const RowView row : rows) {
      keys_.insert(GetTieKey(row));
      hashes_.insert(row.GetHash());
      time_range_.Include(row.GetTime());
    }
  }

  Status SearchEntry(FileSystem& file_system, const QuarantineEntry& entry) {
    const auto description = Part::DescribeFile(file_system, entry.path);
    if (description.ok() && !MayHaveTies(*description)) return OkStatus();
    ASSIGN_OR_RETURN(QuarantinedSegment segment, ReadQuarantinedSegment(file_system, entry));
    if (!segment.is_segment) return SearchPart(PartSalvager::Open(file_system, entry.path));
    Status first_error;
    for (QuarantinedRecord& record : segment.records) {
      if (!MatchesCluster(record.cluster_id)) continue;
      first_error.Update(SearchPart(PartSalvager::OpenFromMemory(std::move(record.payload))));
    }
    return first_error;
  }

  proto::QuarantinedTiesResponse TakeResponse() { return std::move(response_); }

 private:
  bool MatchesCluster(ClusterId id) const {
    return id == cluster_id_ || id == 0 || cluster_id_ == 0;
  }

  bool HasHashWithin(HashRange range) const {
    const auto hash = hashes_.lower_bound(range.first);
    return hash != hashes_.end() && range.Contains(*hash);
  }

  bool MayHaveTies(const PartDescription& part) const {
    return MatchesCluster(part.cluster_id) && HasHashWithin(part.info.hash_range) &&
           part.info.time_range.Overlaps(time_range_);
  }

  Status SearchPart(const StatusOr<std::shared_ptr<PartSalvager>>& opened) {
    RETURN_IF_ERROR(opened.status());
    PartSalvager& salvager = **opened;
    if (salvager.GetDescription() && !MayHaveTies(*salvager.GetDescription())) return OkStatus();
    salvager.SetBlockFilter(std::bind_front(&TieSearch::HasHashWithin, this));
    while (true) {
      ASSIGN_OR_RETURN(const std::string bytes, salvager.ReadRows(kReadBytes));
      if (bytes.empty()) return OkStatus();
      const std::vector<RowView> rows = SplitRows(bytes);
      for (size_t index = 0; index < rows.size(); ++index) {
        if (!keys_.contains(GetTieKey(rows[index]))) continue;
        proto::StoredTie& tie = *response_.add_ties();
        tie.mutable_row()->assign(rows[index].GetBytes());
        tie.set_order_version(salvager.GetStamps()[index].order_version);
      }
    }
  }

  const ClusterId cluster_id_;
  std::set<std::pair<std::string_view, int64_t>> keys_;
  std::set<uint64_t> hashes_;
  TimeRange time_range_ = TimeRange::MakeEmpty();
  proto::QuarantinedTiesResponse response_;
};

}  // namespace

StatusOr<proto::QuarantinedTiesResponse> FindQuarantinedTies(
    FileSystem& file_system, const std::vector<QuarantineEntry>& entries,
    const proto::QuarantinedTiesRequest& request) {
  ASSIGN_OR_RETURN(const std::vector<RowView> rows, ParseRows(request.rows()));
  TieSearch search(request.cluster_id(), rows);
  for (const QuarantineEntry& entry : entries) {
    // The versions of a failed write have never ordered its rows.
    if (entry.record.cause.reason == QuarantineReason::kUncommitted) continue;
    // Any other error is reported when its entry is restored.
    if (Status status = search.SearchEntry(file_system, entry); IsRetryable(status)) {
      return status;
    }
  }
  return search.TakeResponse();
}

Task<std::vector<proto::StoredTie>> QuarantinedTieClient::FetchTies(
    proto::QuarantinedTiesRequest request) {
  const SharedTopology topology = router_.GetTopology();
  std::vector<proto::StoredTie> ties;
  TaskGroup calls;
  for (const proto::Process& node : topology->GetMessage().processes()) {
    if (node.role() != proto::ROLE_NODE || IsOutdated(node, kTieLookupVersion) ||
        failed_node_ids_.contains(node.id())) {
      continue;
    }
    calls.Spawn(AddTiesOfNode(node, request, ties));
  }
  co_await calls.WaitForAll();
  co_return ties;
}

Task<> QuarantinedTieClient::AddTiesOfNode(const proto::Process& node,
                                           const proto::QuarantinedTiesRequest& request,
                                           std::vector<proto::StoredTie>& ties) {
  const auto response =
      co_await router_.CallNode(kQuarantinedTiesMethod, node, request, kCallTimeout);
  if (response.ok()) {
    ties.insert(ties.end(), response->ties().begin(), response->ties().end());
    co_return;
  }
  failed_node_ids_.insert(node.id());
  error_.Update(AddContext(response.status(), fmt::format("node {:?}", node.name())));
}

}  // namespace waybill
