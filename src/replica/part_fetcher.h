#pragma once

#include <map>
#include <memory>

#include "replica/peer_group.h"

namespace waybill {

// Copies parts from peers into the store, and serves the peers' copies.
class PartFetcher {
 public:
  PartFetcher(NodeContext& context, ShardState& state, PeerGroup& peers);

  // Verifies the part and makes it durable. Tries the part's creator first if it is not committed,
  // then the other peers, then the local quarantine. Concurrent calls for one part share a
  // transfer. Fails with kNotFound if a peer answered, and none that answered has an intact copy,
  // and with kResourceExhausted if the part does not fit on the disk.
  Task<Status> FetchPart(PartInfo info);

  // An empty chunk means that this replica has no readable copy, in its store or its quarantine.
  Task<StatusOr<std::string>> ReadChunk(PartId id, uint64_t offset);

 private:
  struct Transfer {
    std::optional<Status> result;
    Signal finished;
  };

  Task<> RunTransfer(PartInfo info, std::shared_ptr<Transfer> transfer);
  Task<Status> DownloadFromAnyDonor(PartInfo info);
  Task<Status> DownloadFromPeers(PartInfo info);
  Task<> ReportCorruptCopy(Peer& peer, PartId id);
  // A null donor is the local quarantine.
  Task<Status> DownloadPart(Peer* donor, PartInfo info);
  Task<Status> DownloadToMemory(Peer* donor, PartInfo info);
  Task<Status> DownloadToFile(Peer* donor, PartInfo info);
  Task<Status> WriteStagedFile(Peer* donor, PartInfo info);
  Task<StatusOr<std::string>> RequestChunk(Peer* donor, const PartInfo& info, uint64_t offset);

  NodeContext& context_;
  ShardState& state_;
  PeerGroup& peers_;
  std::map<PartId, std::shared_ptr<Transfer>> transfers_;
  size_t next_peer_index_ = 0;
  TaskScope tasks_;
};

}  // namespace waybill
