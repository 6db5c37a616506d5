#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "replica/shard_state.h"

namespace waybill {

// Remembers how many rows each recent write request has inserted, on every replica that was sent
// the part. A repetition of the request finds only duplicates, and takes its count from here.
class WriteReceipts {
 public:
  struct Receipt {
    uint64_t write_id = 0;  // As in proto::WriteRequest.
    uint64_t inserted_count = 0;
  };

  WriteReceipts(Clock& clock, ShardState& state) : clock_(clock), state_(state) {}

  // receipts count once the manifest has listed the part. Repeating a call has no further effect.
  void AddPart(PartId id, std::vector<Receipt> receipts);
  // Copies the receipts of a replica whose shard a split or a merge has replaced with this one's.
  void InheritParts(WriteReceipts& predecessor);
  // Returns 0 unless a part with rows of that request is known to have committed.
  uint64_t FindInsertedCount(uint64_t write_id);
  size_t GetPartCount() const { return pending_parts_.size() + committed_parts_.size(); }

 private:
  struct PartReceipts {
    PartId id;
    TimePoint expiry_time;
    std::vector<Receipt> receipts;
  };

  Task<> WatchManifest();
  void UpdateParts();

  Clock& clock_;
  ShardState& state_;
  std::vector<PartReceipts> pending_parts_;
  std::deque<PartReceipts> committed_parts_;
  bool is_watching_ = false;
  TaskScope tasks_;
};

}  // namespace waybill
