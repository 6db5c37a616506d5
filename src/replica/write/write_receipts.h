// A repeated write finds only duplicates. A receipt tells it how many rows its earlier attempt has
// inserted. Receipts are in memory, so a replica also says for how long it has missed none: only
// within that history does a missing receipt prove that no attempt has committed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "replica/state/shard_state.h"

namespace waybill {

inline constexpr Feature kReceiptHistoryFeature{"the history of the write receipts", 4};

// The receipts of one replica. Every replica that is sent a part gets those of its requests.
class WriteReceipts {
 public:
  struct Receipt {
    uint64_t write_id = 0;  // As in proto::WriteRequest.
    uint64_t inserted_count = 0;
  };

  struct Lookup {
    uint64_t inserted_count = 0;  // 0 without a receipt.
    Duration history{};

    void Merge(const Lookup& other);
  };

  // Two generations are kept. One ends at this age or size, so only a very high rate of requests
  // shortens the history to less than the age.
  static constexpr Duration kGenerationDuration = 90s;
  static constexpr size_t kMaxGenerationSize = 400'000;

  // topology is the node's current one.
  WriteReceipts(Clock& clock, const SharedTopology& topology, ShardState& state);

  // receipts count once the manifest has listed the part. Repeating a call has no further effect.
  void AddPart(PartId id, std::vector<Receipt> receipts);
  // Copies the receipts of a replica whose shard a split or a merge has replaced with this one's.
  // The history begins anew, since a gateway divides a batch differently from now on.
  void InheritParts(WriteReceipts& predecessor);
  Lookup FindReceipt(uint64_t write_id);
  size_t GetReceiptCount() const { return current_counts_.size() + previous_counts_.size(); }

 private:
  struct PendingPart {
    PartId id;
    TimePoint expiry_time;
    std::vector<Receipt> receipts;
  };

  Task<> WatchManifest();
  void FollowManifest();
  // Returns false unless the part was pending.
  bool CommitPart(PartId id);

  Clock& clock_;
  const SharedTopology& topology_;
  ShardState& state_;
  std::vector<PendingPart> pending_parts_;
  // The inserted rows by write id.
  absl::flat_hash_map<uint64_t, uint64_t> current_counts_;
  absl::flat_hash_map<uint64_t, uint64_t> previous_counts_;
  TimePoint generation_start_time_ = clock_.GetTime();
  // The counts cover every insert from this time up to version_. Empty: they cover all of them.
  std::optional<TimePoint> history_start_time_;
  LogIndex version_ = 0;
  TaskScope tasks_;
};

}  // namespace waybill
