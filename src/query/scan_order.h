// The order of a filtered scan: event time, shipment hash, order version, tie breaker. No merge
// changes it, so a cursor stays valid whichever parts, replicas and shards hold them.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>

#include "common/ids.h"
#include "common/range.h"
#include "part/erasure_set.h"
#include "part/row_stamp.h"
#include "proto/query.pb.h"
#include "query/cursor_ties.h"
#include "query/field_projection.h"

namespace waybill {

// Positions and keys ascend in either direction: a descending scan inverts all of their bits.
struct ScanPosition {
  int64_t time = 0;
  uint64_t hash = 0;
  auto operator<=>(const ScanPosition&) const = default;
};

struct ScanKey {
  ScanPosition position;
  int64_t order_version = 0;  // Negated, not inverted, so that a key without one stays valid.
  Fingerprint tie_breaker;
  auto operator<=>(const ScanKey&) const = default;
};

ScanKey FromProto(const proto::ScanKey& key);
void ToProto(const ScanKey& key, proto::ScanKey* output);

inline ScanKey ComputeShipmentKey(std::string_view shipment_id) {
  return {.position = {.hash = HashShipmentId(shipment_id)},
          .tie_breaker = ComputeFingerprint(shipment_id)};
}

// Each Orient method is its own inverse.
struct ScanOrder {
  bool is_descending = false;
  // For one row of each shipment: its key depends only on the shipment, so no new event moves it.
  bool is_by_shipment = false;

  template <std::integral Word>
  Word OrientWord(Word word) const {
    return is_descending ? ~word : word;
  }
  int64_t OrientOrderVersion(uint64_t version) const {
    return int64_t(is_descending ? -version : version);
  }
  TimeRange OrientTimes(TimeRange range) const {
    return is_descending ? TimeRange{~range.last, ~range.first} : range;
  }
  ScanPosition GetPosition(int64_t time_us, uint64_t hash) const {
    return {OrientWord(time_us), OrientWord(hash)};
  }
  Fingerprint OrientTieBreaker(Fingerprint tie_breaker) const {
    return {OrientWord(tie_breaker.high), OrientWord(tie_breaker.low)};
  }
  // A row without its hidden fields needs the tie breaker of the whole one.
  ScanKey ComputeKey(RowView row, uint64_t order_version,
                     std::optional<Fingerprint> tie_breaker = std::nullopt) const;
};

// Keeps the first of the rows that are offered to it, without a gap, within a count and a size.
class RowPage {
 public:
  // Takes the order, the bounds and the limits from request.
  explicit RowPage(const proto::ScanRequest& request);

  // erasures, unless it is null, has the retractions of the row's shard.
  void OfferRow(RowView row, uint64_t order_version, const ErasureSet* erasures = nullptr);
  // For a row of a replica's response, which has applied the cursor.
  void OfferRow(RowView row, const ScanKey& key);
  // Excludes every row after key, because one of them is known to exceed a limit.
  void TruncateAfter(const ScanKey& key);
  // Removes the rows of a range that will be read again. The end key stays, since the other ranges'
  // rows from it on are gone.
  void RemoveRows(HashRange hash_range);
  // Appends the rows and their order versions to response, and frees them.
  void MoveRows(proto::ScanResponse& response);
  // Records that rows were offered from a shard as of this log record.
  void AddReadPosition(const proto::LogPosition& position) {
    if (std::pair(position.index(), position.history_id()) >
        std::pair(read_position_.index(), read_position_.history_id())) {
      read_position_ = position;
    }
  }
  // The latest of those records.
  const proto::LogPosition& GetReadPosition() const { return read_position_; }

  const std::map<ScanKey, std::string>& GetRows() const { return rows_; }
  size_t GetByteCount() const { return byte_count_; }
  ScanOrder GetOrder() const { return order_; }
  // No row from this key on can be added any more.
  const std::optional<ScanKey>& GetEndKey() const { return end_key_; }
  // Whether a limit has excluded a row.
  bool IsTruncated() const { return is_truncated_; }
  // Whether the row of ScanRequest::after was offered with another order version, or a tie has
  // crossed it.
  bool HasForeignCursor() const { return has_foreign_cursor_ || tie_detector_.HasCrossedTie(); }
  // For the next page's cursor. This page must have a row.
  CursorTies SummarizeLastTies() const;

 private:
  void RemoveLastRow();

  ScanOrder order_;
  std::shared_ptr<const FieldProjection> projection_;  // Null if every field is visible.
  size_t max_row_count_;
  size_t max_byte_count_;
  TieCrossingDetector tie_detector_;
  std::optional<ScanKey> after_key_;
  std::optional<ScanKey> end_key_;
  std::map<ScanKey, std::string> rows_;
  size_t byte_count_ = 0;
  bool is_truncated_ = false;
  bool has_foreign_cursor_ = false;
  proto::LogPosition read_position_;
};

}  // namespace waybill
