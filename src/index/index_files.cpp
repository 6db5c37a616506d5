#include "index/index_files.h"

#include <algorithm>

#include "common/log.h"
#include "event/erasure.h"
#include "part/part_merger.h"
#include "storage/file_operations.h"
#include "storage/file_removal.h"
#include "storage/layout.h"

namespace waybill {
namespace {

constexpr Duration kReaderPollInterval = 20ms;

StatusOr<LoadedIndex> ReadIndex(FileSystem& file_system, const std::string& directory,
                                const IndexKind& kind) {
  const auto bytes = ReadFileContents(file_system, JoinPath(directory, kCatalogFileName));
  if (absl::IsNotFound(bytes.status())) return LoadedIndex();
  RETURN_IF_ERROR(bytes.status());
  LoadedIndex index;
  ASSIGN_OR_RETURN(index.catalog, DecodeCatalog(*bytes));
  if (index.catalog.definition != kind.GetDefinition()) {
    return MakeError(StatusCode::kUnimplemented, "the index is {:?}, expected {:?}",
                     index.catalog.definition, kind.GetDefinition());
  }
  for (const CatalogRun& run : index.catalog.runs) {
    ASSIGN_OR_RETURN(
        index.runs.emplace_back(),
        IndexRun::Open(file_system, JoinPath(directory, FormatRunFileName(run.number)),
                       kind.GetValueSize(), run.info, GetMaxResidentBytes(index.catalog.runs)));
  }
  return index;
}

// The state of IndexFiles::BuildRun. One job at a time uses it.
struct RunJob {
  // Returns null until the run is complete.
  StatusOr<std::shared_ptr<const IndexRun>> RunStep() {
    cost = 0;
    if (!builder) RETURN_IF_ERROR(CreateBuilder());
    ASSIGN_OR_RETURN(const std::optional<IndexRunInfo> info, builder->RunStep(cost));
    if (!info) return nullptr;
    builder.reset();
    RETURN_IF_ERROR(file_system.SyncDirectory(directory));
    return IndexRun::Open(file_system, GetPath(), kind->GetValueSize(), *info,
                          input.max_resident_bytes);
  }

  Status CreateBuilder() {
    auto sources = kind->CreateSources(std::move(input.parts), failed_part);
    for (const auto& run : input.runs) {
      ASSIGN_OR_RETURN(sources.emplace_back(), run->CreateSource());
    }
    RETURN_IF_ERROR(guard->CheckPaths());
    RETURN_IF_ERROR(file_system.CreateDirectories(directory));
    ASSIGN_OR_RETURN(auto file, file_system.OpenFile(GetPath(), OpenMode::kTruncate));
    ValueFilter filter = kind->CreateFilter(input.kept_parts);
    if (input.extra_filter) {
      filter = [first = input.extra_filter, second = std::move(filter)](auto& values) {
        first(values);
        second(values);
      };
    }
    builder.emplace(std::move(sources), std::move(filter),
                    IndexRunWriter(std::move(file), kind->GetValueSize()));
    return OkStatus();
  }

  std::string GetPath() const { return JoinPath(directory, FormatRunFileName(input.number)); }

  FileSystem& file_system;
  SharedPathGuard guard;
  std::string directory;
  std::shared_ptr<const IndexKind> kind;
  RunInput input;
  std::optional<PartId> failed_part;
  std::optional<RunBuilder> builder;
  uint64_t cost = 0;  // Of the last step.
};

}  // namespace

Task<StatusOr<LoadedIndex>> IndexFiles::LoadIndex() {
  auto read_index = [&file_system = runtime_.file_system, directory = directory_, kind = kind_] {
    return ReadIndex(file_system, directory, *kind);
  };
  auto index = co_await RunOnWorker(runtime_.workers, Lane::kBackground, std::move(read_index));
  const Status& status = index.status();
  if (!IsDamage(status) && !absl::IsNotFound(status) && !absl::IsUnimplemented(status)) {
    co_return index;
  }
  LogWarning("rebuilding a damaged index", {{"path", directory_}, {"error", status}});
  co_return LoadedIndex();
}

Status IndexFiles::CheckRunFits(const RunInput& input) const {
  uint64_t byte_count = 0;
  for (const auto& run : input.runs) byte_count += run->GetInfo().byte_count;
  for (const auto& [part, number] : input.parts) {
    byte_count += part->GetInfo().row_count * kind_->GetValueSize();
  }
  return check_space_(byte_count);
}

Task<StatusOr<BuiltRun>> IndexFiles::BuildRun(RunInput input, std::optional<PartId>& failed_part) {
  CO_RETURN_IF_ERROR(CheckRunFits(input));
  const auto job =
      std::make_shared<RunJob>(runtime_.file_system, guard_, directory_, kind_, std::move(input));
  while (true) {
    const auto run =
        co_await RunOnWorker(runtime_.workers, Lane::kBackground, [job] { return job->RunStep(); });
    failed_part = job->failed_part;
    CO_RETURN_IF_ERROR(run.status());
    if (*run != nullptr) co_return BuiltRun{job->input.number, *run};
    ++step_count_;
    co_await pacer_(job->cost);
    CO_RETURN_IF_ERROR(check_space_(0));
  }
}

Task<bool> IndexFiles::MayHaveShipments(std::shared_ptr<const Part> part,
                                        std::span<const uint64_t> hashes) {
  // Beyond it, indexing the part again costs about as much as the searches.
  constexpr ptrdiff_t kMaxSearchCount = 1024;
  constexpr uint64_t kCostPerSearch = 32 * kKiB;
  const HashRange range = part->GetInfo().hash_range;
  const auto begin = std::ranges::lower_bound(hashes, range.first);
  const auto end = std::ranges::upper_bound(hashes, range.last);
  if (begin == end || end - begin > kMaxSearchCount) co_return begin != end;
  auto search = [visible = VisiblePart{std::move(part), range}, hashes = std::vector(begin, end)] {
    return std::ranges::any_of(hashes, [&](uint64_t hash) {
      bool has_row = false;
      const auto visit_row = [&](RowView row) {
        return !(has_row = row.GetTime() != kErasureTime);
      };
      PartId failed_part;
      return !ScanParts({&visible, 1}, {hash, hash}, std::nullopt, visit_row, failed_part).ok() ||
             has_row;
    });
  };
  const bool has_row = co_await RunOnWorker(runtime_.workers, Lane::kBackground, std::move(search));
  ++step_count_;
  co_await pacer_(kCostPerSearch * uint64_t(end - begin));
  co_return has_row;
}

Task<Status> IndexFiles::StoreCatalog(IndexCatalog catalog) {
  WAYBILL_CHECK(!catalog.runs.empty());
  catalog.definition = kind_->GetDefinition();
  auto store_catalog = [&file_system = runtime_.file_system, guard = guard_, directory = directory_,
                        catalog = std::move(catalog)]() -> Status {
    RETURN_IF_ERROR(guard->CheckPaths());
    RETURN_IF_ERROR(file_system.CreateDirectories(directory));
    return ReplaceFileDurably(file_system, directory, kCatalogFileName, EncodeCatalog(catalog));
  };
  return RunOnWorker(runtime_.workers, Lane::kBackground, std::move(store_catalog));
}

Task<Status> IndexFiles::RemoveOtherRuns(
    std::vector<CatalogRun> kept_runs, std::vector<std::shared_ptr<const IndexRun>> retired_runs) {
  for (auto& run : retired_runs) {
    while (run.use_count() > 1) co_await SleepFor(runtime_.clock, kReaderPollInterval);
    run.reset();
  }
  std::set<std::string> kept_names;
  for (const CatalogRun& run : kept_runs) kept_names.insert(FormatRunFileName(run.number));
  if (!kept_runs.empty()) kept_names.emplace(kCatalogFileName);
  co_return co_await RemoveIndexFiles(runtime_, guard_, directory_, std::move(kept_names));
}

Task<Status> RemoveIndexFiles(Runtime& runtime, SharedPathGuard guard, std::string directory,
                              std::set<std::string> kept_names) {
  FileSystem& file_system = runtime.file_system;
  // Writes may need the space before long merges leave the background lane.
  constexpr Lane kLane = Lane::kSync;
  auto entries = co_await RunOnWorker(runtime.workers, kLane, [&file_system, directory] {
    return file_system.ListDirectoryWithErrors(directory);
  });
  if (absl::IsNotFound(entries.status())) co_return OkStatus();
  CO_RETURN_IF_ERROR(entries.status());
  // The catalog goes first, because it must name no missing run.
  std::ranges::stable_partition(*entries,
                                [](const auto& entry) { return entry.name == kCatalogFileName; });
  for (const DirectoryEntry& entry : *entries) {
    if (kept_names.contains(entry.name)) continue;
    auto remove_file = [&file_system, guard, directory, name = entry.name]() -> RemovalResult {
      if (const Status status = guard->CheckPaths(); !status.ok()) return {status};
      RemovalResult result = UnlinkFileIfPresent(file_system, JoinPath(directory, name));
      if (result.status.ok()) result.status = file_system.SyncDirectory(directory);
      return result;
    };
    RemovalResult result = co_await RunOnWorker(runtime.workers, kLane, std::move(remove_file));
    CO_RETURN_IF_ERROR(result.status);
    co_await FreeSpaceGradually(runtime, std::move(result.file), kFreeStepBytes);
  }
  if (!kept_names.empty()) co_return OkStatus();
  co_return co_await RunOnWorker(runtime.workers, kLane, [&file_system, directory] {
    return file_system.RemoveDirectory(directory);
  });
}

}  // namespace waybill
