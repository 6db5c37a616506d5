#include "coordinator/last_insert_store.h"

#include <algorithm>

#include "common/log.h"
#include "storage/file_operations.h"
#include "storage/layout.h"
#include "storage/metadata_record.h"

namespace waybill {
namespace {

// The directory may share its disk with etcd, which syncs up to 250 times a second.
constexpr Duration kMinWriteInterval = 200ms;
// Writes alternate between the files, so that a torn one leaves its predecessor. Unlike a rename,
// an overwrite needs no commit of the file system's journal.
constexpr uint64_t kFileCount = 2;
constexpr uint16_t kFormatVersion = 1;

std::string MakeFilePath(const std::string& directory, uint64_t sequence_number) {
  return JoinPath(directory, fmt::format("LAST_INSERTS.{}", sequence_number % kFileCount));
}

proto::LastInserts ReadNewestFile(FileSystem& file_system, const std::string& directory) {
  proto::LastInserts newest;
  for (uint64_t index = 0; index < kFileCount; ++index) {
    const std::string path = MakeFilePath(directory, index);
    const auto bytes = RetryAfterIoError([&] { return ReadFileContents(file_system, path); });
    proto::LastInserts message;
    Status status = bytes.status();
    if (bytes.ok()) {
      ByteReader reader(*bytes);
      status = ReadMetadataRecord(MetadataMagic::kLastInserts, reader, message);
    }
    if (status.ok() && message.sequence_number() > newest.sequence_number()) newest.Swap(&message);
    if (!status.ok() && !absl::IsNotFound(status)) {
      LogWarning("ignoring a file of last inserts", {{"path", path}, {"error", status}});
    }
  }
  return newest;
}

Status WriteFile(FileSystem& file_system, const std::string& directory,
                 const proto::LastInserts& message) {
  std::string bytes;
  AppendMetadataRecord(MetadataMagic::kLastInserts, kFormatVersion, message, bytes);
  const std::string path = MakeFilePath(directory, message.sequence_number());
  auto file = file_system.OpenFile(path, OpenMode::kUpdate);
  const bool is_new_file = absl::IsNotFound(file.status());
  if (is_new_file) {
    RETURN_IF_ERROR(file_system.CreateDirectories(directory));
    file = file_system.OpenFile(path, OpenMode::kWrite);
  }
  RETURN_IF_ERROR(file.status());
  RETURN_IF_ERROR((*file)->WriteAt(0, bytes));
  RETURN_IF_ERROR((*file)->SyncData());
  return is_new_file ? file_system.SyncDirectory(directory) : OkStatus();
}

}  // namespace

const ManifestEntry* FindLastInsert(const ClusterState& state, const proto::Shard& shard) {
  if (!shard.restoring_replica_ids().empty()) return nullptr;
  const Manifest& manifest = state.FindShard(shard.id())->GetManifest();
  // A recovery does not look for an expired part, which would hide the loss of an earlier insert.
  const int64_t cutoff_us = state.GetTopology()->GetCutoff();
  const ManifestEntry* last = manifest.FindEntry(manifest.GetHead());
  if (last != nullptr && !last->part.IsExpired(cutoff_us)) return last;
  last = nullptr;
  for (const auto& [id, entry] : manifest.GetEntries()) {
    if (entry.part.IsExpired(cutoff_us)) continue;
    if (last == nullptr || entry.insert_versions.last > last->insert_versions.last) last = &entry;
  }
  return last;
}

void LastInsertStore::Start(RpcServer& server) {
  server.AddMethod(kGetLastInsertsMethod,
                   [this](const proto::GetLastInsertsRequest&) { return HandleRequest(); });
  is_loaded_ = directory_.empty();
  if (!is_loaded_) tasks_.Spawn(RunWrites());
}

Task<StatusOr<proto::LastInserts>> LastInsertStore::HandleRequest() {
  while (!is_loaded_) co_await changed_.Wait();
  co_return MakeMessage();
}

Task<> LastInsertStore::RunWrites() {
  FileSystem& file_system = runtime_.file_system;
  const proto::LastInserts stored = co_await RunOnWorker(
      runtime_.workers, Lane::kSync,
      [&file_system, directory = directory_] { return ReadNewestFile(file_system, directory); });
  cluster_id_ = stored.cluster_id();
  sequence_number_ = stored.sequence_number() + 1;
  for (const proto::ManifestEntry& entry : stored.entries()) entries_.push_back(FromProto(entry));
  is_loaded_ = true;
  changed_.NotifyAll();

  Status status;
  while (true) {
    while (!UpdateEntries() && status.ok()) co_await changed_.Wait();
    auto write_file = [&file_system, directory = directory_, message = MakeMessage()] {
      return WriteFile(file_system, directory, message);
    };
    const Status previous_status = std::exchange(
        status, co_await RunOnWorker(runtime_.workers, Lane::kSync, std::move(write_file)));
    if (status.ok()) {
      ++sequence_number_;
    } else if (status != previous_status) {
      LogError("cannot store the last inserts; pass a writable --data-dir", {{"error", status}});
    }
    co_await SleepFor(runtime_.clock, kMinWriteInterval);
  }
}

// An entry stays until an overlapping one is as new, because the state may be that of an old log.
bool LastInsertStore::UpdateEntries() {
  if (!state_.IsInitialized()) return false;
  const Topology& topology = *state_.GetTopology();
  if (cluster_id_ != topology.GetClusterId()) entries_.clear();
  cluster_id_ = topology.GetClusterId();
  const auto is_expired = [&](const ManifestEntry& entry) {
    return entry.part.IsExpired(topology.GetCutoff());
  };
  bool has_changed = std::erase_if(entries_, is_expired) > 0;
  if (has_changed) head_versions_.clear();
  for (const proto::Shard& shard : topology.GetMessage().shards()) {
    if (!shard.restoring_replica_ids().empty()) continue;
    const LogIndex head_version = state_.FindShard(shard.id())->GetManifest().GetHeadVersion();
    const auto [element, is_new] = head_versions_.try_emplace(shard.id(), head_version);
    if (!is_new && std::exchange(element->second, head_version) == head_version) continue;
    const ManifestEntry* last = FindLastInsert(state_, shard);
    if (last == nullptr) continue;
    std::erase_if(entries_, [&](const ManifestEntry& entry) {
      return entry.visible_range.Overlaps(last->visible_range) &&
             entry.insert_versions.last <= last->insert_versions.last;
    });
    entries_.push_back(*last);
    has_changed = true;
  }
  return has_changed;
}

proto::LastInserts LastInsertStore::MakeMessage() const {
  proto::LastInserts message;
  message.set_cluster_id(cluster_id_);
  message.set_sequence_number(sequence_number_);
  for (const ManifestEntry& entry : entries_) ToProto(entry, message.add_entries());
  return message;
}

}  // namespace waybill
