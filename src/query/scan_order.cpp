#include "query/scan_order.h"

#include <utility>

namespace waybill {

ScanKey FromProto(const proto::ScanKey& key) {
  return {{key.time(), key.hash()},
          key.order_version(),
          {key.tie_breaker_high(), key.tie_breaker_low()}};
}

void ToProto(const ScanKey& key, proto::ScanKey* output) {
  output->set_time(key.position.time);
  output->set_hash(key.position.hash);
  output->set_order_version(key.order_version);
  output->set_tie_breaker_high(key.tie_breaker.high);
  output->set_tie_breaker_low(key.tie_breaker.low);
}

ScanKey ScanOrder::ComputeKey(RowView row, uint64_t order_version,
                              std::optional<Fingerprint> tie_breaker) const {
  if (is_by_shipment) return ComputeShipmentKey(row.GetShipmentId());
  return {GetPosition(row.GetTime(), row.GetHash()), OrientOrderVersion(order_version),
          OrientTieBreaker(tie_breaker ? *tie_breaker : row.ComputeTieBreaker())};
}

RowPage::RowPage(const proto::ScanRequest& request)
    : order_{request.is_descending(), request.filter().has_latest()},
      projection_(FieldProjection::Create(request.visible_fields())),
      max_row_count_(request.max_row_count()),
      max_byte_count_(request.max_byte_count()),
      tie_detector_(FromProto(request.returned_ties())) {
  if (request.has_after()) after_key_ = FromProto(request.after());
  if (request.has_before()) end_key_ = FromProto(request.before());
}

void RowPage::OfferRow(RowView row, uint64_t order_version, const ErasureSet* erasures) {
  const ScanKey key = order_.ComputeKey(row, order_version);
  has_foreign_cursor_ |= after_key_ && key.position == after_key_->position &&
                         key.tie_breaker == after_key_->tie_breaker &&
                         key.order_version != after_key_->order_version;
  const bool is_skipped = after_key_ && key <= *after_key_;
  if (after_key_ && key.position == after_key_->position)
    tie_detector_.AddTie(row, order_version, is_skipped, erasures);
  OfferRow(row, key);
}

void RowPage::OfferRow(RowView row, const ScanKey& key) {
  if ((after_key_ && key <= *after_key_) || (end_key_ && key >= *end_key_)) return;
  std::string buffer;
  if (projection_) row = projection_->ProjectRow(row, buffer);
  if (!rows_.emplace(key, row.GetBytes()).second) return;
  byte_count_ += row.GetBytes().size();
  while (rows_.size() > max_row_count_ || (byte_count_ > max_byte_count_ && rows_.size() > 1)) {
    RemoveLastRow();
  }
}

void RowPage::TruncateAfter(const ScanKey& key) {
  while (!rows_.empty() && rows_.rbegin()->first > key) RemoveLastRow();
  is_truncated_ = true;
}

void RowPage::RemoveRows(HashRange hash_range) {
  std::erase_if(rows_, [&](const auto& entry) {
    const bool is_removed = hash_range.Contains(order_.OrientWord(entry.first.position.hash));
    if (is_removed) byte_count_ -= entry.second.size();
    return is_removed;
  });
}

void RowPage::MoveRows(proto::ScanResponse& response) {
  response.mutable_rows()->reserve(std::exchange(byte_count_, 0));
  for (const auto& [key, row] : std::exchange(rows_, {})) {
    response.mutable_rows()->append(row);
    response.add_order_versions(order_.OrientOrderVersion(key.order_version));
    if (projection_) {
      AppendTieBreaker(order_.OrientTieBreaker(key.tie_breaker), *response.mutable_tie_breakers());
    }
  }
}

CursorTies RowPage::SummarizeLastTies() const {
  const ScanPosition position = rows_.rbegin()->first.position;
  const auto first_tie = rows_.lower_bound({position, INT64_MIN});
  CursorTies ties;
  if (after_key_ && after_key_->position == position) {
    ties = tie_detector_.GetReturnedTies();
    if (ties.count == 0) return {};
  }
  for (auto tie = first_tie; tie != rows_.end(); ++tie) {
    ties.AddTie(order_.OrientTieBreaker(tie->first.tie_breaker),
                order_.OrientOrderVersion(tie->first.order_version));
  }
  return ties;
}

void RowPage::RemoveLastRow() {
  const auto last_row = std::prev(rows_.end());
  end_key_ = last_row->first;
  byte_count_ -= last_row->second.size();
  rows_.erase(last_row);
  is_truncated_ = true;
}

}  // namespace waybill
