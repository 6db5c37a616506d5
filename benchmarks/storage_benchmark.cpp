// Uses the disk of the temporary directory; set TMPDIR to measure another.
#include <benchmark/benchmark.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "part/part_writer.h"
#include "runtime/event_loop.h"
#include "storage/journal_format.h"
#include "storage/layout.h"
#include "storage/part_store.h"
#include "storage/segment_file.h"

namespace waybill {
namespace {

constexpr ClusterId kClusterId = 1;
constexpr FormatVersions kFormats = {.part = PartFormat::MakeForTesting(kMaxReadableFormats.part)};
constexpr uint64_t kManifestPartCount = 20'000;

class DiskFixture {
 public:
  DiskFixture() { WAYBILL_CHECK(mkdtemp(directory.data()) != nullptr); }
  ~DiskFixture() { std::filesystem::remove_all(directory); }

  Task<StatusOr<std::unique_ptr<PartStore>>> OpenStore() {
    return PartStore::Open(runtime, directory, kClusterId, kFormats, {},
                           [](const Status&) { std::abort(); });
  }
  void RunTask(Task<> task) {
    TaskScope scope;
    scope.Spawn(StopAfterTask(std::move(task)));
    loop_->Run();
    loop_.reset();  // Joins the workers before the directory is removed.
  }

 private:
  Task<> StopAfterTask(Task<> task) {
    co_await task;
    loop_->RequestStop();
  }

  std::unique_ptr<EventLoop> loop_ = std::make_unique<EventLoop>();

 public:
  Runtime& runtime = loop_->GetRuntime();
  std::string directory = std::filesystem::temp_directory_path() / "waybill-storage-XXXXXX";
};

PartId MakePartId(uint64_t sequence) { return PartId::Make(1, 1, sequence, PartOrigin::kInsert); }

// About 10 KiB.
std::shared_ptr<const Part> MakePart(uint64_t sequence) {
  std::mt19937_64 random(sequence);
  std::string text(10 * kKiB, ' ');
  for (char& character : text) character = char('0' + random() % 75);
  RowFields fields{.shipment_id = "shipment", .presence_mask = GetStringFieldBit(0)};
  fields.strings[0] = text;
  std::string rows;
  AppendRow(fields, rows);
  const PartIdentity identity{kClusterId, MakePartId(sequence), {}, kFormats.part};
  return Part::OpenFromMemory(EncodePart(identity, SplitRows(rows))).value();
}

Manifest MakeManifest() {
  std::mt19937_64 random(1);
  proto::ManifestSnapshot snapshot;
  for (uint64_t sequence = 1; sequence <= kManifestPartCount; ++sequence) {
    const PartInfo info{.id = MakePartId(sequence), .checksum = random(), .row_digest = random()};
    ToProto(ManifestEntry{.part = info}, snapshot.add_entries());
  }
  return Manifest(snapshot);
}

// Reports the percentiles of the measured sections, and their mean as the benchmark's time.
class LatencyRecorder {
 public:
  explicit LatencyRecorder(benchmark::State& state) : state_(state) {}
  ~LatencyRecorder() {
    std::ranges::sort(seconds_);
    state_.counters["p50_us"] = seconds_.at(seconds_.size() / 2) * 1e6;
    state_.counters["p99_us"] = seconds_.at(seconds_.size() * 99 / 100) * 1e6;
  }

  void StartSection() { start_ = std::chrono::steady_clock::now(); }
  void EndSection() {
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_;
    seconds_.push_back(elapsed.count());
    state_.SetIterationTime(elapsed.count());
  }

 private:
  benchmark::State& state_;
  std::chrono::steady_clock::time_point start_;
  std::vector<double> seconds_;
};

void BenchmarkWriteRecord(benchmark::State& state) {
  DiskFixture fixture;
  const std::vector parts = {MakePart(1)};
  const uint64_t record_size = GetSegmentRecordSize(parts[0]->GetMemoryBytes().size());
  SegmentFile file(fixture.runtime.file_system, fixture.directory,
                   {kClusterId, kFormats.segment, 1});
  uint64_t offset = kSegmentHeaderBytes;
  if (state.range(0) != 0) {
    while (!file.PreallocateChunk(offset + state.max_iterations * record_size).value()) continue;
  }
  LatencyRecorder recorder(state);
  while (state.KeepRunning()) {
    recorder.StartSection();
    WAYBILL_CHECK(file.WriteRecords(offset, parts).ok());
    recorder.EndSection();
    offset += record_size;
  }
}
BENCHMARK(BenchmarkWriteRecord)
    ->ArgName("preallocated")
    ->Arg(0)
    ->Arg(1)
    ->Iterations(2000)
    ->UseManualTime();

// What each segment write pays to notice a replaced file.
void BenchmarkCheckPath(benchmark::State& state) {
  DiskFixture fixture;
  SegmentFile file(fixture.runtime.file_system, fixture.directory,
                   {kClusterId, SegmentFormat(), 1});
  WAYBILL_CHECK(file.PreallocateChunk(kSegmentHeaderBytes).ok());
  while (state.KeepRunning()) WAYBILL_CHECK(file.CheckPath().ok());
}
BENCHMARK(BenchmarkCheckPath);

// Each part is deleted 100 parts later, as after a merge, so segments are recycled meanwhile.
Task<> AddParts(DiskFixture& fixture, benchmark::State& state) {
  const auto store = (co_await fixture.OpenStore()).value();
  LatencyRecorder recorder(state);
  for (uint64_t sequence = 100; state.KeepRunning(); ++sequence) {
    auto part = MakePart(sequence);
    recorder.StartSection();
    WAYBILL_CHECK((co_await store->WaitUntilDurable(store->AddPart(std::move(part)).value())).ok());
    recorder.EndSection();
    store->DeletePart(MakePartId(sequence - 100));
  }
}

void BenchmarkAddPart(benchmark::State& state) {
  DiskFixture fixture;
  fixture.RunTask(AddParts(fixture, state));
}
BENCHMARK(BenchmarkAddPart)->Iterations(2000)->UseManualTime();

Task<> OpenStoreRepeatedly(DiskFixture& fixture, benchmark::State& state) {
  while (state.KeepRunning()) {
    WAYBILL_CHECK((co_await fixture.OpenStore()).value()->ListParts().size() == kManifestPartCount);
  }
}

void BenchmarkOpenStore(benchmark::State& state) {
  DiskFixture fixture;
  const std::string directory = JoinPath(fixture.directory, kPartsDirectoryName);
  std::filesystem::create_directory(directory);
  for (uint64_t sequence = 1; sequence <= kManifestPartCount; ++sequence) {
    const std::ofstream file(JoinPath(directory, FormatPartFileName(MakePartId(sequence))));
  }
  fixture.RunTask(OpenStoreRepeatedly(fixture, state));
}
BENCHMARK(BenchmarkOpenStore)->Iterations(10)->UseRealTime()->Unit(benchmark::kMillisecond);

// The share of ManifestJournal::Rewrite that runs on the event loop.
void BenchmarkCopyManifest(benchmark::State& state) {
  const Manifest manifest = MakeManifest();
  while (state.KeepRunning()) benchmark::DoNotOptimize(Manifest(manifest));
}
BENCHMARK(BenchmarkCopyManifest)->Unit(benchmark::kMillisecond);

void BenchmarkEncodeSnapshot(benchmark::State& state) {
  const Manifest manifest = MakeManifest();
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(EncodeJournalSnapshot({}, kFormats.metadata, manifest, {}, {}));
  }
}
BENCHMARK(BenchmarkEncodeSnapshot)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace waybill

BENCHMARK_MAIN();
