#pragma once

#include "query/match_index.h"
#include "query/query_execution.h"

namespace waybill {

// Returns the time ranges in which to look for the request's page, until one has more rows than the
// page. Each includes the previous one. A short first one avoids pinning every later part.
std::vector<TimeRange> ListScanWindows(const proto::ScanRequest& request, TimeRange time_range);

// One page of a filtered scan. It first finds the positions of the page's rows, in the match
// indexes of the parts, and then reads only the blocks that hold them.
class ScanExecution final : public QueryExecution, private ColumnVisitor {
 public:
  // request.max_row_count must be positive.
  ScanExecution(QueryInput input, const proto::ScanRequest& request,
                std::shared_ptr<MatchIndexCache> cache);

  size_t GetMemoryBytes() const override;
  // Call it once the query has finished.
  proto::ScanResponse TakeResponse() { return std::move(response_); }

 private:
  enum class Phase : uint8_t { kStarting, kFindingPositions, kReadingRows };

  struct Candidate {
    ScanPosition position;
    size_t part_index = 0;
  };

  StatusOr<bool> Advance() override;
  TimeRange GetNeededTimes() const override;
  void AddBatch(ColumnBatch& batch, RowSelection& rows) override;

  void SortParts();
  // Each returns false once its phase is complete.
  bool FindNextPositions();
  bool ReadNextRows();
  void StartIndex(const VisiblePart& part);
  void FinishIndex(const VisiblePart& part);
  bool CoversPage(const MatchIndex& index, const VisiblePart& part) const;
  // Takes the positions of the current part from index, and moves to the next part.
  void AddCandidates(const MatchIndex& index, const VisiblePart& part);
  void FillResponse();

  TimeRange GetOrientedTimes(const VisiblePart& part) const;
  ScanPosition GetLastPosition(const VisiblePart& part) const;
  MatchIndexCache::Key MakeCacheKey(const VisiblePart& part);

  const ScanOrder order_;
  const size_t max_row_count_;
  const bool should_look_ahead_;
  const Fingerprint filter_fingerprint_;
  const std::shared_ptr<MatchIndexCache> cache_;
  RowPage page_;
  // The page holds every matching row up to its last position.
  PositionCollector page_positions_;
  const ScanPosition requested_last_position_;

  Phase phase_ = Phase::kStarting;
  uint64_t overlapping_row_count_ = 0;  // In the parts that begin before the page.
  size_t part_index_ = 0;
  std::optional<PositionCollector> part_positions_;  // While an index is being built.
  std::vector<Candidate> candidates_;                // Grouped by part.
  std::vector<uint64_t> read_hashes_;
  proto::ScanResponse response_;
};

}  // namespace waybill
