// Conversion between a ClusterState and checkpoint pages.
#include "manifest/cluster_state.h"

namespace waybill {

std::vector<PageId> ClusterState::ListChangedPages() const {
  std::vector<PageId> ids;
  ids.reserve(page_change_indexes_.size());
  for (const auto& [id, change_index] : page_change_indexes_) ids.push_back(id);
  return ids;
}

proto::StatePage ClusterState::MakePage(PageId id) const {
  proto::StatePage page;
  page.set_format_version(topology_->GetFormats().log_record);
  page.set_cluster_id(topology_->GetClusterId());
  page.set_index(index_);
  page.set_kind(id.kind);
  page.set_shard_id(id.shard_id);
  page.set_number(id.number);
  switch (id.kind) {
    case proto::PAGE_KIND_TOPOLOGY:
      *page.mutable_topology() = topology_->GetMessage();
      page.mutable_topology()->clear_processes();
      break;
    case proto::PAGE_KIND_PROCESSES:
      for (const proto::Process& process : topology_->GetMessage().processes()) {
        if (process.id() / kProcessesPerPage == id.number) *page.add_processes() = process;
      }
      break;
    case proto::PAGE_KIND_HISTORY:
      for (size_t index = size_t{id.number} * kHistoryRunsPerPage;
           index < history_.size() && index / kHistoryRunsPerPage == id.number; ++index) {
        proto::LogPosition& position = *page.add_history();
        position.set_index(history_[index].first_index);
        position.set_history_id(history_[index].history_id);
      }
      break;
    case proto::PAGE_KIND_SHARD:
      *page.mutable_manifest() = shards_.at(id.shard_id).MakePage(id.number);
      break;
    default:
      break;
  }
  return page;
}

Status ClusterStateLoader::AddPage(const proto::StatePage& page) {
  RETURN_IF_ERROR(CheckLogFormat(page.format_version()));
  if (cluster_id_ == 0) cluster_id_ = page.cluster_id();
  if (page.cluster_id() != cluster_id_) {
    return MakeError(StatusCode::kDataLoss,
                     "the checkpoint has pages of cluster {:016x} and of cluster {:016x}",
                     cluster_id_, page.cluster_id());
  }
  if (page.has_root()) state_.checkpoint_ = page.root();
  if (page.has_topology()) topology_ = page.topology();
  for (const proto::Process& process : page.processes()) processes_[process.id()] = process;
  for (const proto::LogPosition& run : page.history()) history_ids_[run.index()] = run.history_id();
  if (page.has_manifest()) {
    state_.shards_.try_emplace(page.shard_id(), state_.retained_edits_per_shard_)
        .first->second.LoadPage(page.number(), page.manifest());
  }
  return OkStatus();
}

StatusOr<ClusterState> ClusterStateLoader::FinishLoading(LogIndex head_index) && {
  const auto make_missing_page_error = [](std::string_view contents) {
    return MakeError(StatusCode::kDataLoss, "the checkpoint lacks the page with {}", contents);
  };
  state_.index_ = state_.checkpoint_.index();
  state_.record_checksum_ = state_.checkpoint_.record_checksum();
  state_.restore_index_ = head_index;
  if (state_.index_ == 0 || !state_.IsRestoring()) {
    return MakeError(StatusCode::kDataLoss, "the checkpoint has index {}, but the log's head is {}",
                     state_.index_, head_index);
  }

  // The replay adds the later runs again.
  for (const auto& [first_index, history_id] : history_ids_) {
    if (first_index <= state_.index_) state_.history_.push_back({first_index, history_id});
  }
  if (state_.history_.empty()) return make_missing_page_error("the history");

  if (topology_.shards().empty()) return make_missing_page_error("the topology");
  for (const proto::Shard& shard : topology_.shards()) {
    const ShardMetadata* metadata = state_.FindShard(shard.id());
    if (metadata == nullptr || metadata->GetManifest().GetVersion() == 0) {
      return make_missing_page_error(fmt::format("the header of shard {}", shard.id()));
    }
    state_.entry_digest_ += metadata->GetTotals().entry_digest;
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      if (!processes_.contains(replica.node_id())) {
        return make_missing_page_error(fmt::format("process {}", replica.node_id()));
      }
    }
  }
  for (auto& [id, process] : processes_) *topology_.add_processes() = std::move(process);
  RETURN_IF_ERROR(state_.SetTopology(std::move(topology_)));
  return std::move(state_);
}

}  // namespace waybill
