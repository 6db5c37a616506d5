#include "replica/part_fetcher.h"

#include <algorithm>

namespace waybill {
namespace {

constexpr Duration kChunkTimeout = 10s;
// Small syncs keep a large transfer from stalling the write path's syncs on the same disk.
constexpr uint64_t kSyncIntervalBytes = 4 * kMiB;

struct StagedDownload {
  StagingArea staging;
  PartInfo info;
  std::unique_ptr<File> file;
  uint64_t size = 0;
  uint64_t synced_size = 0;

  // Blocks. The last chunk also verifies the file.
  Status AppendChunk(std::string_view chunk) {
    if (!file) {
      ASSIGN_OR_RETURN(file, staging.CreateFile(info.id));
    }
    RETURN_IF_ERROR(file->WriteAt(size, chunk));
    size += chunk.size();
    if (size < info.byte_count && size - synced_size < kSyncIntervalBytes) return OkStatus();
    RETURN_IF_ERROR(file->SyncData());
    synced_size = size;
    return size < info.byte_count ? OkStatus() : staging.OpenPart(info)->VerifyChecksums();
  }
};

}  // namespace

PartFetcher::PartFetcher(NodeContext& context, ShardState& state, PeerGroup& peers)
    : context_(context), state_(state), peers_(peers) {}

Task<Status> PartFetcher::FetchPart(PartInfo info) {
  const auto [iterator, is_new] = transfers_.try_emplace(info.id, std::make_shared<Transfer>());
  const std::shared_ptr<Transfer> transfer = iterator->second;
  if (is_new) tasks_.Spawn(RunTransfer(info, transfer));
  if (!transfer->result) co_await transfer->finished.Wait();
  co_return *transfer->result;
}

Task<> PartFetcher::RunTransfer(PartInfo info, std::shared_ptr<Transfer> transfer) {
  const ShardState::WorkGuard guard = state_.BeginWork();
  Status status;
  if (!context_.store.HasPart(info.id)) status = co_await DownloadFromAnyDonor(info);
  if (status.ok()) {
    const auto stored = context_.store.FindPart(info);
    state_.AddFetchedPart(info);
    status = stored.ok() ? co_await context_.store.WaitUntilDurable(*stored) : stored.status();
    // kNotFound would claim that the peers lack the part.
    if (!status.ok()) status = MakeError(StatusCode::kUnavailable, "{}", status);
  }
  transfers_.erase(info.id);
  transfer->result = status;
  transfer->finished.NotifyAll();
}

Task<Status> PartFetcher::DownloadFromAnyDonor(PartInfo info) {
  CO_ASSIGN_OR_RETURN(const auto reservation,
                      context_.store.GetDiskSpace().ReserveBytes(info.byte_count));
  const Status status = co_await DownloadFromPeers(info);
  if (status.ok() || !co_await context_.store.FindQuarantinedCopy(info)) co_return status;
  const Status local_status = co_await DownloadPart(nullptr, info);
  co_return local_status.ok() ? local_status : status;
}

Task<Status> PartFetcher::DownloadFromPeers(PartInfo info) {
  const PeerList peers = peers_.GetPeers();
  size_t first_index = next_peer_index_++;
  if (state_.GetIndex().FindPart(info.id) == nullptr) {
    first_index = std::ranges::find(peers, info.id.GetCreator(), &Peer::node_id) - peers.begin();
  }
  Status error = MakeError(StatusCode::kUnavailable, "no peer is reachable");
  bool is_refused = false;
  bool may_be_supplied = false;
  for (size_t step = 0; step < peers.size(); ++step) {
    Peer& peer = *peers[(first_index + step) % peers.size()];
    error = co_await DownloadPart(&peer, info);
    if (error.ok()) co_return error;
    if (error.code() == StatusCode::kDataLoss) co_await ReportCorruptCopy(peer, info.id);
    if (error.code() == StatusCode::kNotFound || error.code() == StatusCode::kDataLoss) {
      is_refused = true;
      // A peer that is ahead may have seen the part replaced.
      may_be_supplied |= peer.version > state_.GetVersion();
    } else {
      may_be_supplied |= peers_.IsReachable(peer);
    }
  }
  co_return MakeError(
      is_refused && !may_be_supplied ? StatusCode::kNotFound : StatusCode::kUnavailable,
      "cannot fetch part {}: {}", info.id, error);
}

Task<> PartFetcher::ReportCorruptCopy(Peer& peer, PartId id) {
  proto::FetchPartRequest request;
  ToProto(id, request.mutable_id());
  request.set_is_corruption_report(true);
  (co_await peers_.Call(kFetchPartMethod, peer, request, kChunkTimeout)).IgnoreError();
}

Task<Status> PartFetcher::DownloadPart(Peer* donor, PartInfo info) {
  // Insert parts are small, and belong in a segment.
  return info.id.GetOrigin() == PartOrigin::kInsert ? DownloadToMemory(donor, info)
                                                    : DownloadToFile(donor, info);
}

Task<Status> PartFetcher::DownloadToMemory(Peer* donor, PartInfo info) {
  std::string bytes;
  while (bytes.size() < info.byte_count) {
    CO_ASSIGN_OR_RETURN(const std::string chunk, co_await RequestChunk(donor, info, bytes.size()));
    bytes += chunk;
  }
  CO_ASSIGN_OR_RETURN(auto part, Part::OpenFromMemory(std::move(bytes)));
  if (part->GetInfo() != info) {
    co_return MakeError(StatusCode::kDataLoss, "received checksum {:#x}, expected {:#x}",
                        part->GetInfo().checksum, info.checksum);
  }
  co_return context_.store.AddPart(std::move(part)).status();
}

Task<Status> PartFetcher::DownloadToFile(Peer* donor, PartInfo info) {
  Status status = co_await WriteStagedFile(donor, info);
  if (status.ok()) co_return co_await context_.store.PublishParts({info});
  co_await RunOnWorker(context_.runtime.workers, Lane::kMetadata,
                       [staging = context_.store.GetStagingArea(), info] {
                         staging.DiscardFile(info.id);
                         return true;
                       });
  co_return status;
}

Task<Status> PartFetcher::WriteStagedFile(Peer* donor, PartInfo info) {
  const auto download = std::make_shared<StagedDownload>(context_.store.GetStagingArea(), info);
  while (download->size < info.byte_count) {
    CO_ASSIGN_OR_RETURN(std::string chunk, co_await RequestChunk(donor, info, download->size));
    CO_RETURN_IF_ERROR(co_await RunOnWorker(
        context_.runtime.workers, Lane::kBackground,
        [download, chunk = std::move(chunk)] { return download->AppendChunk(chunk); }));
  }
  co_return OkStatus();
}

Task<StatusOr<std::string>> PartFetcher::RequestChunk(Peer* donor, const PartInfo& info,
                                                      uint64_t offset) {
  proto::FetchPartResponse response;
  if (donor == nullptr) {
    CO_ASSIGN_OR_RETURN(*response.mutable_chunk(), co_await ReadChunk(info.id, offset));
  } else {
    proto::FetchPartRequest request;
    ToProto(info.id, request.mutable_id());
    request.set_offset(offset);
    CO_ASSIGN_OR_RETURN(response,
                        co_await peers_.Call(kFetchPartMethod, *donor, request, kChunkTimeout));
  }
  if (response.chunk().empty() || offset + response.chunk().size() > info.byte_count) {
    co_return MakeError(StatusCode::kNotFound, "node {} has no intact copy",
                        donor == nullptr ? context_.node_id : donor->node_id);
  }
  co_return std::move(*response.mutable_chunk());
}

Task<StatusOr<std::string>> PartFetcher::ReadChunk(PartId id, uint64_t offset) {
  std::shared_ptr<const Part> part;
  if (const auto stored = state_.FindStoredPart(id)) {
    part = stored->part;
  } else if (const LivePart* missing_part = state_.GetIndex().FindPart(id)) {
    part = co_await context_.store.FindQuarantinedCopy(missing_part->entry.part);
  }
  if (!part) co_return std::string();
  auto read = [part, offset, size = context_.options.fetch_chunk_bytes] {
    return part->ReadEncodedBytes(offset, size);
  };
  if (!part->GetMemoryBytes().empty()) co_return read();
  co_return co_await RunOnWorker(context_.runtime.workers, Lane::kRead, std::move(read));
}

}  // namespace waybill
