#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "cli/bench/latency.h"
#include "coordinator_client/coordinator_client.h"
#include "manifest/manifest.h"
#include "manifest/topology.h"

namespace waybill {

struct ShardLoadOptions {
  std::vector<std::string> coordinator_addresses;
  size_t entry_count = 20'834;
  double commits_per_second = 100;
  double token_syncs_per_second = 0;
};

// Shared by the threads of a run.
struct LoadStatistics {
  RequestRecorder inserts;
  RequestRecorder merges;
  RequestRecorder token_syncs;
  RequestRecorder heartbeats;
  std::atomic<LogIndex> newest_token = 0;
};

// The coordinator traffic of one shard's three nodes, each with connections of its own. The first
// replica inserts and the second merges. They share one cursor, as peers that exchange commits do.
// Any reply other than COMMITTED, or with a gap in its edits, ends the process.
class SimulatedShard {
 public:
  // The three nodes are registered in topology.
  SimulatedShard(Runtime& runtime, SharedTopology topology, ShardId shard_id,
                 const ShardLoadOptions& options, LoadStatistics& statistics);

  // Starts the heartbeats, and commits merges until the manifest has options.entry_count entries.
  Task<> PreloadEntries();
  void StartLoad();
  // Registers the third replica's node again, within a second.
  void RestartThirdNode() { tasks_.Spawn(RegisterAgain(*nodes_[2])); }

 private:
  struct Node {
    Node(Runtime& runtime, const std::vector<std::string>& addresses)
        : rpc(runtime), client(runtime, rpc, addresses) {}

    RpcClient rpc;
    CoordinatorClient client;
    proto::Process process;
    LogIndex topology_version = 0;
    uint64_t part_count = 0;
  };
  using EntryList = std::vector<ManifestEntry>;

  Task<> RunHeartbeats(Node& node);
  Task<> RunTokenSyncs(Node& node);
  Task<> RunInserts();
  Task<> RunMerges();
  Task<> RegisterAgain(Node& node);

  Task<> SendSync(Node& node, proto::SyncMode mode, RequestRecorder& recorder);
  Task<> CommitInsert(uint64_t row_count);
  Task<> CommitMerge(const EntryList& inputs, size_t output_count);
  Task<> SendCommit(Node& node, proto::CommitRequest request, RequestRecorder& recorder);
  template <typename Request, typename Response>
  Task<Response> CallWithRetries(Node& node, Method<Request, Response> method, Request request,
                                 RequestRecorder& recorder);
  void ApplyUpdate(const proto::ManifestUpdate& update);
  PartInfo MakePart(Node& node, PartOrigin origin, TimeRange time_range, RowSummary rows);
  Duration DrawDelay(Duration limit) { return Duration(runtime_.random() % limit.count()); }

  Runtime& runtime_;
  const SharedTopology topology_;
  const proto::Shard& shard_;
  const ShardLoadOptions& options_;
  LoadStatistics& statistics_;
  std::vector<std::unique_ptr<Node>> nodes_;
  proto::ShardCursor cursor_;
  PartId head_;
  // The live entries by level. The last list is a bounded sample of all the higher levels.
  std::array<EntryList, 4> entries_by_level_;
  TaskScope tasks_;
};

}  // namespace waybill
