#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <vector>

#include "replica/write/row_batch.h"

namespace waybill {

// Finds the stored rows of several batches together, so that a block is read and decoded once for
// all of them. See journal/duplicate-check.md.
class CombinedSearch {
 public:
  // The outcome for one batch.
  struct Matches {
    void Add(const Matches& other);

    std::vector<uint32_t> row_indexes;  // In RowBatch::GetRows().
    Status status;
    PartId failed_part;
  };

  // A worker searches for the rows within hash_range, in each part_step-th part.
  struct Share {
    HashRange hash_range;
    size_t first_part_index = 0;
    size_t part_step = 1;
  };

  // Only parts can give batch a match or an error. batch must not change during FindMatches.
  void AddBatch(std::shared_ptr<const RowBatch> batch, std::span<const VisiblePart> parts);
  size_t GetPartCount() const { return parts_.size(); }

  // Has an element for each batch. It blocks, and several threads may call it.
  std::vector<Matches> FindMatches(Share share) const;
  // Rises while FindMatches makes progress.
  size_t GetStepCount() const { return step_count_; }

 private:
  struct SearchedPart {
    std::shared_ptr<const Part> part;
    std::vector<uint32_t> batch_indexes;  // Ascending.
  };

  std::vector<std::shared_ptr<const RowBatch>> batches_;
  std::map<PartId, SearchedPart> parts_;
  mutable std::atomic<size_t> step_count_ = 0;
};

}  // namespace waybill
