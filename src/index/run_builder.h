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

  // Reads further postings if the cursor has none left, and adds it to heap_ unless it has ended.
  Status PushCursor(size_t cursor_index, uint64_t& cost);
  Status WriteNextKey(uint64_t& cost);

  std::vector<Cursor> cursors_;
  size_t started_count_ = 0;
  std::vector<HeapEntry> heap_;
  ValueFilter filter_;
  IndexRunWriter writer_;
  std::vector<IndexValue> values_;
};

}  // namespace waybill
