#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <string_view>
#include <utility>

#include "event/input/batch_parser.h"

namespace waybill {

// The shipments and times of a request body's events. Events that are equal in both are ordered by
// their commits, so two bodies that share a key must not be in flight together.
class TieKeys {
 public:
  TieKeys() = default;
  // Of options, only the format, the decimal mark and the time zone matter.
  TieKeys(std::string_view body, const BatchOptions& options) { AddBody(body, options); }

  void AddBody(std::string_view body, BatchOptions options);
  bool MayOverlap(const TieKeys& other) const;

 private:
  absl::flat_hash_set<std::pair<uint64_t, int64_t>> keys_;
  // An event is invalid here. A node, with its own tzdata, may still accept it.
  bool has_unknown_key_ = false;
};

}  // namespace waybill
