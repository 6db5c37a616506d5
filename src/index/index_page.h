// One page of an index run: the values of a range of keys, which a probe loads with one read.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "index/posting.h"

namespace waybill {

class IndexPageEncoder {
 public:
  // It stores the first value_size bytes of each value.
  explicit IndexPageEncoder(size_t value_size) : value_size_(value_size) {}

  // Keys must ascend. values is sorted, distinct and not empty.
  void AddKey(uint64_t key, std::span<const IndexValue> values);
  bool IsEmpty() const { return keys_.empty(); }
  uint64_t GetFirstKey() const { return keys_.front().key; }
  size_t EstimateSize() const;
  // Appends the page, which must not be empty, and starts the next one.
  void FinishPage(std::string& output);

 private:
  struct Key {
    uint64_t key;
    size_t value_count;
  };
  struct ValueHasher {
    size_t operator()(const IndexValue& value) const { return value.hash + value.group; }
  };

  size_t value_size_;
  std::vector<Key> keys_;
  std::vector<uint32_t> value_ids_;  // Of each posting.
  std::vector<IndexValue> values_;   // By id.
  absl::flat_hash_map<IndexValue, uint32_t, ValueHasher> ids_by_value_;
};

// Both append their result, and fail with kDataLoss for a malformed page.
Status FindPageValues(std::string_view page, size_t value_size, uint64_t key,
                      std::vector<IndexValue>& values);
Status DecodeIndexPage(std::string_view page, size_t value_size, std::vector<Posting>& postings);

}  // namespace waybill
