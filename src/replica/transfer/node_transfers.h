#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "manifest/manifest.h"
#include "replica/transfer/transfer_pacer.h"
#include "rpc/rpc_client.h"
#include "storage/operation_sequencer.h"
#include "storage/part_store.h"

namespace waybill {

class ShardState;

// What the transfers of all replicas on a node share.
class NodeTransfers {
 public:
  NodeTransfers(Runtime& runtime, PartStore& store, const SharedTopology& topology);
  NodeTransfers(const NodeTransfers&) = delete;
  NodeTransfers& operator=(const NodeTransfers&) = delete;
  ~NodeTransfers();

  TransferPacer& GetPacer() { return pacer_; }
  // Has its own connections, so that no other message waits behind a bulk chunk.
  RpcClient& GetBulkRpc();
  // A download holds its part's ticket, so replicas that share a part download it once.
  OperationSequencer& GetSequencer() { return sequencer_; }

  // A partial file is kept while one of the added replicas lacks its part.
  void AddReplica(const ShardState& state) { replicas_.push_back(&state); }
  void RemoveReplica(const ShardState& state);

  // The received bytes of each resumable download, whether it is running or was interrupted.
  const absl::btree_map<PartId, uint64_t>& GetPartialFiles() const { return partial_files_; }
  void SetPartialFile(PartId id, uint64_t received_size);
  void ForgetPartialFile(PartId id);
  // Once no replica lacks the part, its partial file, if any, is quarantined instead of removed.
  void PreservePartialFile(PartId id, const QuarantineCause& cause);
  // The partial files that are on their way to the quarantine.
  size_t CountPreservedPartialFiles();

 private:
  bool IsMissingPart(PartId id) const;
  // The verified prefix of a part whose loss was accepted may be the only copy of its rows.
  void PreserveLostPartialFiles();
  Task<> RunCleanup();

  Runtime& runtime_;
  PartStore& store_;
  const SharedTopology& topology_;
  TransferPacer pacer_;
  RpcClient bulk_rpc_;
  OperationSequencer sequencer_;
  std::vector<const ShardState*> replicas_;
  absl::btree_map<PartId, uint64_t> partial_files_;
  absl::btree_map<PartId, ManifestEntry> partial_entries_;  // From when their parts were live.
  absl::btree_map<PartId, QuarantineCause> quarantine_causes_;
  Signal partial_file_added_;
  TaskScope tasks_;
};

}  // namespace waybill
