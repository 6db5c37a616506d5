// The entries of a local index. docs/formats/index.md describes the files.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "common/status.h"

namespace waybill {

// A key is the top bits of a hash. With 4 billion shipments on each of 48 shards, one unknown
// shipment in 1,500 has the key of a stored one.
inline constexpr int kIndexKeyBits = 48;
constexpr uint64_t MakeIndexKey(uint64_t hash) { return hash >> (64 - kIndexKeyBits); }

// The kind of the index gives the members their meaning. It stores a prefix of them.
struct [[gnu::packed]] alignas(4) IndexValue {
  uint64_t hash = 0;
  uint32_t group = 0;
  uint32_t offset = 0;
  uint32_t extent = 0;

  bool operator==(const IndexValue&) const = default;
  bool operator<(const IndexValue& other) const {
    const auto get_rank = [](const IndexValue& value) {
      return std::tuple<uint32_t, uint32_t, uint64_t, uint32_t>(+value.group, +value.offset,
                                                                +value.hash, +value.extent);
    };
    return get_rank(*this) < get_rank(other);
  }
};
static_assert(sizeof(IndexValue) == 20);

struct Posting {
  uint64_t key = 0;
  IndexValue value;
};

// Yields postings in key order. It blocks.
class PostingSource {
 public:
  virtual ~PostingSource() = default;

  // Does a short step of the work that precedes ReadPostings, and returns whether none remains.
  // Both add their work to cost, in the bytes of a sequential read that would take as long.
  virtual StatusOr<bool> PreparePostings(uint64_t& /*cost*/) { return true; }
  // Replaces postings with the next ones, or with none at the end. It completes the preparation.
  virtual Status ReadPostings(std::vector<Posting>& postings, uint64_t& cost) = 0;
};

}  // namespace waybill
