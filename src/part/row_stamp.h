// The versions that a part stores beside each row, outside its identity, digest and order.
#pragma once

#include <cstdint>

#include "event/row.h"

namespace waybill {

// An insert part is encoded before it is committed, so it stores this instead of a version.
inline constexpr uint64_t kInheritedVersion = UINT64_MAX;

// A row that was first stored in part format 1 has {0, 0}.
struct RowStamp {
  uint64_t commit_version = 0;  // The position in commit order.
  uint64_t order_version = 0;   // Orders the rows of one shipment and time.

  // Replaces each kInheritedVersion with the same member of insert_stamp.
  RowStamp ResolveVersions(RowStamp insert_stamp) const {
    return {commit_version == kInheritedVersion ? insert_stamp.commit_version : commit_version,
            order_version == kInheritedVersion ? insert_stamp.order_version : order_version};
  }
  bool operator==(const RowStamp&) const = default;
};

// Comparisons ignore the stamp.
struct StampedRow : RowView {
  RowStamp stamp;

  StampedRow ResolveStamp(RowStamp insert_stamp) const {
    return {RowView(*this), stamp.ResolveVersions(insert_stamp)};
  }
};

// An order-independent digest of which row has which stamp. It is linear in the versions, so
// inherited versions are resolved without reading the rows.
class StampSummary {
 public:
  void AddRow(uint64_t row_digest, RowStamp stamp) {
    const uint64_t weight = row_digest | 1;
    const RowStamp stored = stamp.ResolveVersions({});
    stored_digest_ += weight * (stored.commit_version * kCommitMultiplier + stored.order_version);
    if (stamp.commit_version == kInheritedVersion) inherited_commit_weight_ += weight;
    if (stamp.order_version == kInheritedVersion) inherited_order_weight_ += weight;
  }

  uint64_t ComputeDigest(RowStamp insert_stamp) const {
    return stored_digest_ +
           inherited_commit_weight_ * insert_stamp.commit_version * kCommitMultiplier +
           inherited_order_weight_ * insert_stamp.order_version;
  }
  bool operator==(const StampSummary&) const = default;

 private:
  static constexpr uint64_t kCommitMultiplier = 0x9e37'79b9'7f4a'7c15;

  uint64_t stored_digest_ = 0;
  uint64_t inherited_commit_weight_ = 0;
  uint64_t inherited_order_weight_ = 0;
};

}  // namespace waybill
