#include "replica/transfer/part_donor.h"

#include <algorithm>

#include "manifest/quorum.h"

namespace waybill {
namespace {

constexpr uint64_t kMaxChunkBytes = 4 * kMiB;

StatusOr<std::string> ReadRequestedBytes(const Part& part, const proto::FetchPartRequest& request) {
  const OpenMode mode = request.is_bulk() ? OpenMode::kReadDirect : OpenMode::kRead;
  if (request.is_index()) return part.ReadEncodedIndex(mode);
  return part.ReadEncodedBytes(request.offset(), request.size(), mode);
}

}  // namespace

Task<Status> PartDonor::FillResponse(proto::FetchPartRequest request,
                                     proto::FetchPartResponse& response) {
  if (request.is_corruption_report()) {
    co_return absl::DataLossError("a peer received a corrupt copy");
  }
  if (request.size() > kMaxChunkBytes) {
    co_return MakeError(StatusCode::kInvalidArgument, "size is {}, expected at most {}",
                        request.size(), kMaxChunkBytes);
  }
  const bool is_paced = request.is_bulk() && !request.is_index() && HasQuorum() &&
                        state_.IsKnownPart(FromProto(request.id()));
  if (is_paced && !co_await context_.transfers->GetPacer().AcquireBytes(
                      request.size(), context_.GetTime() + TransferPacer::kWaitTimeout)) {
    response.set_is_throttled(true);
    co_return OkStatus();
  }
  const bool is_index = request.is_index();
  CO_ASSIGN_OR_RETURN(*response.mutable_chunk(), co_await ReadChunk(std::move(request)));
  if (!is_index) context_.counters.donated_byte_count += response.chunk().size();
  co_return OkStatus();
}

Task<StatusOr<std::string>> PartDonor::ReadChunk(proto::FetchPartRequest request) {
  const PartId id = FromProto(request.id());
  std::shared_ptr<const Part> part;
  if (const auto stored = state_.FindStoredPart(id)) {
    part = stored->part;
  } else if (const LivePart* missing_part = state_.GetIndex().FindPart(id)) {
    const PartInfo info = missing_part->entry.part;
    part = co_await context_.store.FindQuarantinedCopy(info);
    if (!part && request.allows_damaged_copy()) part = context_.store.FindDamagedCopy(info);
  }
  if (!part) co_return std::string();
  if (!part->GetMemoryBytes().empty()) co_return ReadRequestedBytes(*part, request);
  const Lane lane = request.is_bulk() ? Lane::kBackground : Lane::kRead;
  co_return co_await RunOnWorker(
      context_.runtime.workers, lane,
      [part, request = std::move(request)] { return ReadRequestedBytes(*part, request); });
}

bool PartDonor::HasQuorum() const {
  const auto is_holder = [this](const Peer* peer) {
    return peers_.IsUsable(*peer) && !peer->has_failed_disk &&
           peer->health != proto::HEALTH_DISK_FULL;
  };
  const bool can_store = !context_.is_disk_failed && !context_.store.GetDiskSpace().IsFull();
  return HasWriteQuorum((state_.IsCaughtUp() && can_store ? 1 : 0) +
                        std::ranges::count_if(peers_.GetPeers(), is_holder));
}

}  // namespace waybill
