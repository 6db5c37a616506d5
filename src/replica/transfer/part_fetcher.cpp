#include "replica/transfer/part_fetcher.h"

#include <algorithm>
#include <deque>
#include <vector>

#include "common/log.h"
#include "manifest/quorum.h"

namespace waybill {
namespace {

constexpr Duration kChunkTimeout = 10s;
// An event loop handles a chunk of this size in about 0.1 ms, which its lookups wait for.
constexpr uint64_t kMaxBulkChunkBytes = 256 * kKiB;
constexpr size_t kMaxBulkChunksInFlight = 8;
// A throttled transfer keeps fewer chunks in flight, since a failure discards them.
constexpr Duration kSlowChunkDelay = 250ms;
// A node with a failed disk drops what it fetches, so it must not ask its peers at full speed.
constexpr Duration kFailedDiskDelay = 5s;
// After a failed combination of damaged copies, which may have read all of them.
constexpr Duration kCombinationDelay = 3s;
constexpr Duration kCombinationDelayPerMib = 1s;

struct PendingChunk {
  TimePoint request_time;
  Future<StatusOr<std::string>> bytes;
};

Task<> StoreChunk(Task<StatusOr<std::string>> request, PendingChunk chunk) {
  chunk.bytes.SetValue(co_await request);
}

// status is the result of a local step of a download, which may also have rejected the donor's
// bytes.
Status GetWriteError(const Status& status) {
  return IsFileAccessError(status) || absl::IsResourceExhausted(status)
             ? absl::InternalError(status.message())
             : OkStatus();
}

// Each byte of the result has the value that most copies have there. They have one size.
std::string SelectMajorityBytes(const std::vector<std::string>& copies) {
  std::string result = copies.front();
  if (std::ranges::count(copies, result) == std::ssize(copies)) return result;
  for (size_t offset = 0; offset < result.size(); ++offset) {
    size_t lead = 0;  // Boyer and Moore's vote.
    for (const std::string& copy : copies) {
      if (lead == 0) result[offset] = copy[offset];
      lead = copy[offset] == result[offset] ? lead + 1 : lead - 1;
    }
  }
  return result;
}

}  // namespace

PartFetcher::PartFetcher(NodeContext& context, ShardState& state, PeerGroup& peers)
    : context_(context), state_(state), peers_(peers), donor_(context, state, peers) {
  context_.transfers->AddReplica(state_);
}

PartFetcher::~PartFetcher() { context_.transfers->RemoveReplica(state_); }

Task<Status> PartFetcher::FetchPart(ManifestEntry entry, TransferClass transfer_class) {
  const auto [iterator, is_new] = transfers_.try_emplace(entry.part.id);
  if (is_new) {
    iterator->second = std::make_shared<Transfer>(entry, transfer_class == TransferClass::kBulk);
  }
  const std::shared_ptr<Transfer> transfer = iterator->second;
  if (is_new) tasks_.Spawn(RunTransfer(transfer));
  if (!transfer->result) co_await transfer->finished.Wait();
  co_return *transfer->result;
}

Task<> PartFetcher::RunTransfer(std::shared_ptr<Transfer> transfer) {
  const PartInfo& info = transfer->entry.part;
  const ShardState::WorkGuard guard = state_.BeginWork();
  const OperationSequencer::Ticket ticket(context_.transfers->GetSequencer(), {info.id});
  co_await ticket.WaitForPredecessors();
  Status status;
  if (!context_.store.HasPart(info.id)) status = co_await DownloadFromAnyDonor(*transfer);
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

Task<Status> PartFetcher::DownloadFromAnyDonor(Transfer& transfer) {
  const PartInfo& info = transfer.entry.part;
  for (const TimePoint deadline = context_.GetTime() + kFailedDiskDelay;
       context_.is_disk_failed && context_.GetTime() < deadline;) {
    co_await SleepFor(context_.runtime.clock, kTickInterval);
    CO_RETURN_IF_ERROR(CheckStillNeeded(info.id));
  }
  CO_ASSIGN_OR_RETURN(const auto reservation,
                      context_.store.GetDiskSpace().ReserveBytes(info.byte_count));
  if (info.id.GetOrigin() == PartOrigin::kInsert) {
    // Otherwise a replica whose disk has fallen behind would fetch and drop the part repeatedly.
    CO_RETURN_IF_ERROR(context_.store.CheckMemoryLimit());
  } else {
    transfer.is_resumable =
        transfer.is_bulk || context_.transfers->GetPartialFiles().contains(info.id);
    transfer.download = std::make_shared<StagedDownload>(
        context_.store.GetStagingArea(), PartDescription{context_.topology->GetClusterId(), info},
        transfer.is_resumable);
  }
  const Status status = co_await DownloadFromPeers(transfer);
  if (status.ok() ||
      (transfer.write_error.ok() && co_await context_.store.FindQuarantinedCopy(info) &&
       (co_await DownloadPart(nullptr, transfer)).ok())) {
    co_return OkStatus();
  }
  if (absl::IsNotFound(status) && co_await CombineDamagedCopies(transfer)) co_return OkStatus();
  if (transfer.download && transfer.download->IsOpen() && !transfer.is_resumable) {
    CO_RETURN_IF_ERROR(co_await RunDownloadJob(transfer, [](StagedDownload& download) {
      download.DiscardFile();
      return OkStatus();
    }));
  }
  co_return status;
}

// The result is verified against the manifest's checksum, like any other download.
Task<bool> PartFetcher::CombineDamagedCopies(Transfer& transfer) {
  const PartInfo& info = transfer.entry.part;
  std::erase_if(next_combination_times_,
                [now = context_.GetTime()](const auto& element) { return element.second <= now; });
  if (next_combination_times_.contains(info.id) || !context_.store.FindDamagedCopy(info)) {
    co_return false;
  }
  transfer.is_combining = true;
  const Status status = co_await DownloadPart(nullptr, transfer);
  if (status.ok()) {
    LogInfo("combined the damaged copies of a part",
            {{"shard", state_.GetShardId()}, {"part", info.id}});
  } else {
    next_combination_times_[info.id] = context_.GetTime() + kCombinationDelay +
                                       kCombinationDelayPerMib * int64_t(info.byte_count / kMiB);
  }
  co_return status.ok();
}

// Each part has one donor at a time. Choosing the least busy one gives a faster donor more parts.
PeerList PartFetcher::OrderDonors(PartId id) {
  PeerList donors = peers_.GetPeers();
  if (donors.empty()) return donors;
  std::ranges::rotate(donors, donors.begin() + next_peer_index_++ % donors.size());
  const bool is_committed = state_.GetIndex().FindPart(id) != nullptr;
  std::ranges::stable_sort(donors, {}, [&](const Peer* peer) {
    const auto transfer_count = std::ranges::count_if(
        transfers_, [&](const auto& element) { return element.second->donor == peer; });
    return std::tuple(is_committed || peer->node_id != id.GetCreator(), !peers_.IsUsable(*peer),
                      peer->health == proto::HEALTH_DEGRADED, transfer_count);
  });
  return donors;
}

Task<Status> PartFetcher::DownloadFromPeers(Transfer& transfer) {
  const PartId id = transfer.entry.part.id;
  Status error = MakeError(StatusCode::kUnavailable, "no peer is reachable");
  bool is_refused = false;
  bool may_be_supplied = false;
  for (Peer* peer : OrderDonors(id)) {
    CO_RETURN_IF_ERROR(CheckStillNeeded(id));
    error = co_await DownloadPart(peer, transfer);
    if (error.ok()) co_return error;
    CO_RETURN_IF_ERROR(transfer.write_error);
    if (error.code() == StatusCode::kDataLoss) co_await ReportCorruptCopy(*peer, id);
    if (error.code() == StatusCode::kNotFound || error.code() == StatusCode::kDataLoss) {
      // That a seeding peer lacks the part says nothing about the shard.
      is_refused |= peer->state != proto::REPLICA_STATE_SEEDING;
      // A peer that is ahead may have seen the part replaced.
      may_be_supplied |= peer->version > state_.GetVersion();
    } else {
      may_be_supplied |= peers_.IsReachable(*peer);
    }
  }
  co_return MakeError(
      is_refused && !may_be_supplied ? StatusCode::kNotFound : StatusCode::kUnavailable,
      "cannot fetch part {}: {}", id, error);
}

Task<> PartFetcher::ReportCorruptCopy(Peer& peer, PartId id) {
  proto::FetchPartRequest request;
  ToProto(id, request.mutable_id());
  request.set_is_corruption_report(true);
  (co_await peers_.Call(kFetchPartMethod, peer, request, kChunkTimeout)).IgnoreError();
}

Task<Status> PartFetcher::DownloadPart(Peer* donor, Transfer& transfer) {
  transfer.donor = donor;
  return transfer.download ? DownloadToFile(donor, transfer) : DownloadToMemory(donor, transfer);
}

Task<Status> PartFetcher::DownloadToMemory(Peer* donor, const Transfer& transfer) {
  const PartInfo& info = transfer.entry.part;
  std::string bytes;
  while (bytes.size() < info.byte_count) {
    CO_ASSIGN_OR_RETURN(const std::string chunk,
                        co_await RequestChunk(donor, transfer, bytes.size()));
    bytes += chunk;
  }
  CO_ASSIGN_OR_RETURN(auto part, Part::OpenFromMemory(std::move(bytes)));
  if (part->GetInfo() != info) {
    co_return MakeError(StatusCode::kDataLoss, "received checksum {:#x}, expected {:#x}",
                        part->GetInfo().checksum, info.checksum);
  }
  co_return context_.store.AddPart(std::move(part)).status();
}

Task<Status> PartFetcher::DownloadToFile(Peer* donor, Transfer& transfer) {
  const PartInfo& info = transfer.entry.part;
  transfer.download->DiscardUnverifiedBytes();
  if (!transfer.download->IsOpen()) {
    proto::FetchPartRequest request;
    request.set_is_index(true);
    CO_ASSIGN_OR_RETURN(std::string index, co_await RequestBytes(donor, transfer, request));
    CO_RETURN_IF_ERROR(co_await RunDownloadJob(
        transfer,
        [index = std::move(index)](StagedDownload& download) { return download.Open(index); }));
  }
  CO_RETURN_IF_ERROR(co_await AppendRemainingChunks(donor, transfer));
  CO_RETURN_IF_ERROR(co_await RunDownloadJob(
      transfer, [](StagedDownload& download) { return download.Finish(); }));
  context_.transfers->ForgetPartialFile(info.id);
  const Status status = co_await context_.store.PublishParts({info});
  transfer.write_error.Update(GetWriteError(status));
  co_return status;
}

Task<Status> PartFetcher::AppendRemainingChunks(Peer* donor, Transfer& transfer) {
  const uint64_t part_size = transfer.entry.part.byte_count;
  const size_t max_window_size = transfer.is_bulk ? kMaxBulkChunksInFlight : 1;
  size_t window_size = std::min<size_t>(2, max_window_size);
  uint64_t offset = transfer.download->GetReceivedSize();
  std::deque<PendingChunk> chunks;
  TaskScope requests;
  const auto fill_window = [&] {
    for (; offset < part_size && chunks.size() < window_size;
         offset += GetChunkSize(transfer, offset)) {
      requests.Spawn(StoreChunk(RequestChunk(donor, transfer, offset),
                                chunks.emplace_back(context_.GetTime())));
    }
  };
  for (fill_window(); !chunks.empty();) {
    CO_ASSIGN_OR_RETURN(std::string chunk, co_await chunks.front().bytes.TakeValue());
    const bool is_slow = context_.GetTime() - chunks.front().request_time > kSlowChunkDelay;
    chunks.pop_front();
    window_size = is_slow ? 1 : std::min(window_size + 1, max_window_size);
    fill_window();
    CO_RETURN_IF_ERROR(
        co_await RunDownloadJob(transfer, [chunk = std::move(chunk)](StagedDownload& download) {
          return download.AppendChunk(chunk);
        }));
  }
  co_return OkStatus();
}

template <typename Work>
Task<Status> PartFetcher::RunDownloadJob(Transfer& transfer, Work work) {
  const Status status = co_await RunOnWorker(
      context_.runtime.workers, transfer.is_bulk ? Lane::kBackground : Lane::kMerge,
      [download = transfer.download, work = std::move(work)] { return work(*download); });
  transfer.write_error.Update(GetWriteError(status));
  if (transfer.is_resumable) {
    context_.transfers->SetPartialFile(transfer.entry.part.id,
                                       transfer.download->GetReceivedSize());
  }
  co_return status;
}

uint64_t PartFetcher::GetChunkSize(const Transfer& transfer, uint64_t offset) const {
  const uint64_t size = std::min<uint64_t>(context_.options.fetch_chunk_bytes,
                                           transfer.entry.part.byte_count - offset);
  return transfer.is_bulk ? std::min(size, kMaxBulkChunkBytes) : size;
}

Task<StatusOr<std::string>> PartFetcher::RequestChunk(Peer* donor, const Transfer& transfer,
                                                      uint64_t offset) {
  proto::FetchPartRequest request;
  request.set_offset(offset);
  request.set_size(GetChunkSize(transfer, offset));
  CO_ASSIGN_OR_RETURN(std::string chunk, co_await RequestBytes(donor, transfer, request));
  if (chunk.size() != request.size()) {
    co_return MakeError(StatusCode::kDataLoss, "received {} bytes at offset {}, expected {}",
                        chunk.size(), offset, request.size());
  }
  context_.counters.fetched_byte_count += chunk.size();
  if (!state_.IsCaughtUp() && state_.PredatesStart(transfer.entry)) {
    state_.AddCopiedBytes(chunk.size());
  }
  co_return chunk;
}

Task<StatusOr<std::string>> PartFetcher::RequestBytes(Peer* donor, const Transfer& transfer,
                                                      proto::FetchPartRequest request) {
  return transfer.is_combining ? RequestFromAllCopies(transfer, std::move(request))
                               : RequestFromDonor(donor, transfer, std::move(request));
}

Task<StatusOr<std::string>> PartFetcher::RequestFromAllCopies(const Transfer& transfer,
                                                              proto::FetchPartRequest request) {
  request.set_allows_damaged_copy(true);
  std::vector<Peer*> donors = {nullptr};
  for (Peer* peer : peers_.GetPeers()) {
    if (peers_.IsReachable(*peer)) donors.push_back(peer);
  }
  std::vector<std::string> copies;
  for (Peer* donor : donors) {
    StatusOr<std::string> bytes = co_await RequestFromDonor(donor, transfer, request);
    // A donor verifies the index as it reads it.
    if (bytes.ok() && request.is_index()) co_return bytes;
    if (bytes.ok() && bytes->size() == request.size()) copies.push_back(*std::move(bytes));
  }
  if (copies.size() < 2) co_return absl::NotFoundError("too few copies are readable");
  co_return co_await RunOnWorker(
      context_.runtime.workers, Lane::kBackground,
      [copies = std::move(copies)] { return SelectMajorityBytes(copies); });
}

Task<StatusOr<std::string>> PartFetcher::RequestFromDonor(Peer* donor, const Transfer& transfer,
                                                          proto::FetchPartRequest request) {
  const PartId id = transfer.entry.part.id;
  ToProto(id, request.mutable_id());
  request.set_is_bulk(transfer.is_bulk);
  while (!co_await PaceReception(request)) CO_RETURN_IF_ERROR(CheckStillNeeded(id));
  proto::FetchPartResponse response;
  do {
    CO_RETURN_IF_ERROR(CheckStillNeeded(id));
    if (donor == nullptr) {
      CO_ASSIGN_OR_RETURN(*response.mutable_chunk(), co_await donor_.ReadChunk(request));
    } else {
      RpcClient* const rpc = transfer.is_bulk ? &context_.transfers->GetBulkRpc() : &context_.rpc;
      CO_ASSIGN_OR_RETURN(
          response, co_await peers_.Call(kFetchPartMethod, *donor, request, kChunkTimeout, rpc));
    }
  } while (response.is_throttled());
  if (response.chunk().empty()) {
    co_return MakeError(StatusCode::kNotFound, "node {} has no intact copy",
                        donor == nullptr ? context_.node_id : donor->node_id);
  }
  co_return std::move(*response.mutable_chunk());
}

// A recipient handles the chunks of all its donors, which delays the replicas that it already
// serves.
Task<bool> PartFetcher::PaceReception(const proto::FetchPartRequest& request) {
  const auto is_serving = [](const ShardState* state) {
    return state->IsCaughtUp() && !state->IsRetired();
  };
  if (!request.is_bulk() || request.is_index() || !donor_.HasQuorum() ||
      std::ranges::none_of(context_.shard_states, is_serving)) {
    co_return true;
  }
  // The settings limit each donor, so a recipient's limits are those of all donors together.
  co_return co_await context_.transfers->GetPacer().AcquireBytes(
      request.size() / kReplicasPerShard, context_.GetTime() + TransferPacer::kWaitTimeout);
}

Status PartFetcher::CheckStillNeeded(PartId id) const {
  if (state_.IsRetired()) return MakeError(StatusCode::kUnavailable, "the replica is retired");
  if (state_.IsKnownPart(id)) return OkStatus();
  return MakeError(StatusCode::kUnavailable, "part {} was retired during its transfer", id);
}

}  // namespace waybill
