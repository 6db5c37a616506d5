#include "recovery/pending_part_file.h"

#include <algorithm>

#include "common/log.h"
#include "recovery/replica_survey.h"
#include "runtime/backoff.h"
#include "storage/file_operations.h"
#include "storage/layout.h"
#include "storage/metadata_record.h"

namespace waybill {
namespace {

constexpr std::string_view kFileName = "PENDING_PARTS";
constexpr uint16_t kFormatVersion = 1;
// A scan for a part without a copy reads every segment.
constexpr Backoff kScanBackoff(500ms, 10s);

Task<proto::PendingPartList> LoadList(NodeContext& context) {
  co_return co_await RunOnWorker(
      context.runtime.workers, Lane::kSync,
      [&file_system = context.runtime.file_system, directory = context.data_directory,
       cluster_id = context.topology->GetClusterId()] {
        return ReadPendingPartList(file_system, directory, cluster_id);
      });
}

bool IsRestoringShard(const Topology& topology, uint64_t epoch, ShardId shard_id) {
  const proto::Shard* const shard = topology.FindShard(shard_id);
  return GetEpoch(topology.GetVersion()) == epoch && shard != nullptr &&
         !shard->restoring_replica_ids().empty();
}

// Returns those of parts that no other node of listed has an intact copy of.
Task<StatusOr<std::vector<PartInfo>>> FindPartsWithoutPeerCopy(
    NodeContext& context, const proto::PendingPartList::Shard& listed,
    std::vector<PartInfo> parts) {
  std::vector<proto::Process> peers;
  for (const NodeId node_id : listed.node_ids()) {
    const proto::Process* const process = context.topology->FindProcess(node_id);
    if (node_id != context.node_id && process != nullptr) peers.push_back(*process);
  }
  ReplicaSurvey survey(context.runtime.clock, context.rpc, /*timeout=*/0s);
  co_return co_await survey.FindDamagedParts(std::move(peers), std::move(parts));
}

}  // namespace

proto::PendingPartList ReadPendingPartList(FileSystem& file_system,
                                           const std::string& data_directory,
                                           ClusterId cluster_id) {
  const std::string path = JoinPath(data_directory, kFileName);
  const auto bytes = RetryAfterIoError([&] { return ReadFileContents(file_system, path); });
  proto::PendingPartList list;
  Status status = bytes.status();
  if (bytes.ok()) {
    ByteReader reader(*bytes);
    status = ReadMetadataRecord(MetadataMagic::kPendingParts, reader, list);
  }
  if (status.ok() && list.cluster_id() == cluster_id) return list;
  if (!status.ok() && !absl::IsNotFound(status)) {
    LogWarning("ignoring the list of pending parts", {{"path", path}, {"error", status}});
  }
  return {};
}

Status WritePendingPartList(FileSystem& file_system, const std::string& data_directory,
                            const proto::PendingPartList& list) {
  if (list.shards().empty()) {
    const std::string path = JoinPath(data_directory, kFileName);
    RETURN_IF_ERROR(RemoveFileIfPresent(file_system, path + std::string(kTemporarySuffix)));
    RETURN_IF_ERROR(RemoveFileIfPresent(file_system, path));
    return file_system.SyncDirectory(data_directory);
  }
  std::string bytes;
  AppendMetadataRecord(MetadataMagic::kPendingParts, kFormatVersion, list, bytes);
  return ReplaceFileDurably(file_system, data_directory, kFileName, bytes);
}

Task<> ReinsertListedParts(NodeContext& context, ShardState& shard, RowWriter write_rows,
                           ReinsertedParts& reinserted) {
  const proto::PendingPartList list = co_await LoadList(context);
  const auto listed = std::ranges::find(list.shards(), shard.GetShardId(),
                                        &proto::PendingPartList::Shard::shard_id);
  if (list.epoch() != GetEpoch(context.incarnation) || listed == list.shards().end()) co_return;
  std::vector<PartInfo> parts;
  for (const proto::ManifestEntry& entry : listed->parts()) parts.push_back(FromProto(entry).part);
  for (Backoff backoff = kScanBackoff;;) {
    Status status =
        co_await ReinsertParts(context, parts, shard.GetHashRange(), write_rows, reinserted);
    std::erase_if(parts, [&](const PartInfo& part) {
      return IsReinserted(reinserted, part) || part.IsExpired(context.topology->GetCutoff());
    });
    std::vector<PartId> missing_ids;
    if (status.ok()) {
      const auto missing_parts = co_await FindPartsWithoutPeerCopy(context, *listed, parts);
      status = missing_parts.status();
      if (status.ok()) {
        for (const PartInfo& part : *missing_parts) missing_ids.push_back(part.id);
      }
    }
    if (!missing_ids.empty()) {
      status = MakeError(StatusCode::kDataLoss, "{} parts, such as {}, have no intact copy",
                         missing_ids.size(), missing_ids.front());
    }
    shard.SetUnrestorableParts(std::move(missing_ids));
    if (status.ok()) co_return;
    LogWarning("inserting the pending parts will be retried",
               {{"shard", shard.GetShardId()}, {"error", status}});
    co_await SleepFor(context.runtime.clock, backoff.GetNextDelay());
  }
}

Task<> PrunePendingPartList(NodeContext& context, Signal& topology_changed) {
  proto::PendingPartList list = co_await LoadList(context);
  while (!list.shards().empty()) {
    proto::PendingPartList remaining = list;
    auto& shards = *remaining.mutable_shards();
    const auto is_restored = [&](const proto::PendingPartList::Shard& shard) {
      return !IsRestoringShard(*context.topology, list.epoch(), shard.shard_id());
    };
    shards.erase(std::remove_if(shards.begin(), shards.end(), is_restored), shards.end());
    if (shards.size() == list.shards_size()) {
      co_await topology_changed.Wait();
      continue;
    }
    const Status status = co_await RunOnWorker(
        context.runtime.workers, Lane::kSync,
        [&file_system = context.runtime.file_system, directory = context.data_directory,
         guard = context.directory_guard, remaining] {
          RETURN_IF_ERROR(guard->CheckPaths());
          return WritePendingPartList(file_system, directory, remaining);
        });
    if (status.ok()) {
      list = std::move(remaining);
    } else {
      LogWarning("shortening the list of pending parts will be retried", {{"error", status}});
      co_await SleepFor(context.runtime.clock, kStorageRetryDelay);
    }
  }
}

}  // namespace waybill
