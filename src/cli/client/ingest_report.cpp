#include "cli/client/ingest_report.h"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "cli/client/reject_log.h"

namespace waybill {
namespace {

constexpr size_t kMaxListedRejections = 1000;

}  // namespace

void IngestReport::AddOutcome(const BatchSource& source, const BatchOutcome& outcome) {
  inserted_count_ += outcome.GetInsertedCount();
  duplicate_count_ += outcome.GetDuplicateCount();
  erased_count_ += outcome.GetErasedCount();
  uncertain_duplicate_count_ += outcome.GetUncertainCount();
  has_unconfirmed_attempt_ |= outcome.HasUnconfirmedAttempt();
  token_ = std::max(token_, outcome.GetToken());
  AddRejectedLines(source, outcome.GetRejectedLines());
  if (!outcome.GetError().ok()) AddRequestFailure(source, outcome.GetError());
}

void IngestReport::AddRejectedLines(const BatchSource& source,
                                    const std::vector<BatchOutcome::RejectedLine>& lines) {
  for (const auto& [body_line, field, message] : lines) {
    AddRejection(source, {body_line, field, TranslateMessage(source, message)});
  }
}

void IngestReport::AddRejection(const BatchSource& source, BatchOutcome::RejectedLine line) {
  const EventOrigin& origin = source.batch.positions.FindPosition(line.body_line);
  Rejection rejection{{source.file_index, origin.line},
                      GetInputName(source),
                      origin.partition,
                      std::move(line.field),
                      std::move(line.message)};
  PrintDiagnostic("rejected: " + EscapeText(rejection.message));
  ++rejected_count_;
  if (rejections_.size() == kMaxListedRejections) return;
  const auto next =
      std::ranges::upper_bound(rejections_, rejection.position, {}, &Rejection::position);
  rejections_.insert(next, std::move(rejection));
}

void IngestReport::AddRequestFailure(const BatchSource& source, const Status& error) {
  AddFailure(source.GetStart(), Status(error.code(), TranslateMessage(source, GetMessage(error))));
}

void IngestReport::AddInvalidEvent(const BatchSource& source, const Status& cause,
                                   bool should_continue) {
  std::string message = FormatMessage(source, 1, GetMessage(cause));
  if (!should_continue) return AddFailure(source.GetStart(), Status(cause.code(), message));
  if (absl::IsDataLoss(cause) && !first_data_loss_) {
    first_data_loss_ = Failure{source.GetStart(), Status(cause.code(), message)};
  }
  AddRejection(source, {.body_line = 1, .message = std::move(message)});
}

void IngestReport::AddFailure(InputPosition position, Status error) {
  if (!failure_ || position < failure_->position) failure_ = Failure{position, std::move(error)};
}

void IngestReport::AddGap(std::string description) {
  PrintDiagnostic("gap: " + EscapeText(description));
  ++gap_count_;
  if (gaps_.size() < kMaxListedRejections) gaps_.push_back(std::move(description));
}

void IngestReport::CheckRejections() {
  if (!HasFailed() && gap_count_ > 0) {
    AddFailure({}, MakeError(StatusCode::kDataLoss, "the input has {}; the first: {}",
                             FormatCount(gap_count_, "gap"), gaps_.front()));
  }
  if (is_endless_) return;
  if (!HasFailed()) failure_ = first_data_loss_;
  if (HasFailed() || rejected_count_ == 0 || GetSavedCount() > 0) return;
  AddFailure({}, absl::InvalidArgumentError("every event of the input was rejected"));
}

const std::string& IngestReport::GetInputName(const BatchSource& source) const {
  return source.batch.input_name.empty() ? file_names_.at(source.file_index)
                                         : source.batch.input_name;
}

std::string IngestReport::FormatMessage(const BatchSource& source, uint64_t body_line,
                                        std::string_view cause) const {
  return fmt::format("{}: {}: {}", GetInputName(source),
                     source.batch.positions.FindPosition(body_line).FormatText(), cause);
}

std::string IngestReport::TranslateMessage(const BatchSource& source,
                                           std::string_view message) const {
  constexpr std::string_view kLinePrefix = "line ";
  constexpr std::string_view kSeparator = ": ";
  const size_t position_size = message.find(kSeparator);
  uint64_t body_line = 0;
  if (message.starts_with(kLinePrefix) && position_size != std::string_view::npos) {
    std::from_chars(message.begin() + kLinePrefix.size(), message.end(), body_line);
  }
  if (body_line > 0) {
    return FormatMessage(source, body_line, message.substr(position_size + kSeparator.size()));
  }
  return fmt::format("{}: the batch that starts at {}: {}", GetInputName(source),
                     source.batch.positions.FindPosition(1).FormatText(), message);
}

Json IngestReport::BuildJsonSummary() const {
  Json summary = {{"inserted", inserted_count_},
                  {"duplicates", duplicate_count_},
                  {"token", token_.empty() ? Json() : Json(token_)},
                  {"rejected_count", rejected_count_},
                  {"rejected", Json::array()}};
  for (const Rejection& rejection : rejections_) {
    summary["rejected"].push_back(DescribeRejection(rejection.input_name, rejection.partition,
                                                    rejection.position.line_number, rejection.field,
                                                    rejection.message));
  }
  if (erased_count_ > 0) summary["erased"] = erased_count_;
  if (gap_count_ > 0) summary.update({{"gap_count", gap_count_}, {"gaps", gaps_}});
  if (uncertain_duplicate_count_ > 0) summary["uncertain_duplicates"] = uncertain_duplicate_count_;
  for (const UnsentFile& file : unsent_files_) {
    summary["unsent_files"].push_back({{"kind", GetKindName(file.kind)}, {"path", file.path}});
  }
  if (failure_) {
    summary["error"] = {{"message", GetMessage(failure_->error)},
                        {"retryable", IsRetryable(failure_->error)}};
  }
  if (failure_ && !is_endless_) {
    summary["saved_before"] = {{"file", file_names_.at(failure_->position.file_index)},
                               {"line", failure_->position.line_number}};
  }
  return summary;
}

Status IngestReport::PrintSummary(OutputFormat format, bool is_retraction) const {
  if (format == OutputFormat::kJson) {
    PrintJson(BuildJsonSummary());
  } else {
    const std::string_view noun = is_retraction ? "retraction" : "event";
    PrintText(fmt::format("Saved {}: {} new, {} already stored.\n",
                          FormatCount(GetSavedCount() - erased_count_, noun), inserted_count_,
                          duplicate_count_ - erased_count_));
    if (uncertain_duplicate_count_ > 0) {
      PrintText(fmt::format("Up to {} of the latter may be new, saved by an unconfirmed attempt.\n",
                            uncertain_duplicate_count_));
    }
    if (erased_count_ > 0) {
      PrintText(fmt::format("Did not store {}: erased or retracted earlier.\n",
                            FormatCount(erased_count_, noun)));
    }
    for (const std::string& gap : gaps_) PrintText(fmt::format("Gap: {}\n", EscapeText(gap)));
    if (rejected_count_ > 0)
      PrintText(fmt::format("Rejected {}.\n", FormatCount(rejected_count_, "invalid event")));
    if (!token_.empty()) PrintText(fmt::format("Token: {}\n", EscapeText(token_)));
  }
  for (const UnsentFile& file : unsent_files_) {
    PrintDiagnostic(EscapeText(file.FormatAdvice(is_retraction ? "retract" : "ingest")));
  }
  if (!failure_) return OkStatus();
  if (gap_count_ > 0 && absl::IsDataLoss(failure_->error)) return failure_->error;
  const InputPosition position = failure_->position;
  std::string detail = "Sending the input again is safe: each event is stored once.";
  if (!is_endless_ && position > InputPosition() && GetSavedCount() > 0) {
    detail =
        fmt::format("Every valid event before line {} of {} is saved, and later ones may be.\n{}",
                    position.line_number, EscapeText(file_names_.at(position.file_index)), detail);
  } else if (has_unconfirmed_attempt_) {
    detail = "Events that were not confirmed may be saved too.\n" + detail;
  }
  return AttachDetail(failure_->error, detail);
}

Status IngestReport::PrintDryRunSummary() const {
  RETURN_IF_ERROR(FlushOutput());
  PrintDiagnostic(fmt::format("Dry run: {} valid and {} invalid. Nothing was stored.",
                              FormatCount(inserted_count_, "event"), rejected_count_));
  return failure_ ? failure_->error : OkStatus();
}

}  // namespace waybill
