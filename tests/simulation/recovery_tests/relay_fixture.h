#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "coordinator_client/coordinator_client.h"
#include "simulation/cluster/realistic_profile.h"
#include "simulation/cluster/simulation_logger.h"

namespace waybill {

// One group of shards with realistic delays, and gateways that hold no replica. Every batch of the
// load must succeed with exact counts. All durations are simulated.
class RelayFixture : public testing::Test {
 protected:
  static constexpr size_t kShardCount = 4;

  struct Latencies {
    Duration p50{};
    Duration p99{};
    Duration longest_wait{};
  };

  explicit RelayFixture(RelayOptions relay_options = {.min_shard_count = kShardCount},
                        const std::function<void(Scenario&)>& change_scenario = nullptr);
  ~RelayFixture() override;

  // As many bytes for each shard as the standard load. Some batches repeat acknowledged rows.
  void StartLoad();
  // Waits for the batches in flight, and compares the stored rows with the acknowledged ones.
  void FinishLoad();
  // Of the batches that end within the next duration.
  Latencies MeasureLatencies(Duration duration);

  // Returns row_count new rows in the first shard_count shards, in turn.
  std::string MakeRows(size_t row_count, size_t shard_count = kShardCount);
  Task<WriteResult> WriteRows(Server& gateway, std::string rows,
                              std::optional<uint64_t> request_digest = {});
  Task<> SplitFirstShard();

  Server& GetReplica(int shard_index, int replica_index);
  Server& GetRelay() { return GetReplica(0, 2); }
  Server& GetGateway(size_t index);
  // Cuts or restores both directions of the links to the other servers that filter selects.
  void SetLinksCut(Server& server, bool is_cut, const std::function<bool(Server&)>& filter);

  World world_;
  SimulationLogger logger_;
  Scenario scenario_;
  Verdict verdict_;
  SimulatedCluster cluster_;
  std::map<uint16_t, size_t> request_counts_;  // By method id.
  size_t insert_commit_count_ = 0;             // Of the direct calls.
  size_t load_shard_count_ = kShardCount;      // The load has rows for so many first shards.

 private:
  Task<> RunLoad();
  Task<> WriteBatch();

  Random random_;
  RpcClient rpc_;
  CoordinatorClient coordinators_;
  SharedTopology topology_;
  uint64_t row_number_ = 0;
  uint64_t inserted_count_ = 0;
  std::string acknowledged_rows_;
  std::vector<Duration> latencies_;
  std::optional<Duration> split_time_;  // When a batch first ended at a gateway that knew of it.
  TaskScope batches_;
  TaskScope load_;
};

}  // namespace waybill
