#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "http/http_client.h"

namespace waybill {

// What the attempts to send one batch have saved together. They have one Idempotency-Key, so each
// counts the events that an earlier one has inserted as inserted too, unless it cannot tell.
class BatchOutcome {
 public:
  struct RejectedLine {
    uint64_t body_line = 0;
    std::optional<std::string> field;
    std::string message;
  };

  explicit BatchOutcome(size_t record_count) : record_count_(record_count) {}

  void AddAttempt(const StatusOr<HttpResponse>& response);

  // Fails if a response was malformed, or did not account for every record.
  const Status& GetError() const { return error_; }
  uint64_t GetInsertedCount() const;
  uint64_t GetDuplicateCount() const { return saved_count_ - GetInsertedCount(); }
  // How many of the duplicates are not stored, because an erasure covers them.
  uint64_t GetErasedCount() const;
  // How many of the duplicates an attempt may have inserted.
  uint64_t GetUncertainCount() const;
  // Whether an attempt may have inserted events that no response has counted.
  bool HasUnconfirmedAttempt() const { return has_unconfirmed_attempt_; }
  const std::string& GetToken() const { return token_; }
  const std::vector<RejectedLine>& GetRejectedLines() const { return rejected_lines_; }

 private:
  // Throws Json::exception.
  Status AddCounts(const std::string& body, bool is_success);

  size_t record_count_;
  Status error_;
  uint64_t inserted_count_ = 0;
  uint64_t saved_count_ = 0;
  uint64_t erased_count_ = 0;
  uint64_t uncertain_count_ = 0;  // Of the last response.
  // Those that no attempt has confirmed. Absent until a response has had counts.
  std::optional<std::vector<uint64_t>> unsaved_indexes_;
  bool has_unconfirmed_attempt_ = false;
  std::string token_;
  std::vector<RejectedLine> rejected_lines_;
};

}  // namespace waybill
