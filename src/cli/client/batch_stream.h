// One input of `waybill ingest`, as a sequence of batches.
#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <string>
#include <utility>
#include <vector>

#include "cli/client/input_batch.h"
#include "common/bytes.h"

namespace waybill {

inline constexpr size_t kTargetBatchBytes = 2 * kMiB;
// How long ReadBatch waits to fill a batch.
inline constexpr std::chrono::milliseconds kMaxBatchDelay(200);

// Its methods block, so call them on a worker.
class BatchStream {
 public:
  virtual ~BatchStream() = default;

  // Does not wait long for a slow input: it returns the events that have arrived, possibly none.
  // Every verified event before an error is returned before that error.
  virtual StatusOr<InputBatch> ReadBatch() = 0;
  // Of the next batch. Empty ones count.
  uint64_t GetBatchIndex() const { return batch_index_; }
  // The batches before end_index are stored or durably saved, so no later command needs them.
  virtual Status ReleaseBatches(uint64_t end_index) = 0;
  // Whether ReleaseBatches would have an effect.
  virtual bool CanReleaseBatches(uint64_t end_index) const = 0;
  virtual bool IsAtEnd() const { return false; }
  // No event that starts before this line remains to be returned.
  virtual uint64_t GetNextLine() const { return 1; }
  // Before decompression.
  virtual uint64_t GetReadByteCount() const = 0;
  // After an empty batch, says why input has arrived and cannot be sent. Otherwise it is empty.
  virtual std::string DescribeWithheldInput() const { return ""; }
  // No ReadBatch waits for more input after this.
  virtual void CloseSource() {}
  // Returns the descriptions that AddGap has received since the last call. It does not block.
  std::vector<std::string> TakeGaps() { return std::exchange(gaps_, {}); }

 protected:
  // Reports input that no command will read, once for each gap. The command continues, and fails at
  // its end. Call it from the constructor or ReadBatch, before a position passes the gap.
  void AddGap(std::string description) { gaps_.push_back(std::move(description)); }

  uint64_t batch_index_ = 0;

 private:
  std::vector<std::string> gaps_;
};

// The positions at which an input can resume, each once a batch and all before it are confirmed.
template <typename Position>
class ResumeQueue {
 public:
  void AddPosition(uint64_t batch_index, Position position) {
    entries_.emplace_back(batch_index, std::move(position));
  }
  bool HasPositionBefore(uint64_t end_index) const {
    return !entries_.empty() && entries_.front().first < end_index;
  }
  Position TakeOldestPosition() {
    Position position = std::move(entries_.front().second);
    entries_.pop_front();
    return position;
  }

 private:
  std::deque<std::pair<uint64_t, Position>> entries_;
};

}  // namespace waybill
