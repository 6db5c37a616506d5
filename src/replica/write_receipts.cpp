#include "replica/write_receipts.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "manifest/holder_digest.h"

namespace waybill {

void WriteReceipts::AddPart(PartId id, std::vector<Receipt> receipts) {
  if (receipts.empty() || std::ranges::count(pending_parts_, id, &PartReceipts::id) > 0) return;
  pending_parts_.push_back({id, clock_.GetTime() + kReceiptLifetime, std::move(receipts)});
  UpdateParts();
  if (!std::exchange(is_watching_, true)) tasks_.Spawn(WatchManifest());
}

void WriteReceipts::InheritParts(WriteReceipts& predecessor) {
  predecessor.UpdateParts();
  // Both shards of a merge have the receipts from before their split.
  const auto merge_parts = [](const auto& inherited_parts, auto& parts) {
    std::ranges::copy(inherited_parts, std::back_inserter(parts));
    const auto get_key = [](const PartReceipts& part) {
      return std::pair(part.expiry_time, part.id);
    };
    std::ranges::sort(parts, {}, get_key);
    parts.erase(std::ranges::unique(parts, {}, get_key).begin(), parts.end());
  };
  merge_parts(predecessor.pending_parts_, pending_parts_);
  merge_parts(predecessor.committed_parts_, committed_parts_);
  if (!std::exchange(is_watching_, true)) tasks_.Spawn(WatchManifest());
}

uint64_t WriteReceipts::FindInsertedCount(uint64_t write_id) {
  if (write_id == 0) return 0;
  UpdateParts();
  // The first attempt that commits leaves no row for another, so at most one part has a receipt.
  for (const PartReceipts& part : committed_parts_) {
    const auto receipt = std::ranges::find(part.receipts, write_id, &Receipt::write_id);
    if (receipt != part.receipts.end()) return receipt->inserted_count;
  }
  return 0;
}

// A merge soon removes an insert part from the manifest.
Task<> WriteReceipts::WatchManifest() {
  while (true) {
    co_await state_.GetChangeSignal().Wait();
    UpdateParts();
  }
}

void WriteReceipts::UpdateParts() {
  const TimePoint now = clock_.GetTime();
  for (auto part = pending_parts_.begin(); part != pending_parts_.end();) {
    const bool is_committed = state_.GetManifest().FindEntry(part->id) != nullptr;
    const bool is_expired = part->expiry_time <= now;
    if (is_committed) committed_parts_.push_back(std::move(*part));
    part = is_committed || is_expired ? pending_parts_.erase(part) : part + 1;
  }
  while (!committed_parts_.empty() && committed_parts_.front().expiry_time <= now) {
    committed_parts_.pop_front();
  }
}

}  // namespace waybill
