// The running totals of an ingest command.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/client/batch_outcome.h"
#include "cli/client/input_batch.h"
#include "cli/client/unsent_input.h"
#include "process/output.h"

namespace waybill {

struct InputPosition {
  size_t file_index = 0;
  uint64_t line_number = 1;

  auto operator<=>(const InputPosition&) const = default;
};

// Where the events of one batch come from.
struct BatchSource {
  size_t file_index = 0;
  const InputBatch& batch;

  InputPosition GetStart() const { return {file_index, batch.positions.FindPosition(1).line}; }
};

// Translates the line numbers in the API's responses, which count from the start of a batch, to
// those of the input files.
class IngestReport {
 public:
  // An endless input, a followed file or a topic, has no line before which all is saved.
  IngestReport(std::vector<std::string> file_names, bool is_endless)
      : file_names_(std::move(file_names)), is_endless_(is_endless) {}

  // Prints each rejected event to standard error.
  void AddOutcome(const BatchSource& source, const BatchOutcome& outcome);
  // The batch is not confirmed. The earliest failure in input order is the one kept.
  void AddRequestFailure(const BatchSource& source, const Status& error);
  // The same, for an error whose message needs no translation.
  void AddFailure(InputPosition position, Status error);
  // For the only event of source, which was not sent. cause is its InputBatch::event_error.
  void AddInvalidEvent(const BatchSource& source, const Status& cause, bool should_continue);
  // A dry run has printed these valid events.
  void AddPrintedEvents(uint64_t count) { inserted_count_ += count; }
  void AddRejectedLines(const BatchSource& source,
                        const std::vector<BatchOutcome::RejectedLine>& lines);
  // Prints description to standard error. See BatchStream::AddGap.
  void AddGap(std::string description);
  void SetUnsentFiles(std::vector<UnsentFile> files) { unsent_files_ = std::move(files); }

  bool HasFailed() const { return failure_.has_value(); }
  // A failure within the line of position counts.
  bool HasFailedBefore(InputPosition position) const {
    return failure_ && failure_->position <= position;
  }
  // Replaces the line of a request body in message by the position in the input.
  std::string TranslateMessage(const BatchSource& source, std::string_view message) const;
  const std::string& GetInputName(const BatchSource& source) const;
  uint64_t GetSavedCount() const { return inserted_count_ + duplicate_count_; }

  // Records a failure if the input has a gap, if every event was rejected, or if a rejection may
  // hide other events.
  void CheckRejections();
  // Returns the failure, if there is one.
  Status PrintSummary(OutputFormat format, bool is_retraction) const;
  // The same, but to standard error, because standard output has the events.
  Status PrintDryRunSummary() const;

 private:
  struct Rejection {
    InputPosition position;
    std::string input_name;
    std::optional<int32_t> partition;
    std::optional<std::string> field;
    std::string message;
  };
  struct Failure {
    InputPosition position;
    Status error;
  };

  std::string FormatMessage(const BatchSource& source, uint64_t body_line,
                            std::string_view cause) const;
  void AddRejection(const BatchSource& source, BatchOutcome::RejectedLine line);
  Json BuildJsonSummary() const;

  std::vector<std::string> file_names_;
  bool is_endless_;
  uint64_t inserted_count_ = 0;
  uint64_t duplicate_count_ = 0;
  uint64_t erased_count_ = 0;  // Of duplicate_count_, those that an erasure covers.
  // Of duplicate_count_, those that an unconfirmed attempt of this command may have inserted.
  uint64_t uncertain_duplicate_count_ = 0;
  bool has_unconfirmed_attempt_ = false;
  uint64_t rejected_count_ = 0;
  std::vector<Rejection> rejections_;  // The first few.
  uint64_t gap_count_ = 0;
  std::vector<std::string> gaps_;  // The first few.
  std::string token_;
  std::optional<Failure> failure_;
  std::optional<Failure> first_data_loss_;  // A rejection that fails the command at its end.
  std::vector<UnsentFile> unsent_files_;
};

}  // namespace waybill
