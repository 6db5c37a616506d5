#include "query/cursor_ties.h"

#include <algorithm>
#include <span>
#include <utility>

namespace waybill {
namespace {

// The search takes up to 2 to the power of this many steps.
constexpr size_t kMaxSubsetSearchSize = 16;

// Whether count of ties have the digest of CursorTies.
bool HasSubset(std::span<const Fingerprint> ties, uint64_t count, uint64_t digest) {
  if (count == 0 || count > ties.size()) return count == 0 && digest == 0;
  return HasSubset(ties.subspan(1), count, digest) ||
         HasSubset(ties.subspan(1), count - 1, digest - ties.front().low);
}

}  // namespace

void CursorTies::AddTie(Fingerprint tie_breaker, uint64_t order_version) {
  ++count;
  max_order_version = std::max(max_order_version, int64_t(order_version));
  digest += tie_breaker.low;
}

CursorTies FromProto(const proto::ReturnedTies& ties) {
  return {ties.count(), ties.max_order_version(), ties.digest()};
}

void ToProto(const CursorTies& ties, proto::ReturnedTies* output) {
  output->set_count(ties.count);
  output->set_max_order_version(ties.max_order_version);
  output->set_digest(ties.digest);
}

void TieCrossingDetector::AddTie(RowView row, uint64_t order_version, bool is_skipped,
                                 const ErasureSet* erasures) {
  if (returned_.count == 0) return;
  if (is_skipped && int64_t(order_version) <= returned_.max_order_version) {
    skipped_.AddRow(row, order_version);
  }
  if (!std::exchange(has_tie_, true) && erasures != nullptr) {
    // One more shows that there are too many, and another may be the zero digest.
    retracted_ties_ =
        erasures->ListRetractions(row.GetShipmentId(), row.GetTime(), kMaxSubsetSearchSize + 2);
    has_reorder_ = std::erase(retracted_ties_, Fingerprint{}) > 0;
  }
}

bool TieCrossingDetector::HasCrossedTie() const {
  // After an erasure or an expiry of the whole time, nothing can be repeated or missed.
  if (!has_tie_) return false;
  if (skipped_.count < returned_.count && retracted_ties_.size() > kMaxSubsetSearchSize) {
    return has_reorder_;
  }
  return !HasSubset(retracted_ties_, returned_.count - skipped_.count,
                    returned_.digest - skipped_.digest);
}

}  // namespace waybill
