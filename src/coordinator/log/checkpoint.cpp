#include "coordinator/log/checkpoint.h"

#include <algorithm>

#include "manifest/arena_message.h"

namespace waybill {
namespace {

// Commits wait for the whole append, so each carries only a little checkpoint work.
constexpr size_t kMaxPagesPerAppend = 8;
constexpr size_t kTargetPageBytesPerAppend = 16 * kKiB;
// A larger record raises both limits in proportion, since nothing is trimmed until the round ends.
constexpr size_t kRecordBytesPerBudget = 16 * kKiB;
constexpr size_t kMaxBudgetCount = (LogAppend::kMaxPageCount - 1) / kMaxPagesPerAppend;
constexpr LogIndex kTrimStepRecords = 16;

// A worker job loads at least this many pages, and whole shards.
constexpr size_t kMinPagesPerJob = 1024;

// Room for the root page and for the record's checkpoint mark or progress.
constexpr size_t kCompletionByteCount = kKiB;

std::string MakePageKey(PageId id) {
  switch (id.kind) {
    case proto::PAGE_KIND_ROOT:
      return "root";
    case proto::PAGE_KIND_TOPOLOGY:
      return "topology";
    case proto::PAGE_KIND_OPERATIONS:
      return "operations";
    case proto::PAGE_KIND_PROCESSES:
      return fmt::format("processes/{}", id.number);
    case proto::PAGE_KIND_KEYS:
      return fmt::format("keys/{}", id.number);
    case proto::PAGE_KIND_HISTORY:
      return fmt::format("history/{}", id.number);
    default:
      if (id.number == ClusterState::kAllPagesNumber) return fmt::format("shard/{}/", id.shard_id);
      return fmt::format("shard/{}/{}", id.shard_id, id.number);
  }
}

std::string MakePageKey(const proto::StatePage& page) {
  return MakePageKey({page.kind(), page.shard_id(), page.number()});
}

CheckpointPage EncodePage(const proto::StatePage& page) {
  CheckpointPage encoded{.key = MakePageKey(page)};
  if (page.has_manifest() && page.manifest().ByteSizeLong() == 0) return encoded;
  encoded.value = page.SerializeAsString();
  AppendValue(encoded.value, ComputeChecksum(encoded.value));
  return encoded;
}

Status DecodePage(const CheckpointPage& encoded, proto::StatePage& page) {
  ByteReader reader(encoded.value);
  const std::string_view bytes = reader.ReadBytes(encoded.value.size() - sizeof(uint64_t));
  const auto checksum = reader.ReadValue<uint64_t>();
  if (reader.HasFailed() || checksum != ComputeChecksum(bytes) ||
      !page.ParseFromArray(bytes.data(), int(bytes.size()))) {
    return MakeError(StatusCode::kDataLoss, "checkpoint page {:?} is corrupt", encoded.key);
  }
  RETURN_IF_ERROR(CheckLogFormat(page.format_version()));
  if (MakePageKey(page) != encoded.key) {
    return MakeError(StatusCode::kDataLoss, "checkpoint page {:?} is stored under key {:?}",
                     MakePageKey(page), encoded.key);
  }
  return OkStatus();
}

// The records of the last round are kept, so that a follower or a restore has a round of slack.
void AddTrimStep(const ClusterState& state, proto::LogRecord& record, LogAppend& append) {
  const LogIndex limit = state.GetCheckpoint().previous_index() + 1;
  if (state.GetFirstRetainedIndex() >= limit) return;
  append.trim_before = std::min(limit, state.GetFirstRetainedIndex() + kTrimStepRecords);
  record.set_first_retained_index(append.trim_before);
}

LogHead GetExpectedHead(const proto::LogRecord& record) {
  if (record.has_initial_topology()) return {};
  return {record.index() - 1, record.previous_checksum()};
}

// After a cutover, ListChangedPages omits the predecessors' pages, which an earlier round needs.
bool CanContinueRound(const ClusterState& state, const proto::CheckpointMark& round) {
  return round.index() > state.GetCheckpoint().index() &&
         std::ranges::all_of(state.GetTopology()->GetMessage().shards(), [&](const auto& shard) {
           return shard.creation_version() <= round.index();
         });
}

bool HasRootPage(const Checkpoint& checkpoint) {
  const std::string root_key = MakePageKey({proto::PAGE_KIND_ROOT});
  return std::ranges::count(checkpoint.pages, root_key, &CheckpointPage::key) > 0;
}

Status AddPages(std::span<const CheckpointPage> pages, ClusterStateLoader& loader) {
  for (const CheckpointPage& encoded : pages) {
    const ArenaMessage<proto::StatePage> page;
    RETURN_IF_ERROR(DecodePage(encoded, *page));
    RETURN_IF_ERROR(loader.AddPage(*page));
  }
  return OkStatus();
}

// Moves the shards' pages out of checkpoint, into groups that share no shard.
std::vector<std::vector<CheckpointPage>> ExtractShardPages(Checkpoint& checkpoint) {
  std::map<std::string, size_t> group_indexes;
  std::vector<std::vector<CheckpointPage>> groups;
  for (CheckpointPage& page : std::exchange(checkpoint.pages, {})) {
    if (!page.key.starts_with("shard/")) {
      checkpoint.pages.push_back(std::move(page));
      continue;
    }
    const auto [entry, is_new] = group_indexes.try_emplace(page.key.substr(0, page.key.rfind('/')));
    if (is_new) {
      if (groups.empty() || groups.back().size() >= kMinPagesPerJob) groups.emplace_back();
      entry->second = groups.size() - 1;
    }
    groups[entry->second].push_back(std::move(page));
  }
  return groups;
}

StatusOr<ClusterStateLoader> LoadShards(std::vector<CheckpointPage> pages,
                                        size_t retained_edits_per_shard) {
  ClusterStateLoader loader(retained_edits_per_shard);
  RETURN_IF_ERROR(AddPages(pages, loader));
  loader.FlushEntries();
  return loader;
}

}  // namespace

LogAppend MakePlainAppend(const proto::LogRecord& record) {
  return {GetExpectedHead(record), record.index(), record.SerializeAsString()};
}

LogAppend CheckpointWriter::MakeAppend(const ClusterState& state, proto::LogRecord& record) {
  LogAppend append{.expected_head = GetExpectedHead(record), .index = record.index()};
  unconfirmed_page_count_ = 0;
  if (state.IsInitialized()) {
    AddTrimStep(state, record, append);
    UpdateRound(state);
    if (round_.index() != 0) AddPages(state, record, append);
    AddProgress(record);
  }
  append.record = record.SerializeAsString();
  return append;
}

void CheckpointWriter::ConfirmAppend() {
  written_page_count_ += std::exchange(unconfirmed_page_count_, 0);
}

void CheckpointWriter::UpdateRound(const ClusterState& state) {
  const LogIndex completed_index = state.GetCheckpoint().index();
  if (const auto& progress = state.GetCheckpointProgress();
      CanContinueRound(state, progress.round())) {
    // The list also has the pages that changed after the round began. It does not need those.
    if (round_.index() != progress.round().index()) {
      round_ = progress.round();
      round_pages_ = state.ListChangedPages();
    }
    const PageId last_id{progress.kind(), progress.shard_id(), progress.number()};
    written_page_count_ = std::ranges::upper_bound(round_pages_, last_id) - round_pages_.begin();
    return;
  }
  // A recovery has deleted the pages of an earlier epoch's round.
  const bool is_in_epoch = GetEpoch(round_.index()) == GetEpoch(state.GetIndex());
  if (is_in_epoch && round_.index() > completed_index) return;
  round_.Clear();
  if (state.GetIndex() - std::max(completed_index, kFirstLogIndex) < interval_records_) return;
  round_.set_index(state.GetIndex());
  round_.set_record_checksum(state.GetRecordChecksum());
  round_pages_ = state.ListChangedPages();
  written_page_count_ = 0;
}

void CheckpointWriter::AddPages(const ClusterState& state, proto::LogRecord& record,
                                LogAppend& append) {
  const size_t record_size = record.ByteSizeLong();
  const size_t byte_limit = LogAppend::kMaxByteCount - record_size - kCompletionByteCount;
  const size_t budget_count = std::min(1 + record_size / kRecordBytesPerBudget, kMaxBudgetCount);
  size_t byte_count = 0;
  while (written_page_count_ + unconfirmed_page_count_ < round_pages_.size()) {
    if (append.pages.size() == budget_count * kMaxPagesPerAppend ||
        byte_count >= budget_count * kTargetPageBytesPerAppend) {
      return;
    }
    const ArenaMessage<proto::StatePage> contents;
    state.FillPage(round_pages_[written_page_count_ + unconfirmed_page_count_], *contents);
    CheckpointPage page = EncodePage(*contents);
    byte_count += page.key.size() + page.value.size();
    if (byte_count > byte_limit) return;
    // It may delete hundreds of pages.
    if (page.IsPrefixDeletion()) byte_count += kTargetPageBytesPerAppend / 2;
    append.pages.push_back(std::move(page));
    ++unconfirmed_page_count_;
  }

  round_.set_previous_index(state.GetCheckpoint().index());
  *record.mutable_completed_checkpoint() = round_;
  proto::StatePage root;
  state.FillPage({proto::PAGE_KIND_ROOT}, root);
  *root.mutable_root() = round_;
  append.pages.push_back(EncodePage(root));
}

void CheckpointWriter::AddProgress(proto::LogRecord& record) const {
  if (unconfirmed_page_count_ == 0 || record.has_completed_checkpoint()) return;
  const PageId last_id = round_pages_[written_page_count_ + unconfirmed_page_count_ - 1];
  proto::CheckpointProgress& progress = *record.mutable_checkpoint_progress();
  *progress.mutable_round() = round_;
  progress.set_kind(last_id.kind);
  progress.set_shard_id(last_id.shard_id);
  progress.set_number(last_id.number);
}

StatusOr<ClusterState> LoadCheckpoint(const Checkpoint& checkpoint, ClusterStateLoader loader) {
  if (!HasRootPage(checkpoint)) {
    const LogIndex first_index = GetFirstIndex(GetEpoch(checkpoint.head.index));
    return loader.MakeEmptyState(std::max(first_index, kFirstLogIndex));
  }
  RETURN_IF_ERROR(AddPages(checkpoint.pages, loader));
  return std::move(loader).FinishLoading(checkpoint.head.index);
}

Task<StatusOr<ClusterState>> LoadCheckpointOnWorkers(WorkerPool& workers, Checkpoint checkpoint,
                                                     size_t retained_edits_per_shard) {
  std::vector<Task<StatusOr<ClusterStateLoader>>> jobs;
  if (HasRootPage(checkpoint)) {
    for (std::vector<CheckpointPage>& pages : ExtractShardPages(checkpoint)) {
      auto load = [pages = std::move(pages), retained_edits_per_shard]() mutable {
        return LoadShards(std::move(pages), retained_edits_per_shard);
      };
      jobs.push_back(RunOnWorker(workers, Lane::kCompute, std::move(load)));
    }
  }
  ClusterStateLoader loader(retained_edits_per_shard);
  for (auto& job : jobs) {
    CO_ASSIGN_OR_RETURN(ClusterStateLoader shards, co_await job);
    CO_RETURN_IF_ERROR(loader.AddShards(std::move(shards)));
  }
  co_return LoadCheckpoint(checkpoint, std::move(loader));
}

}  // namespace waybill
