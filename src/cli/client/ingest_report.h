// The running totals of an ingest command.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/output.h"

namespace waybill {

// Where a batch starts.
struct InputPosition {
  size_t file_index = 0;
  uint64_t line_number = 1;

  auto operator<=>(const InputPosition&) const = default;
};

// Translates the line numbers in the API's responses, which count from the start of a batch, to
// those of the input files.
class IngestReport {
 public:
  explicit IngestReport(std::vector<std::string> file_names) : file_names_(std::move(file_names)) {}

  // body is that of a 200 response. Prints each rejected event to standard error.
  void AddResponse(InputPosition position, const std::string& body);
  // The batch at position is not confirmed. The earliest failure in input order is the one kept.
  void AddRequestFailure(InputPosition position, const Status& error);
  // The same, for an error whose message needs no translation.
  void AddFailure(InputPosition position, Status error);

  bool HasFailed() const { return failure_.has_value(); }
  uint64_t GetSavedCount() const { return inserted_count_ + duplicate_count_; }

  // Returns the failure, if there is one.
  Status PrintSummary(OutputFormat format) const;

 private:
  struct Rejection {
    InputPosition position;
    std::optional<std::string> field;
    std::string message;
  };
  struct Failure {
    InputPosition position;
    Status error;
  };

  std::string TranslateMessage(InputPosition position, std::string_view message) const;
  void AddRejection(InputPosition position, const Json& rejected);
  Json BuildJsonSummary() const;

  std::vector<std::string> file_names_;
  uint64_t inserted_count_ = 0;
  uint64_t duplicate_count_ = 0;
  uint64_t rejected_count_ = 0;
  std::vector<Rejection> rejections_;  // The first few.
  std::string token_;
  std::optional<Failure> failure_;
};

}  // namespace waybill
