#include "router/write/write_result.h"

#include <algorithm>
#include <numeric>

namespace waybill {
namespace {

// How far a call with a request_digest looks back for an earlier one: the promised minute, and the
// attempts of that call.
constexpr Duration kIdempotencyWindow = 75s;

// Whether the duplicates of response may be rows that an earlier attempt has inserted.
bool MayHaveLostReceipt(const proto::WriteResponse& response, const AttemptHistory& history) {
  Duration attempt_age = history.age;
  if (history.has_request_digest) {
    // That call may have divided the batch among other shards, so neither inserted rows nor a
    // receipt prove anything about the other rows.
    attempt_age += kIdempotencyWindow;
  } else if (response.inserted_count() > 0 || response.earlier_inserted_count() > 0 ||
             !(history.has_unknown_outcome || response.was_repeated())) {
    return false;
  }
  // The rate of each clock may be off by 1%.
  return response.receipt_history_us() <= uint64_t((attempt_age + attempt_age / 40) / 1us);
}

void AddToken(LogIndex index, uint64_t history_id, WriteResult& result) {
  if (index <= result.token_index) return;
  result.token_index = index;
  result.token_history_id = history_id;
}

}  // namespace

void WriteResult::AddResponse(const proto::WriteResponse& response, const AttemptHistory& history) {
  inserted_count += response.inserted_count();
  if (response.earlier_inserted_count() > 0 && !history.has_unknown_outcome &&
      !response.was_repeated()) {
    repeated_count += response.inserted_count();
  }
  duplicate_count += response.duplicate_count();
  erased_count += response.erased_count();
  omitted_erasure_count += response.omitted_erasure_count();
  if (MayHaveLostReceipt(response, history)) uncertain_count += response.duplicate_count();
  if (response.may_have_inserted_erased_rows()) {
    // An erased row counts as a duplicate.
    inserted_count -= response.inserted_count();
    repeated_count = std::min(repeated_count, inserted_count);
    duplicate_count += response.inserted_count();
    uncertain_count += response.inserted_count();
  }
  has_client_writes |= response.has_client_writes();
  AddToken(response.version(), response.history_id(), *this);
}

// An error that a retry cannot fix must reach the client.
void WriteResult::AddError(const Status& cause) {
  if (!cause.ok() && (error.ok() || !IsRetryable(cause))) error = cause;
}

void WriteResult::AddResult(const WriteResult& other) {
  inserted_count += other.inserted_count;
  repeated_count += other.repeated_count;
  duplicate_count += other.duplicate_count;
  uncertain_count += other.uncertain_count;
  erased_count += other.erased_count;
  omitted_erasure_count += other.omitted_erasure_count;
  has_client_writes |= other.has_client_writes;
  AddToken(other.token_index, other.token_history_id, *this);
  AddError(other.error);
  unsaved_indexes.insert(unsaved_indexes.end(), other.unsaved_indexes.begin(),
                         other.unsaved_indexes.end());
}

void WriteResult::ApplyPredecessorReceipt(const StatusOr<proto::WriteResponse>& receipt,
                                          const AttemptHistory& history) {
  if (receipt.ok() && receipt->earlier_inserted_count() > 0) {
    inserted_count = std::min(receipt->earlier_inserted_count(), duplicate_count);
    duplicate_count -= inserted_count;
    // An erasure may have followed that attempt. erased_count is a part of duplicate_count.
    erased_count = std::min(erased_count, duplicate_count);
    uncertain_count = 0;
  }
  if (!receipt.ok() || MayHaveLostReceipt(*receipt, history)) uncertain_count = duplicate_count;
}

WriteResult MakeUnsavedResult(size_t row_count, const Status& error) {
  WriteResult result{.unsaved_indexes = std::vector<uint32_t>(row_count), .error = error};
  std::iota(result.unsaved_indexes.begin(), result.unsaved_indexes.end(), 0);
  return result;
}

}  // namespace waybill
