// The cost of finding the parts that a lookup or a duplicate check must read, with cold processor
// caches. The shard has the insert parts and first merges of the standard load, and past days.
#include <benchmark/benchmark.h>

#include "cold_timer.h"
#include "replica/write/row_batch.h"
#include "synthetic_parts.h"

namespace waybill {
namespace {

constexpr size_t kShipmentCount = 50'000;
constexpr size_t kInsertPartRows = 100;
constexpr size_t kRequestRows = 21;

class Shard {
 public:
  // The arguments are the numbers of insert parts and of files.
  explicit Shard(const benchmark::State& state) {
    for (int64_t index = 0; index < state.range(1); ++index) {
      const RowSet rows = GenerateRows(5'000, kShipmentCount * 10, index);
      const auto part = directory_.StorePart(BuildPart(rows, {}));
      for (const RowView row : rows.rows) {  // Loads the filters.
        const uint64_t digest = row.ComputeDigest();
        std::vector<uint32_t> indexes;
        WAYBILL_CHECK(part->FindRows({&row, 1}, {&digest, 1}, ReadMode::kBlocking, indexes).ok());
      }
      AddPart(part, 1);
    }
    for (int64_t index = 0; index < state.range(0); ++index) {
      const RowSet rows = GenerateRows(kInsertPartRows, kShipmentCount, 10'000 + index);
      AddPart(Part::OpenFromMemory(BuildPart(rows, {})).value(), 0);
    }
  }

  const PartIndex& GetIndex() const { return index_; }

 private:
  void AddPart(const std::shared_ptr<const Part>& part, uint32_t level) {
    ++version_;
    ManifestEntry entry{.part = part->GetInfo(), .insert_versions = {version_, version_}};
    entry.part.id = {1, version_};
    entry.level = level;
    index_.AttachStoredPart(index_.InsertPart(entry, {}), std::make_shared<StoredPart>(part));
  }

  PartDirectory directory_;
  PartIndex index_;
  LogIndex version_ = 0;
};

void AddShapes(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"inserts", "files"})->Args({100, 0})->Args({100, 20})->Args({100, 120});
  UseColdTimer(benchmark);
}

void MeasureSelectByShipment(benchmark::State& state) {
  const Shard shard(state);
  std::mt19937_64 random(1);
  for (auto iteration : state) {
    const uint64_t hash = HashShipmentId(MakeShipmentId(random() % kShipmentCount));
    TimeWithColdCaches(state, [&] {
      std::vector<VisiblePart> parts;
      for (const LivePart* part : shard.GetIndex().GetSearchIndex().SelectByShipment(hash, {})) {
        parts.push_back(part->Pin());
      }
    });
  }
}
BENCHMARK(MeasureSelectByShipment)->Apply(AddShapes);

// The rows are new, but lie within the time range of most insert parts.
std::shared_ptr<RowBatch> MakeRequest(uint64_t seed) {
  return RowBatch::Parse(*GenerateRows(kRequestRows, kShipmentCount, 47'000 + seed).bytes, {})
      .value();
}

void MeasureDuplicateCheck(benchmark::State& state) {
  const Shard shard(state);
  uint64_t seed = 0;
  for (auto iteration : state) {
    const auto batch = MakeRequest(++seed);
    TimeWithColdCaches(state, [&] {
      const auto candidates = batch->SelectCandidates(shard.GetIndex(), 0);
      for (const VisiblePart& visible : candidates.value().parts) {
        WAYBILL_CHECK(batch->RemoveStoredRows(*visible.part, ReadMode::kCachedOnly).ok());
      }
    });
  }
}
BENCHMARK(MeasureDuplicateCheck)->Apply(AddShapes);

void MeasureAddInsertPart(benchmark::State& state) {
  const Shard shard(state);
  SearchIndex index;
  auto part = shard.GetIndex().GetParts().begin();
  for (auto iteration : state) {
    TimeWithColdCaches(state, [&] {
      index.AddPart(part->second);
      index.CopyFilters(part->second);
    });
    ++part;
  }
}
BENCHMARK(MeasureAddInsertPart)->Args({kColdIterationCount, 0})->Apply(UseColdTimer);

}  // namespace
}  // namespace waybill

BENCHMARK_MAIN();
