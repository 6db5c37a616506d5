#pragma once

#include <map>
#include <memory>

#include "replica/transfer/part_donor.h"
#include "storage/staged_download.h"

namespace waybill {

enum class TransferClass : uint8_t {
  // Commits or reads may be waiting for the part, and will read it.
  kLive,
  // Paced by the donor, resumable, on separate connections and outside the page caches.
  kBulk,
};

// Copies parts from peers into the store.
class PartFetcher {
 public:
  PartFetcher(NodeContext& context, ShardState& state, PeerGroup& peers);
  ~PartFetcher();

  // Verifies the part, which is live or a pending merge output, and makes it durable. Tries the
  // part's creator first if it is not committed, then the other peers, then the local quarantine,
  // then a combination of the damaged copies.
  // Concurrent calls for one part share a transfer, which ends early if the part is retired. Fails
  // with kNotFound if a peer answered, and none that answered has an intact copy, with
  // kResourceExhausted if the part does not fit on the disk, and with kInternal if writing its file
  // has failed.
  Task<Status> FetchPart(ManifestEntry entry, TransferClass transfer_class);

  PartDonor& GetDonor() { return donor_; }

 private:
  struct Transfer {
    ManifestEntry entry;
    bool is_bulk = false;
    const Peer* donor = nullptr;  // The peer that it is trying.
    // Null for an insert part, which is small and belongs in a segment.
    std::shared_ptr<StagedDownload> download;
    bool is_resumable = false;
    bool is_combining = false;  // Each request goes to every replica, whatever the donor.
    Status write_error;         // Of the local file system, so that no other donor would help.
    std::optional<Status> result;
    Signal finished;
  };

  Task<> RunTransfer(std::shared_ptr<Transfer> transfer);
  Task<Status> DownloadFromAnyDonor(Transfer& transfer);
  // Returns whether the bytes that most of the damaged copies agree on were the intact part.
  Task<bool> CombineDamagedCopies(Transfer& transfer);
  PeerList OrderDonors(PartId id);
  Task<Status> DownloadFromPeers(Transfer& transfer);
  Task<> ReportCorruptCopy(Peer& peer, PartId id);
  // A null donor is the local quarantine.
  Task<Status> DownloadPart(Peer* donor, Transfer& transfer);
  Task<Status> DownloadToMemory(Peer* donor, const Transfer& transfer);
  Task<Status> DownloadToFile(Peer* donor, Transfer& transfer);
  Task<Status> AppendRemainingChunks(Peer* donor, Transfer& transfer);
  // work is callable with the transfer's StagedDownload, and returns a Status.
  template <typename Work>
  Task<Status> RunDownloadJob(Transfer& transfer, Work work);

  uint64_t GetChunkSize(const Transfer& transfer, uint64_t offset) const;
  Task<StatusOr<std::string>> RequestChunk(Peer* donor, const Transfer& transfer, uint64_t offset);
  // Each repeats the request while a donor throttles it. The result is not empty.
  Task<StatusOr<std::string>> RequestBytes(Peer* donor, const Transfer& transfer,
                                           proto::FetchPartRequest request);
  Task<StatusOr<std::string>> RequestFromDonor(Peer* donor, const Transfer& transfer,
                                               proto::FetchPartRequest request);
  Task<StatusOr<std::string>> RequestFromAllCopies(const Transfer& transfer,
                                                   proto::FetchPartRequest request);
  // Returns false if this node's own pacing does not admit the chunk yet.
  Task<bool> PaceReception(const proto::FetchPartRequest& request);
  Status CheckStillNeeded(PartId id) const;

  NodeContext& context_;
  ShardState& state_;
  PeerGroup& peers_;
  PartDonor donor_;
  std::map<PartId, std::shared_ptr<Transfer>> transfers_;
  std::map<PartId, TimePoint> next_combination_times_;  // Of the parts for which one has failed.
  size_t next_peer_index_ = 0;
  TaskScope tasks_;
};

}  // namespace waybill
