#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "index/index_kind.h"
#include "runtime/runtime.h"
#include "storage/path_guard.h"

namespace waybill {

struct LoadedIndex {
  IndexCatalog catalog;
  std::vector<std::shared_ptr<const IndexRun>> runs;
};

struct RunInput {
  uint64_t number = 0;
  std::vector<NumberedPart> parts;
  std::vector<std::shared_ptr<const IndexRun>> runs;
  std::vector<IndexedPart> kept_parts;  // For IndexKind::CreateFilter.
  uint64_t max_resident_bytes = 0;      // As in IndexRun::Open.
  ValueFilter extra_filter;             // If it is set, it precedes that of the kind.
};

struct BuiltRun {
  uint64_t number = 0;
  std::shared_ptr<const IndexRun> run;
};

// The I/O of one index, as paced background jobs. Only the event loop thread may call it.
class IndexFiles {
 public:
  // Called after each step of a build with its cost, as in PostingSource. The next step awaits it.
  using Pacer = std::function<Task<>(uint64_t cost)>;
  // Fails unless the index may grow by byte_count.
  using SpaceCheck = std::function<Status(uint64_t byte_count)>;

  IndexFiles(Runtime& runtime, SpaceCheck check_space, SharedPathGuard guard, std::string directory,
             std::shared_ptr<const IndexKind> kind, Pacer pacer)
      : runtime_(runtime),
        check_space_(std::move(check_space)),
        guard_(std::move(guard)),
        directory_(std::move(directory)),
        kind_(std::move(kind)),
        pacer_(std::move(pacer)) {}

  const std::string& GetDirectory() const { return directory_; }

  // The result is empty if the index is missing, damaged or of another definition.
  Task<StatusOr<LoadedIndex>> LoadIndex();
  // Checks the space for the run's estimated size, which is too low for a field with arrays.
  Status CheckRunFits(const RunInput& input) const;
  // Sets failed_part if one of input.parts cannot be read. Fails as soon as space is short.
  Task<StatusOr<BuiltRun>> BuildRun(RunInput input, std::optional<PartId>& failed_part);
  // Returns false only if part has no row with one of the sorted hashes.
  Task<bool> MayHaveShipments(std::shared_ptr<const Part> part, std::span<const uint64_t> hashes);
  // Rises with the progress of those two methods.
  uint64_t GetStepCount() const { return step_count_; }
  // Sets the definition.
  Task<Status> StoreCatalog(IndexCatalog catalog);
  // First waits for the readers of retired_runs. Without kept_runs, it removes the directory.
  Task<Status> RemoveOtherRuns(std::vector<CatalogRun> kept_runs,
                               std::vector<std::shared_ptr<const IndexRun>> retired_runs);

 private:
  Runtime& runtime_;
  SpaceCheck check_space_;
  SharedPathGuard guard_;
  std::string directory_;
  std::shared_ptr<const IndexKind> kind_;
  Pacer pacer_;
  uint64_t step_count_ = 0;
};

// Removes the other files of directory. Without kept_names, it removes the directory too.
Task<Status> RemoveIndexFiles(Runtime& runtime, SharedPathGuard guard, std::string directory,
                              std::set<std::string> kept_names = {});

}  // namespace waybill
