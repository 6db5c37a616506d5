// The only layer of the write path that classifies: it turns the shards' responses and errors into
// what the client is told.
#pragma once

#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "proto/node.pb.h"
#include "runtime/clock.h"

namespace waybill {

// What a gateway knows about the attempts behind a response.
struct AttemptHistory {
  bool has_unknown_outcome = false;  // As in WriteAttempts.
  bool has_request_digest = false;   // An earlier call may have had the same write id.
  Duration age{};                    // Of the first attempt of this call.
};

struct WriteResult {
  void AddResponse(const proto::WriteResponse& response, const AttemptHistory& history);
  // The caller adds the unsaved_indexes.
  void AddError(const Status& cause);
  void AddResult(const WriteResult& other);

  // For the result of the successors of a shard that was split after an attempt with an unknown
  // outcome. That attempt may have committed, and so left only duplicates.
  bool MayRepeatPredecessor() const { return inserted_count == 0 && duplicate_count > 0; }
  // Corrects the counts of such a result with a response for the write id of that attempt.
  void ApplyPredecessorReceipt(const StatusOr<proto::WriteResponse>& receipt,
                               const AttemptHistory& history);

  uint64_t inserted_count = 0;
  uint64_t duplicate_count = 0;
  LogIndex token_index = 0;  // Covers every row that is not in unsaved_indexes.
  // The rows that were not confirmed, ascending. They may or may not be stored.
  std::vector<uint32_t> unsaved_indexes;
  Status error;  // Not OK exactly when unsaved_indexes is not empty.
  // Whether the batch was refused before any row was stored: a shard is congested or full.
  bool was_refused = false;
  bool has_client_writes = false;  // As in proto::WriteResponse, for any shard.
  uint64_t token_history_id = 0;   // Of the record at token_index, or 0.
  // The part of inserted_count that an earlier call with the same request_digest has inserted.
  uint64_t repeated_count = 0;
  // The part of duplicate_count that an attempt of this write may have inserted.
  uint64_t uncertain_count = 0;
  uint64_t erased_count = 0;           // As in proto::WriteResponse.
  uint64_t omitted_erasure_count = 0;  // As in proto::WriteResponse.
  // When the last shard that has saved rows answered, so it excludes the wait for a failed one.
  // TimePoint::max() if none has, or if a shard has refused rows for its load.
  TimePoint last_confirmation_time = TimePoint::max();
};

WriteResult MakeUnsavedResult(size_t row_count, const Status& error);

}  // namespace waybill
