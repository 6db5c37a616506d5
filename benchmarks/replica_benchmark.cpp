// The cost of finding the parts that a lookup or a duplicate check must read, with cold processor
// caches. The shard has the insert parts and first merges of the standard load, and past days.
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <benchmark/benchmark.h>

#include "cold_timer.h"
#include "part/part_probe.h"
#include "replica/row_batch.h"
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
      inserts.push_back(GenerateRows(kInsertPartRows, kShipmentCount, 10'000 + index));
      AddPart(Part::OpenFromMemory(BuildPart(inserts.back(), {})).value(), 0);
    }
  }

  const PartIndex& GetIndex() const { return index_; }
  std::vector<RowSet> inserts;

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
      for (const VisiblePart& visible : candidates.value()) {
        WAYBILL_CHECK(batch->RemoveStoredRows(*visible.part, ReadMode::kCachedOnly).ok());
      }
    });
  }
}
BENCHMARK(MeasureDuplicateCheck)->Apply(AddShapes);

// BEGIN ALTERNATIVES

// Pins and sorts every part, and probes one at a time.
void MeasurePinThenProbe(benchmark::State& state) {
  const Shard shard(state);
  std::mt19937_64 random(1);
  for (auto iteration : state) {
    const uint64_t hash = HashShipmentId(MakeShipmentId(random() % kShipmentCount));
    TimeWithColdCaches(state, [&] {
      std::vector<VisiblePart> parts;
      parts.reserve(256);
      for (const LivePart* part :
           shard.GetIndex().GetSearchIndex().SelectByRanges({hash, hash}, {})) {
        if (part->entry.part.time_range.Overlaps({})) parts.push_back(part->Pin());
      }
      std::ranges::sort(parts, {}, [](const VisiblePart& visible) {
        return visible.part->GetInfo().time_range.first;
      });
      for (const VisiblePart& visible : parts) {
        const BloomFilter filter = visible.part->GetShipmentFilter();
        PartProbe probe{&visible.part->GetPageSource(), hash};
        if (filter.MayContain(hash)) RunProbes({&probe, 1});
      }
    });
  }
}
BENCHMARK(MeasurePinThenProbe)->Apply(AddShapes);

void MeasureCheckEachPart(benchmark::State& state) {
  const Shard shard(state);
  uint64_t seed = 0;
  for (auto iteration : state) {
    const auto batch = MakeRequest(++seed);
    TimeWithColdCaches(state, [&] {
      std::vector<VisiblePart> parts;
      for (const LivePart* part : shard.GetIndex().GetSearchIndex().SelectByRanges({}, {})) {
        if (part->entry.part.time_range.Overlaps(
                {batch->GetRows()[0].GetTime() - 10'000, INT64_MAX}))
          parts.push_back(part->Pin());
      }
      for (const VisiblePart& visible : parts) {
        WAYBILL_CHECK(batch->RemoveStoredRows(*visible.part, ReadMode::kCachedOnly).ok());
      }
    });
  }
}
BENCHMARK(MeasureCheckEachPart)->Apply(AddShapes);

using Keys = std::vector<std::pair<uint64_t, uint64_t>>;  // Shipment hashes and row digests.

Keys ListKeys(const RowSet& rows) {
  Keys keys;
  for (const RowView row : rows.rows) keys.emplace_back(row.GetHash(), row.ComputeDigest());
  return keys;
}

// Both alternatives index the insert parts of one merge interval, and are then cleared.
class HashIndex {
 public:
  void AddPart(uint16_t part, const Keys& keys) {
    for (const auto& [hash, digest] : keys) {
      shipments_.prefetch(hash);
      rows_.prefetch(digest);
    }
    for (const auto& [hash, digest] : keys) {
      shipments_[hash].push_back(part);
      rows_[digest] = part;
    }
  }
  size_t FindShipment(uint64_t hash) const {
    const auto parts = shipments_.find(hash);
    return parts == shipments_.end() ? 0 : parts->second.front();
  }
  size_t FindRows(const Keys& keys) const {
    for (const auto& key : keys) rows_.prefetch(key.second);
    return std::ranges::count_if(keys, [&](const auto& key) { return rows_.contains(key.second); });
  }
  void Clear() {
    shipments_.erase(shipments_.begin(), shipments_.end());
    rows_.erase(rows_.begin(), rows_.end());
  }

 private:
  absl::flat_hash_map<uint64_t, absl::InlinedVector<uint16_t, 8>> shipments_;
  absl::flat_hash_map<uint64_t, uint16_t> rows_;
};

// Bit n of each word belongs to part n. A key sets three words.
class BitSlicedIndex {
 public:
  void AddPart(uint16_t part, const Keys& keys) {
    for (const auto& [hash, digest] : keys) {
      for (int shift : {0, 12, 24}) {
        shipments_[part / 64][hash >> shift & 2047] |= uint64_t{1} << part % 64;
        rows_[part / 64][digest >> shift & 2047] |= uint64_t{1} << part % 64;
      }
    }
  }
  size_t FindShipment(uint64_t hash) const { return Probe(shipments_, hash); }
  size_t FindRows(const Keys& keys) const {
    size_t parts = 0;
    for (const auto& key : keys) parts |= Probe(rows_, key.second);
    return parts;
  }
  void Clear() { shipments_ = rows_ = {}; }

 private:
  using Slices = std::array<std::array<uint64_t, 2048>, 2>;
  static uint64_t Probe(const Slices& slices, uint64_t key) {
    uint64_t parts = 0;
    for (const auto& words : slices)
      parts |= words[key & 2047] & words[key >> 12 & 2047] & words[key >> 24 & 2047];
    return parts;
  }
  Slices shipments_{};
  Slices rows_{};
};

// The argument selects the operation: adding a part, a lookup or a duplicate check.
template <typename Index>
void MeasureAlternative(benchmark::State& state) {
  const auto index = std::make_unique<Index>();
  std::vector<Keys> parts;
  for (uint16_t part = 0; part < 100; ++part) {
    parts.push_back(ListKeys(GenerateRows(kInsertPartRows, kShipmentCount, 10'000 + part)));
    index->AddPart(part, parts.back());
  }
  if (state.range(0) == 0) index->Clear();
  uint16_t number = 0;
  for (auto iteration : state) {
    const Keys keys = ListKeys(GenerateRows(kRequestRows, kShipmentCount, 47'000 + number));
    TimeWithColdCaches(state, [&] {
      if (state.range(0) == 0) index->AddPart(number, parts[number]);
      if (state.range(0) == 1) benchmark::DoNotOptimize(index->FindShipment(keys[0].first));
      if (state.range(0) == 2) benchmark::DoNotOptimize(index->FindRows(keys));
    });
    ++number;
  }
}
BENCHMARK(MeasureAlternative<HashIndex>)->DenseRange(0, 2)->Apply(UseColdTimer);
BENCHMARK(MeasureAlternative<BitSlicedIndex>)->DenseRange(0, 2)->Apply(UseColdTimer);

// END ALTERNATIVES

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
