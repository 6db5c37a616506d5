// The coordinator's CPU cost per request, without messages or etcd.
#include <benchmark/benchmark.h>

#include "unit/manifest/test_cluster.h"

namespace waybill {
namespace {

constexpr size_t kRetainedEditCount = 8192;

void AddParts(TestCluster& cluster, ShardId shard_id, size_t part_count) {
  constexpr size_t kPartsPerMerge = 100;
  for (size_t count = 0; count < part_count; count += kPartsPerMerge) {
    const PartId id = cluster.InsertPart(shard_id, kPartsPerMerge);
    cluster.CommitPart(cluster.MakeMerge({id}, shard_id, kPartsPerMerge));
  }
}

// Validates, encodes, decodes and applies records of 16 inserts, and encodes each reply's update.
// Arguments: the shard count, and the parts in each shard.
void BenchmarkCommit(benchmark::State& state) {
  constexpr size_t kInsertsPerRecord = 16;
  const auto shard_count = uint32_t(state.range(0));
  TestCluster cluster(shard_count, 3 * shard_count, kRetainedEditCount);
  for (ShardId id = 1; id <= shard_count; ++id) AddParts(cluster, id, state.range(1));
  std::vector<proto::CommitRequest> requests(kInsertsPerRecord);
  size_t insert_count = 0;
  while (state.KeepRunningBatch(kInsertsPerRecord)) {
    for (proto::CommitRequest& request : requests) {
      request = cluster.MakeInsert(1 + insert_count++ % shard_count);
      WAYBILL_CHECK(**cluster.GetBuilder().AddCommit(request) == proto::COMMIT_OUTCOME_COMMITTED);
    }
    cluster.ApplyRecord(cluster.FinishRecord().SerializeAsString());
    for (const proto::CommitRequest& request : requests) {
      proto::ManifestUpdate update;
      WAYBILL_CHECK(cluster.GetState().FillUpdate(request.cursor(), &update).ok());
      benchmark::DoNotOptimize(update.SerializeAsString());
    }
  }
}
BENCHMARK(BenchmarkCommit)
    ->Args({48, 0})
    ->Args({48, 20'000})
    ->Args({480, 20'000})
    ->Iterations(100'000)
    ->Unit(benchmark::kMicrosecond);

void BenchmarkSnapshot(benchmark::State& state) {
  TestCluster cluster;
  AddParts(cluster, 1, state.range(0));
  proto::ShardCursor cursor;
  cursor.set_shard_id(1);
  while (state.KeepRunning()) {
    proto::ManifestUpdate update;
    WAYBILL_CHECK(cluster.GetState().FillUpdate(cursor, &update).ok());
    state.counters["bytes"] = double(update.SerializeAsString().size());
  }
}
BENCHMARK(BenchmarkSnapshot)->Arg(20'000)->Unit(benchmark::kMillisecond);

// Validates and applies the split of a shard, all of whose parts straddle the cut, or the merge of
// two shards. Arguments: the ShardChangeKind, and the parts in each shard.
void BenchmarkCutover(benchmark::State& state) {
  TestCluster cluster(2, 3, kRetainedEditCount);
  for (const ShardId id : {1, 2}) AddParts(cluster, id, state.range(1));
  const proto::TopologyCommand command =
      MakeShardCommand(cluster.GetTopology(), proto::ShardChangeKind(state.range(0)), 1);
  std::optional<ClusterState> copy;
  while (state.KeepRunning()) {
    state.PauseTiming();
    copy.emplace(cluster.GetState());
    state.ResumeTiming();
    RecordBuilder builder(*copy);
    WAYBILL_CHECK(builder.AddTopologyCommand(command).value().ok());
    const std::string record = builder.FinishRecord(1, 1, "appender:1").SerializeAsString();
    WAYBILL_CHECK(copy->ApplyRecord(record).ok());
    state.counters["record_bytes"] = double(record.size());
  }
}
BENCHMARK(BenchmarkCutover)
    ->Args({proto::SHARD_CHANGE_KIND_SPLIT, 20'000})
    ->Args({proto::SHARD_CHANGE_KIND_MERGE, 10'000})
    ->Iterations(50)
    ->Unit(benchmark::kMillisecond);

// Raises every shard's cutoff, and reports the slowest record. Arguments: the shard count, and the
// number of days that expire, of 30 with 700 parts each.
void BenchmarkExpiry(benchmark::State& state) {
  constexpr size_t kPartsPerDay = 700;
  const auto shard_count = uint32_t(state.range(0));
  TestCluster cluster(shard_count, 3, /*retained_edit_count=*/8);
  for (int64_t day = 0; day < 30; ++day) {
    const TimeRange time_range{day * kMicrosecondsPerDay, (day + 1) * kMicrosecondsPerDay - 1};
    const auto commit_parts = [&](proto::CommitRequest request) {
      for (auto& entry : *request.mutable_added()) ToProto(time_range, entry.mutable_time_range());
      WAYBILL_CHECK(**cluster.GetBuilder().AddCommit(request) == proto::COMMIT_OUTCOME_COMMITTED);
      cluster.ApplyRecord(cluster.FinishRecord().SerializeAsString());
      return GetAddedId(request);
    };
    for (ShardId id = 1; id <= shard_count; ++id) {
      commit_parts(cluster.MakeMerge({commit_parts(cluster.MakeInsert(id, kPartsPerDay))}, id,
                                     kPartsPerDay));
    }
  }
  const int64_t cutoff_us = state.range(1) * kMicrosecondsPerDay;
  WAYBILL_CHECK(
      cluster.SubmitTopologyCommand(MakeCutoffCommand(cluster.GetTopology(), cutoff_us)).ok());
  std::vector<double> record_times_ms;
  while (state.KeepRunning()) {
    while (cluster.GetState().FindLowestCutoff() < cutoff_us) {
      const auto start_time = std::chrono::steady_clock::now();
      cluster.GetBuilder().AddExpiries(cutoff_us);
      cluster.AppendRecord();
      const std::chrono::duration<double, std::milli> time =
          std::chrono::steady_clock::now() - start_time;
      record_times_ms.push_back(time.count());
    }
  }
  std::ranges::sort(record_times_ms);
  state.counters["records"] = double(record_times_ms.size());
  state.counters["record_bytes"] = double(cluster.GetRecords().back().size());
  state.counters["median_record_ms"] = record_times_ms[record_times_ms.size() / 2];
  state.counters["max_record_ms"] = record_times_ms.back();
}
BENCHMARK(BenchmarkExpiry)
    ->ArgsProduct({{48, 480}, {0, 1, 30}})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace waybill

BENCHMARK_MAIN();
