#include "replica/write/write_receipts.h"

#include <algorithm>
#include <utility>

namespace waybill {
namespace {

// Bounds the parts that never commit. One that commits later only interrupts the history.
constexpr Duration kPendingPartLifetime = 15s;

}  // namespace

void WriteReceipts::Lookup::Merge(const Lookup& other) {
  inserted_count = std::max(inserted_count, other.inserted_count);
  history = std::max(history, other.history);
}

WriteReceipts::WriteReceipts(Clock& clock, const SharedTopology& topology, ShardState& state)
    : clock_(clock), topology_(topology), state_(state) {
  tasks_.Spawn(WatchManifest());
}

void WriteReceipts::AddPart(PartId id, std::vector<Receipt> receipts) {
  const TimePoint now = clock_.GetTime();
  std::erase_if(pending_parts_,
                [&](const PendingPart& part) { return part.id == id || part.expiry_time <= now; });
  pending_parts_.push_back({id, now + kPendingPartLifetime, std::move(receipts)});
  if (state_.GetManifest().FindEntry(id) != nullptr) {
    FollowManifest();
    CommitPart(id);
  }
}

void WriteReceipts::InheritParts(WriteReceipts& predecessor) {
  predecessor.FollowManifest();
  for (const PendingPart& part : predecessor.pending_parts_) AddPart(part.id, part.receipts);
  for (const auto* counts : {&predecessor.current_counts_, &predecessor.previous_counts_}) {
    previous_counts_.insert(counts->begin(), counts->end());
  }
}

WriteReceipts::Lookup WriteReceipts::FindReceipt(uint64_t write_id) {
  FollowManifest();
  Lookup lookup{.history = Duration::max()};
  if (history_start_time_) lookup.history = clock_.GetTime() - *history_start_time_;
  for (const auto* counts : {&previous_counts_, &current_counts_}) {
    if (const auto entry = counts->find(write_id); entry != counts->end()) {
      lookup.inserted_count = entry->second;
    }
  }
  return lookup;
}

// The state keeps only its last edits.
Task<> WriteReceipts::WatchManifest() {
  while (true) {
    FollowManifest();
    // An undecided part is inserted again without its receipts, and a gateway of release 3 ignores
    // Idempotency-Key.
    if (state_.IsUnconfirmed() || !topology_->HasFeature(kReceiptHistoryFeature)) {
      history_start_time_ = clock_.GetTime();
    }
    co_await state_.GetChangeSignal().Wait();
  }
}

void WriteReceipts::FollowManifest() {
  if (version_ == state_.GetVersion()) return;
  proto::ManifestUpdate update;
  state_.FillUpdate(std::exchange(version_, state_.GetVersion()), &update);
  bool has_missed_insert = false;
  for (const proto::ShardEdit& edit : update.edits()) {
    for (const proto::ManifestEntry& entry : edit.added()) {
      if (entry.level() == 0 && !CommitPart(FromProto(entry.id()))) has_missed_insert = true;
    }
  }
  if (update.edits().empty()) {
    // The manifest is from a journal, a snapshot or a predecessor.
    const Manifest& manifest = state_.GetManifest();
    has_missed_insert = !manifest.GetEntries().empty();
    for (const PendingPart& part : std::vector(pending_parts_)) {
      if (manifest.FindEntry(part.id) != nullptr) CommitPart(part.id);
    }
  }
  if (has_missed_insert) history_start_time_ = clock_.GetTime();
}

bool WriteReceipts::CommitPart(PartId id) {
  const auto part = std::ranges::find(pending_parts_, id, &PendingPart::id);
  if (part == pending_parts_.end()) return false;
  const TimePoint now = clock_.GetTime();
  if (now - generation_start_time_ >= kGenerationDuration ||
      current_counts_.size() >= kMaxGenerationSize) {
    if (!previous_counts_.empty()) {
      history_start_time_ = std::max(history_start_time_, std::optional(generation_start_time_));
    }
    previous_counts_ = std::exchange(current_counts_, {});
    generation_start_time_ = now;
  }
  for (const auto& [write_id, inserted_count] : part->receipts) {
    current_counts_[write_id] = inserted_count;
  }
  pending_parts_.erase(part);
  return true;
}

}  // namespace waybill
