#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "index/index_run.h"

namespace waybill {

// Removes the obsolete values of one key, or combines them. Those of one source are adjacent.
using ValueFilter = std::function<void(std::vector<IndexValue>&)>;

// Merges sources into one run, in steps. Any one thread at a time may call it.
class RunBuilder {
 public:
  RunBuilder(std::vector<std::unique_ptr<PostingSource>> sources, ValueFilter filter,
             IndexRunWriter writer);

  // Blocks for some milliseconds, and adds the work to cost. Returns the run once it is synced.
  StatusOr<std::optional<IndexRunInfo>> RunStep(uint64_t& cost);

 private:
  struct Cursor {
    std::unique_ptr<PostingSource> source;  // Null once it has ended.
    std::vector<Posting> postings;
    size_t next_index = 0;
  };
  // A cursor's next key and its index.
  using HeapEntry = std::pair<uint64_t, size_t>;

  // Advances the last of exhausted_indexes_, which joins heap_ once it has postings.
  Status RefillCursor(uint64_t& cost);
  void PushCursor(size_t cursor_index);
  // Appends the postings of the top of heap_ to values_.
  void TakeValues(uint64_t& cost);
  Status WriteKey();

  std::vector<Cursor> cursors_;
  std::vector<size_t> exhausted_indexes_;  // Of the cursors whose next key is unknown.
  std::vector<HeapEntry> heap_;
  ValueFilter filter_;
  IndexRunWriter writer_;
  uint64_t key_ = 0;
  std::vector<IndexValue> values_;  // Of key_, until it is written.
};

}  // namespace waybill
