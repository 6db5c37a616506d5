// The coordinators' log records and checkpoint pages.
#include <map>

#include "coordinator/log/checkpoint.h"
#include "fuzz/fuzz_target.h"
#include "manifest/used_offsets.h"
#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

constexpr size_t kRetainedEditCount = 2;
constexpr uint64_t kCheckpointInterval = 3;

// Does what a coordinator does with a state that it has accepted.
void UseState(const ClusterState& state) {
  for (const PageId id : state.ListChangedPages()) {
    proto::StatePage page;
    state.FillPage(id, page);
  }
  WAYBILL_CHECK(state.CheckPosition(state.GetPosition()).ok());
  for (const proto::Shard& shard : state.GetTopology()->GetMessage().shards()) {
    proto::ShardCursor cursor;
    cursor.set_shard_id(shard.id());
    proto::ManifestUpdate update;
    WAYBILL_CHECK(state.FillUpdate(cursor, &update).ok());
    const Manifest& manifest = state.FindShard(shard.id())->GetManifest();
    WAYBILL_CHECK(Manifest(update.snapshot()).GetEntries() == manifest.GetEntries());
  }
}

// Repairs the link to the previous record, which a mutation of that record would break.
Status ApplyChainedRecord(ClusterState& state, std::string_view bytes) {
  ASSIGN_OR_RETURN(proto::LogRecord record, DecodeRecord(bytes));
  record.set_previous_checksum(state.GetRecordChecksum());
  return state.ApplyRecord(record, ComputeChecksum(bytes));
}

// Each chunk is one record.
bool FuzzLogRecords(std::string_view input) {
  ClusterState state(kRetainedEditCount);
  for (const std::string& bytes : SplitChunks(input)) {
    if (!ApplyChainedRecord(state, bytes).ok()) return false;
  }
  UseState(state);
  return true;
}

struct SampleLog {
  std::vector<std::string> records;
  std::map<std::string, std::string> pages;
  LogIndex checkpoint_index = 0;
};

// Registrations, inserts, a merge and a takeover, up to the completion of a checkpoint round.
SampleLog MakeSampleLog() {
  TestCluster cluster(1, 3);
  cluster.CommitPart(cluster.MakeMerge({cluster.InsertPart(), cluster.InsertPart()}));
  cluster.StartNewRun();
  cluster.InsertPart();
  SampleLog log{.records = cluster.GetRecords()};
  CheckpointWriter writer(kCheckpointInterval);
  while (cluster.GetState().GetCheckpoint().index() == 0) {
    WAYBILL_CHECK(cluster.GetBuilder().AddCommit(cluster.MakeInsert()).has_value());
    proto::LogRecord record = cluster.FinishRecord();
    const LogAppend append = writer.MakeAppend(cluster.GetState(), record);
    writer.ConfirmAppend();
    cluster.ApplyRecord(log.records.emplace_back(append.record));
    for (const CheckpointPage& page : append.pages) log.pages[page.key] = page.value;
  }
  log.checkpoint_index = cluster.GetState().GetCheckpoint().index();
  return log;
}

std::vector<std::string> MakeLogRecordSeeds() {
  const SampleLog log = MakeSampleLog();
  TestCluster cluster(2, 3);
  WAYBILL_CHECK(cluster.SubmitTopologyCommand(MakeOperationCommand(1)).ok());
  cluster.InsertPart();
  for (const auto& [kind, shard_id] :
       {std::pair(proto::SHARD_CHANGE_KIND_MERGE, 1), {proto::SHARD_CHANGE_KIND_SPLIT, 3}}) {
    const auto command = MakeShardCommand(cluster.GetTopology(), kind, shard_id);
    WAYBILL_CHECK(cluster.SubmitTopologyCommand(command).ok());
  }
  return {log.records.front(), JoinChunks(log.records), JoinChunks(cluster.GetRecords())};
}

// A chunk "KEY=VALUE" is a page without its checksum. The last chunk is the record that follows.
bool FuzzCheckpoint(std::string_view input) {
  const uint8_t mode = ConsumeModeByte(input);
  std::vector<std::string> chunks = SplitChunks(input);
  if (chunks.empty()) return false;
  const auto record = DecodeRecord(chunks.back());
  if (!record.ok()) return false;
  std::map<std::string, std::string> pages;  // As in etcd, keys are distinct.
  for (const std::string& chunk : std::span(chunks).first(chunks.size() - 1)) {
    const std::string key = chunk.substr(0, chunk.find('='));
    std::string& value = pages[key] = chunk.substr(std::min(key.size() + 1, chunk.size()));
    if (mode != 0) AppendValue(value, ComputeChecksum(value));
  }
  Checkpoint checkpoint{.head = {.index = record->index()}};
  for (const auto& [key, value] : pages) checkpoint.pages.push_back({key, value});

  StatusOr<ClusterState> state = LoadCheckpoint(checkpoint, ClusterStateLoader(kRetainedEditCount));
  if (!state.ok() || !ApplyChainedRecord(*state, chunks.back()).ok()) return false;
  UseState(*state);
  return true;
}

std::vector<std::string> MakeCheckpointSeeds() {
  const SampleLog log = MakeSampleLog();
  WAYBILL_CHECK(DecodeRecord(log.records.back())->index() == log.checkpoint_index + 1);
  std::vector<std::string> chunks;
  for (const auto& [key, value] : log.pages) {
    if (!value.empty()) chunks.push_back(key + "=" + value.substr(0, value.size() - 8));
  }
  chunks.push_back(log.records.back());
  return {'\1' + JoinChunks(chunks)};
}

bool FuzzUsedOffsets(std::string_view input) {
  proto::UsedOffsets stored;
  if (!stored.ParseFromArray(input.data(), int(input.size()))) return false;
  proto::UsedOffsets ordered;
  MergeUsedOffsets(UnpackUsedOffsets(stored), ordered);
  WAYBILL_CHECK(ContainsUsedOffsets(ordered, ordered));
  proto::UsedOffsets packed;
  MergeUsedOffsets(stored, packed);
  WAYBILL_CHECK(UnpackUsedOffsets(packed).periods_size() == ordered.periods_size());
  return true;
}

std::vector<std::string> MakeUsedOffsetsSeeds() {
  proto::UsedOffsets used;
  used.add_packed_periods();  // The union with a packed record is packed.
  proto::UsedOffsets::Period& period = *used.add_periods();
  period.set_time_zone("Europe/Berlin");
  period.set_offset_seconds(3600);
  period.mutable_times()->set_last(kMicrosecondsPerDay);
  MergeUsedOffsets({}, used);
  return {used.SerializeAsString()};
}

}  // namespace

std::vector<FuzzTarget> ListLogTargets() {
  return {{"log_records", FuzzLogRecords, MakeLogRecordSeeds},
          {"checkpoint", FuzzCheckpoint, MakeCheckpointSeeds},
          {"used_offsets", FuzzUsedOffsets, MakeUsedOffsetsSeeds}};
}

}  // namespace waybill
