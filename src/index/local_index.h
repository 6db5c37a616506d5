#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "index/index_files.h"
#include "index/index_probe.h"

namespace waybill {

// An index of some of a node's parts, in a directory of its own. A part never changes, so the index
// is never stale: a reader uses it for the parts that it covers, and reads the others as without
// it. After any damage it starts empty. Only the event loop thread may call it, and at most one
// call that returns a Task may be in progress.
class LocalIndex {
 public:
  using PartList = std::vector<std::shared_ptr<const Part>>;

  // Of those that are not in memory. Each further one costs a probe another read.
  static constexpr size_t kMaxRunCount = 3;

  explicit LocalIndex(IndexFiles files) : files_(std::move(files)) {}

  // Null while there is none. They have the postings of each part that FindPart returns, until
  // this method returns other runs.
  const IndexRuns& GetRuns() const { return runs_; }
  // Null unless the part is covered.
  const IndexedPart* FindPart(const PartInfo& info) const;
  // Changes whenever a part may have become covered by new postings.
  uint64_t GetGeneration() const { return generation_; }
  // Changes whenever a live part may have lost its coverage, as when the index starts empty.
  uint64_t GetResetCount() const { return reset_count_; }
  uint64_t GetByteCount() const;
  uint64_t GetStepCount() const { return files_.GetStepCount(); }

  // For a kind whose postings do not name parts. outputs, whose rows are all in inputs, need only
  // the postings of the uncovered inputs, which stay pinned until AddParts has them.
  void InheritCoverage(const PartList& inputs, std::span<const PartInfo> outputs);
  // The parts to pass to AddParts so that part is covered.
  PartList ListSources(const std::shared_ptr<const Part>& part) const;
  // Forgets the parts for which is_live is false. A later merge drops their postings.
  void RemoveParts(absl::FunctionRef<bool(PartId)> is_live);

  // Reads the directory. Call it until it succeeds, before the methods below.
  Task<Status> Load();
  // Sets failed_part if one of parts cannot be read.
  Task<Status> AddParts(PartList parts, std::optional<PartId>& failed_part);
  // Does what is due: starts empty after damage, merges runs, stores the catalog, and removes
  // obsolete files. While has_backlog, more runs remain, which saves rewriting them for each batch.
  Task<Status> Compact(bool has_backlog);
  // For a kind whose values have a shipment's hash. Rewrites the files without the postings of the
  // shipments that is_removed selects, on a worker. Forgets the parts that still have one of those,
  // and any for which find_part returns null. If the rewrite fails, it starts empty.
  Task<Status> RemoveShipments(std::function<bool(uint64_t hash)> is_removed,
                               std::function<std::shared_ptr<const Part>(PartId)> find_part);
  // Starts empty, and removes all files. It may precede Load, or follow a cancelled call.
  Task<Status> Clear();

 private:
  std::vector<IndexedPart> ListParts(bool includes_pending) const;
  void ForgetAllParts();
  // Returns the index of the first run to merge, or the run count.
  size_t PlanMerge(uint64_t live_row_count, RunMergePolicy policy) const;
  Task<Status> MergeRuns(size_t first_index);
  // Replaces the runs from first_index on with new_run, unless that is null.
  void ReplaceRuns(size_t first_index, const BuiltRun* new_run, uint64_t row_count);
  Task<Status> StoreChanges();

  IndexFiles files_;
  std::vector<CatalogRun> catalog_runs_;
  IndexRuns runs_;
  absl::btree_map<PartId, IndexedPart> parts_;
  // For each of parts_ that is not covered yet, the parts whose postings it lacks.
  std::map<PartId, PartList> pending_sources_;
  uint32_t last_part_number_ = 0;
  uint64_t last_run_number_ = 0;
  uint64_t generation_ = 0;
  uint64_t reset_count_ = 0;
  bool needs_store_ = false;
  bool needs_cleanup_ = false;
  // Their files are removed once no reader holds them, so that no reader's close frees the space.
  std::vector<std::shared_ptr<const IndexRun>> retired_runs_;
};

}  // namespace waybill
