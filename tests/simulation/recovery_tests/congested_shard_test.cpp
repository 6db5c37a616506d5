#include "simulation/recovery_tests/recovery_fixture.h"

namespace waybill {
namespace {

// Two shards, and a seventh node that is only a gateway. A writer admits a few small batches.
void AdjustScenario(Scenario& scenario) {
  scenario.shard_count = 2;
  scenario.node_count = 6;
  scenario.spare_node_count = 1;
  scenario.node.store = {};
  scenario.node.replica = {};
  scenario.node.replica.write.max_group_bytes = kKiB;
}

// The first shard has slow disks, and many more clients than its writer admits.
class CongestedShardTest : public RecoveryFixture {
 protected:
  struct OutcomeCounts {
    int saved = 0;
    int refused = 0;
    int failed = 0;  // Some rows may be stored.
  };

  CongestedShardTest() : RecoveryFixture(AdjustScenario) {}

  void SetSyncDelay(Duration delay) {
    for (Server* server : ListReplicas(0)) {
      server->process.GetWorkerOptions().sync_delay = {delay, delay};
    }
  }

  std::string MakeRow(size_t shard_index) {
    while (true) {
      std::string row;
      AppendRow({.shipment_id = fmt::format("C{}", ++row_count_), .time_us = kSimulatedEpochUs},
                row);
      if (Topology(topology_).GetShardIndex(RowView(row.data()).GetHash()) == shard_index) {
        return row;
      }
    }
  }

  // Each batch has a row for each of shard_indexes. The rows of a refused one count as never sent.
  Task<> RunClient(std::vector<size_t> shard_indexes, OutcomeCounts& counts) {
    while (!is_stopping_) {
      std::vector<std::string> rows;
      rows.reserve(shard_indexes.size());
      for (const size_t shard_index : shard_indexes) rows.push_back(MakeRow(shard_index));
      const std::optional<WriteResult> result = co_await SimulatedCluster::CallNode<WriteResult>(
          *cluster_.GetNodes().back(),
          [bytes = fmt::to_string(fmt::join(rows, ""))](NodeProgram& program) {
            return program.WriteRows(bytes);
          });
      WAYBILL_CHECK(result.has_value());
      ++(result->error.ok() ? counts.saved : result->was_refused ? counts.refused : counts.failed);
      for (uint32_t index = 0; index < rows.size(); ++index) {
        const bool is_saved = !std::ranges::binary_search(result->unsaved_indexes, index);
        EXPECT_TRUE(is_saved || shard_indexes[index] == 0) << result->error;
        if (is_saved) acknowledged_rows_.insert(rows[index]);
        if (!result->was_refused) sent_rows_.insert(rows[index]);
      }
      co_await SleepFor(cluster_.GetClientClock(), 100ms);
    }
  }

  uint64_t row_count_ = 0;
  bool is_stopping_ = false;
};

TEST_P(CongestedShardTest, RefusalStoresNoRowAndTheOtherShardKeepsServing) {
  const std::vector<size_t> congested_rows(20, 0);
  std::vector<size_t> mixed_rows = congested_rows;
  mixed_rows.push_back(1);
  OutcomeCounts congested, mixed, other;
  TaskScope clients;
  StopLoad();
  SetSyncDelay(150ms);
  for (int count = 0; count < 40; ++count) clients.Spawn(RunClient(congested_rows, congested));
  for (int count = 0; count < 4; ++count) clients.Spawn(RunClient(mixed_rows, mixed));
  clients.Spawn(RunClient({1}, other));
  RunFor(4s);
  is_stopping_ = true;
  SetSyncDelay(1ms);
  ASSERT_TRUE(world_.RunUntil([&] { return clients.IsEmpty(); }, 10s));

  EXPECT_GT(congested.saved, 20);
  EXPECT_GT(congested.refused, 100);
  EXPECT_GT(mixed.failed, 0);
  EXPECT_EQ(mixed.refused, 0) << "the other shard has stored its row";
  EXPECT_GT(other.saved, 30);
  ExpectAllEvents();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CongestedShardTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace waybill
