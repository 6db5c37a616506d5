// Conversion between a ClusterState and checkpoint pages.
#include <algorithm>

#include "manifest/cluster_state.h"
#include "manifest/key_buckets.h"

namespace waybill {
namespace {

Status MakeMissingPageError(std::string_view contents) {
  return MakeError(StatusCode::kDataLoss, "the checkpoint lacks the page with {}", contents);
}

Status CheckHeaderPage(const ClusterState& state, ShardId id) {
  const ShardMetadata* shard = state.FindShard(id);
  if (shard != nullptr && shard->GetManifest().GetVersion() != 0) return OkStatus();
  return MakeMissingPageError(fmt::format("the header of shard {}", id));
}

}  // namespace

std::vector<PageId> ClusterState::ListChangedPages() const {
  std::vector<PageId> ids;
  ids.reserve(page_change_indexes_.size());
  for (const auto& [id, change_index] : page_change_indexes_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

void ClusterState::FillPage(PageId id, proto::StatePage& page) const {
  page.set_format_version(GetFormatNumbers(topology_->GetMessage().cluster_version()).log_record);
  page.set_cluster_id(topology_->GetClusterId());
  page.set_index(index_);
  page.set_kind(id.kind);
  page.set_shard_id(id.shard_id);
  page.set_number(id.number);
  switch (id.kind) {
    case proto::PAGE_KIND_TOPOLOGY:
      *page.mutable_topology() = topology_->GetMessage();
      page.mutable_topology()->clear_processes();
      if (page.topology().has_api_keys())
        page.mutable_topology()->mutable_api_keys()->clear_buckets();
      break;
    case proto::PAGE_KIND_KEYS:
      for (const proto::KeyBucket& bucket : topology_->GetMessage().api_keys().buckets()) {
        if (bucket.number() == id.number) *page.mutable_key_bucket() = bucket;
      }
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
      FillShardPage(id, page.mutable_manifest());
      break;
    case proto::PAGE_KIND_OPERATIONS:
      operations_.FillPage(&page);
      break;
    default:
      break;
  }
}

// An empty page deletes the stored one.
void ClusterState::FillShardPage(PageId id, proto::ManifestSnapshot* page) const {
  if (const ShardMetadata* shard = FindShard(id.shard_id)) return shard->FillPage(id.number, page);
  const ReplacedShard* replaced = FindReplacedShard(id.shard_id);
  if (replaced != nullptr && replaced->has_pages) replaced->metadata.FillPage(id.number, page);
}

// Only now do the topology, the processes and the shards reflect the same record.
Status ClusterState::FinishRestore() {
  entry_digest_ = 0;
  for (const proto::Shard& shard : topology_->GetMessage().shards()) {
    RETURN_IF_ERROR(CheckHeaderPage(*this, shard.id()));
    entry_digest_ += FindShard(shard.id())->GetTotals().entry_digest;
    for (const proto::ReplicaAssignment& replica : shard.replicas()) {
      if (topology_->FindProcess(replica.node_id()) == nullptr) {
        return MakeMissingPageError(fmt::format("process {}", replica.node_id()));
      }
    }
  }
  // The others were replaced before the checkpoint, and their pages have yet to be deleted.
  absl::erase_if(shards_, [&](const auto& shard) {
    if (topology_->FindShard(shard.first) != nullptr) return false;
    MarkShardForDeletion(shard.first);
    return true;
  });
  return OkStatus();
}

Status ClusterStateLoader::CheckClusterId(ClusterId cluster_id) {
  if (cluster_id_ == 0) cluster_id_ = cluster_id;
  if (cluster_id == cluster_id_) return OkStatus();
  return MakeError(StatusCode::kDataLoss,
                   "the checkpoint has pages of cluster {:016x} and of cluster {:016x}",
                   cluster_id_, cluster_id);
}

Status ClusterStateLoader::AddPage(const proto::StatePage& page) {
  RETURN_IF_ERROR(CheckLogFormat(page.format_version()));
  RETURN_IF_ERROR(CheckClusterId(page.cluster_id()));
  if (page.has_root()) state_.checkpoint_ = page.root();
  if (page.has_topology()) {
    topology_ = page.topology();
    state_.topology_page_index_ = page.index();
  }
  if (page.kind() == proto::PAGE_KIND_OPERATIONS) {
    state_.operations_.LoadPage(page);
    state_.operations_page_index_ = page.index();
  }
  if (page.has_key_bucket()) key_buckets_.push_back(page.key_bucket());
  for (const proto::Process& process : page.processes()) processes_[process.id()] = process;
  for (const proto::LogPosition& run : page.history()) history_ids_[run.index()] = run.history_id();
  if (page.has_manifest()) {
    if (page.number() > ShardMetadata::kHashedPageCount) {
      return MakeError(StatusCode::kDataLoss,
                       "the checkpoint has page {} of shard {}, above the last page {}",
                       page.number(), page.shard_id(), ShardMetadata::kHashedPageCount);
    }
    if (page.shard_id() != pending_shard_id_) FlushEntries();
    pending_shard_id_ = page.shard_id();
    state_.shards_.try_emplace(page.shard_id(), state_.retained_edits_per_shard_)
        .first->second.LoadPage(page.number(), page.manifest(), pending_entries_);
  }
  return OkStatus();
}

void ClusterStateLoader::FlushEntries() {
  if (pending_entries_.empty()) return;
  state_.shards_.at(pending_shard_id_).LoadEntries(pending_entries_);
  pending_entries_.clear();
}

Status ClusterStateLoader::AddShards(ClusterStateLoader other) {
  RETURN_IF_ERROR(CheckClusterId(other.cluster_id_));
  other.FlushEntries();
  state_.shards_.merge(other.state_.shards_);
  return OkStatus();
}

StatusOr<ClusterState> ClusterStateLoader::FinishLoading(LogIndex head_index) && {
  FlushEntries();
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
  if (state_.history_.empty()) return MakeMissingPageError("the history");
  if (state_.operations_page_index_ == 0) return MakeMissingPageError("the operations");
  if (topology_.shards().empty()) return MakeMissingPageError("the topology");
  for (const proto::Shard& shard : topology_.shards()) {
    // The replay creates the others.
    if (shard.creation_version() <= state_.index_) {
      RETURN_IF_ERROR(CheckHeaderPage(state_, shard.id()));
    }
  }
  for (auto& [id, process] : processes_) *topology_.add_processes() = std::move(process);
  for (auto& bucket : key_buckets_)
    MergeKeyBucket(std::move(bucket), *topology_.mutable_api_keys());
  RETURN_IF_ERROR(state_.SetTopology(std::move(topology_)));
  return std::move(state_);
}

}  // namespace waybill
