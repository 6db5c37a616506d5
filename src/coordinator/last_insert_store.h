#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator_client/last_inserts_method.h"
#include "manifest/cluster_state.h"
#include "rpc/rpc_server.h"

namespace waybill {

// Returns an unexpired entry with rows of the shard's last insert. Null if there is none, or if the
// shard is restoring, and so has acknowledged no write in its epoch.
const ManifestEntry* FindLastInsert(const ClusterState& state, const proto::Shard& shard);

// Keeps each shard's last insert in a local directory, so that `recover` notices holders on old
// copies even after a restart of this process. No commit waits for it.
class LastInsertStore {
 public:
  // With an empty directory it stores nothing.
  LastInsertStore(Runtime& runtime, const ClusterState& state, std::string directory)
      : runtime_(runtime), state_(state), directory_(std::move(directory)) {}

  void Start(RpcServer& server);
  // Call it after each change of the state.
  void ObserveState() { changed_.NotifyAll(); }

 private:
  Task<StatusOr<proto::LastInserts>> HandleRequest();
  Task<> RunWrites();
  // Returns whether entries_ has changed.
  bool UpdateEntries();
  proto::LastInserts MakeMessage() const;

  Runtime& runtime_;
  const ClusterState& state_;
  const std::string directory_;
  bool is_loaded_ = false;
  ClusterId cluster_id_ = 0;
  uint64_t sequence_number_ = 0;
  std::vector<ManifestEntry> entries_;
  // The head version for which FindLastInsert last ran, since that may visit the whole manifest.
  std::map<ShardId, LogIndex> head_versions_;
  Signal changed_;
  TaskScope tasks_;
};

}  // namespace waybill
