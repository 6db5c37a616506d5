// Shows whether a restore has moved a row across a cursor, among the rows with its shipment and
// time. See journal/order-stamps.md.
#pragma once

#include <vector>

#include "part/erasure_set.h"
#include "proto/node.pb.h"

namespace waybill {

// The ties of a cursor's row that the earlier pages had, including that row. The members are those
// of proto::ReturnedTies.
struct CursorTies {
  void AddRow(RowView row, uint64_t order_version) {
    AddTie(row.ComputeTieBreaker(), order_version);
  }
  void AddTie(Fingerprint tie_breaker, uint64_t order_version);

  uint64_t count = 0;
  int64_t max_order_version = INT64_MIN;
  uint64_t digest = 0;
};

CursorTies FromProto(const proto::ReturnedTies& ties);
void ToProto(const CursorTies& ties, proto::ReturnedTies* output);

// The ties that a page skips must be those that were returned, apart from retracted ones, and from
// new ones that a descending page skips.
class TieCrossingDetector {
 public:
  explicit TieCrossingDetector(const CursorTies& returned = {}) : returned_(returned) {}

  // Takes each stored row with the cursor's shipment and time. erasures may be null.
  void AddTie(RowView row, uint64_t order_version, bool is_skipped,
              const ErasureSet* erasures = nullptr);
  // Also true if a restore has moved a tie, and too many are retracted to tell where.
  bool HasCrossedTie() const;
  const CursorTies& GetReturnedTies() const { return returned_; }

 private:
  CursorTies returned_;
  CursorTies skipped_;
  std::vector<Fingerprint> retracted_ties_;
  bool has_tie_ = false;
  bool has_reorder_ = false;
};

}  // namespace waybill
