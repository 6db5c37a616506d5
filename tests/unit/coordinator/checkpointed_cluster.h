#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "coordinator/log/checkpoint.h"
#include "unit/manifest/test_cluster.h"

namespace waybill {

// Everything that a restore must reproduce.
inline std::string DescribeState(const ClusterState& state) {
  std::string text =
      fmt::format("{} {} {} {} {} {} {}", state.GetIndex(), state.GetRecordChecksum(),
                  state.GetHistoryId(), state.GetHistoryRunCount(), state.GetFirstRetainedIndex(),
                  state.GetAppenderAddress(), state.GetCheckpoint().ShortDebugString());
  text += state.GetTopology()->GetMessage().SerializeAsString();
  for (const proto::Shard& shard : state.GetTopology()->GetMessage().shards()) {
    const ShardMetadata& metadata = *state.FindShard(shard.id());
    text += metadata.GetManifest().MakeSnapshot().SerializeAsString();
    proto::ManifestSnapshot header_page;
    metadata.FillPage(ShardMetadata::kHeaderPageNumber, &header_page);
    text += header_page.SerializeAsString();
    text += fmt::format("{} {}", metadata.GetTotals().row_count, metadata.GetTotals().byte_count);
  }
  proto::StatePage operations_page;
  state.FillPage({proto::PAGE_KIND_OPERATIONS}, operations_page);
  return text + operations_page.SerializeAsString();
}

// A cluster whose appends go through a CheckpointWriter into an in-memory store.
class CheckpointedCluster : public TestCluster {
 public:
  static constexpr size_t kRetainedEditCount = 1000;

  CheckpointedCluster(uint32_t shard_count, uint64_t interval_records)
      : TestCluster(shard_count, 3, kRetainedEditCount), writer_(interval_records) {
    LogIndex index = kFirstLogIndex;
    for (const std::string& record : GetRecords()) records_[index++] = record;
  }

  // Appends the record being built. If state is set, it supplies the pages and is advanced too.
  LogAppend Append(CheckpointWriter& writer, ClusterState* state = nullptr) {
    proto::LogRecord record = FinishRecord();
    LogAppend append = writer.MakeAppend(state != nullptr ? *state : GetState(), record);
    size_t byte_count = append.record.size();
    for (const CheckpointPage& page : append.pages) {
      byte_count += page.key.size() + page.value.size();
      pages_[page.key] = page.value;
      if (page.value.empty()) pages_.erase(page.key);
      if (page.IsPrefixDeletion()) {
        std::erase_if(pages_,
                      [&](const auto& stored) { return stored.first.starts_with(page.key); });
      }
    }
    EXPECT_LE(byte_count, LogAppend::kMaxByteCount);
    EXPECT_LE(append.pages.size(), LogAppend::kMaxPageCount);
    records_[append.index] = append.record;
    records_.erase(records_.begin(), records_.lower_bound(append.trim_before));
    ApplyRecord(append.record);
    if (state != nullptr) EXPECT_TRUE(state->ApplyRecord(append.record).ok());
    return append;
  }

  LogAppend Append() {
    LogAppend append = Append(writer_);
    writer_.ConfirmAppend();
    return append;
  }

  // Returns the keys of the pages written until a round that starts after this call completes.
  std::vector<std::string> CompleteRound() {
    std::vector<std::string> keys;
    for (const LogIndex index = GetState().GetIndex();
         GetState().GetCheckpoint().index() < index;) {
      for (const CheckpointPage& page : Append().pages) keys.push_back(page.key);
    }
    return keys;
  }

  // Appends a merge chain that ends in part_count parts of the given level.
  void AddParts(size_t part_count, uint32_t level) {
    proto::CommitRequest request = MakeInsert(1, part_count);
    for (uint32_t next_level = 1; next_level <= level + 1; ++next_level) {
      ASSERT_EQ(**GetBuilder().AddCommit(request), proto::COMMIT_OUTCOME_COMMITTED);
      Append();
      request = MakeMerge({GetAddedId(request)}, 1, next_level == level ? part_count : 1);
    }
  }

  StatusOr<ClusterState> RestoreState() const {
    Checkpoint checkpoint{.head = {GetState().GetIndex(), GetState().GetRecordChecksum()}};
    for (const auto& [key, value] : pages_) checkpoint.pages.push_back({key, value});
    ASSIGN_OR_RETURN(ClusterState state,
                     LoadCheckpoint(checkpoint, ClusterStateLoader(kRetainedEditCount)));
    while (state.GetIndex() < checkpoint.head.index) {
      RETURN_IF_ERROR(state.ApplyRecord(records_.at(state.GetNextIndex())));
    }
    return state;
  }

  std::map<std::string, std::string>& GetPages() { return pages_; }
  std::set<ShardId> ListStoredShardIds() const {
    std::set<ShardId> ids;
    for (const auto& [key, value] : pages_) {
      if (key.starts_with("shard/")) ids.insert(std::stoul(key.substr(key.find('/') + 1)));
    }
    return ids;
  }
  std::set<ShardId> ListLiveShardIds() const {
    std::set<ShardId> ids;
    for (const proto::Shard& shard : GetTopology().GetMessage().shards()) ids.insert(shard.id());
    return ids;
  }
  size_t GetStoredRecordCount() const { return records_.size(); }

 private:
  CheckpointWriter writer_;
  std::map<LogIndex, std::string> records_;
  std::map<std::string, std::string> pages_;
};

}  // namespace waybill
