#include "cli/client/ingest_report.h"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "cli/client/connection.h"

namespace waybill {
namespace {

constexpr size_t kMaxListedRejections = 1000;

}  // namespace

void IngestReport::AddResponse(InputPosition position, const std::string& body) {
  try {
    const Json response = Json::parse(body);
    inserted_count_ += response.at("inserted").get<uint64_t>();
    duplicate_count_ += response.at("duplicates").get<uint64_t>();
    token_ = std::max(token_, response.at("token").get<std::string>());
    for (const Json& rejected : response.value("rejected", Json::array())) {
      AddRejection(position, rejected);
    }
  } catch (const Json::exception& error) {
    AddFailure(position, MakeMalformedResponseError("/v1/events", error.what()));
  }
}

void IngestReport::AddRejection(InputPosition position, const Json& rejected) {
  Rejection rejection{
      .position = {position.file_index,
                   position.line_number + rejected.at("line").get<uint64_t>() - 1},
      .message = TranslateMessage(position, rejected.at("message").get<std::string>())};
  if (rejected.value("field", Json()).is_string()) rejection.field = rejected.at("field");
  PrintDiagnostic("rejected: " + EscapeText(rejection.message));
  ++rejected_count_;
  if (rejections_.size() == kMaxListedRejections) return;
  const auto next =
      std::ranges::upper_bound(rejections_, rejection.position, {}, &Rejection::position);
  rejections_.insert(next, std::move(rejection));
}

void IngestReport::AddRequestFailure(InputPosition position, const Status& error) {
  AddFailure(position, Status(error.code(), TranslateMessage(position, GetMessage(error))));
}

void IngestReport::AddFailure(InputPosition position, Status error) {
  if (!failure_ || position < failure_->position) failure_ = Failure{position, std::move(error)};
}

std::string IngestReport::TranslateMessage(InputPosition position, std::string_view message) const {
  constexpr std::string_view kLinePrefix = "line ";
  const std::string& file_name = file_names_.at(position.file_index);
  if (message.starts_with(kLinePrefix)) {
    const char* const end = message.data() + message.size();
    uint64_t batch_line_number = 0;
    const auto parsed =
        std::from_chars(message.data() + kLinePrefix.size(), end, batch_line_number);
    if (batch_line_number > 0) {
      return fmt::format("{}: line {}{}", file_name, position.line_number + batch_line_number - 1,
                         std::string_view(parsed.ptr, end));
    }
  }
  return fmt::format("{}: the batch that starts at line {}: {}", file_name, position.line_number,
                     message);
}

Json IngestReport::BuildJsonSummary() const {
  Json summary = {{"inserted", inserted_count_},
                  {"duplicates", duplicate_count_},
                  {"token", token_.empty() ? Json() : Json(token_)},
                  {"rejected_count", rejected_count_},
                  {"rejected", Json::array()}};
  for (const Rejection& rejection : rejections_) {
    summary["rejected"].push_back({{"file", file_names_.at(rejection.position.file_index)},
                                   {"line", rejection.position.line_number},
                                   {"field", rejection.field ? Json(*rejection.field) : Json()},
                                   {"message", rejection.message}});
  }
  if (failure_) {
    summary["error"] = {{"message", GetMessage(failure_->error)},
                        {"retryable", IsRetryable(failure_->error)}};
    summary["saved_before"] = {{"file", file_names_.at(failure_->position.file_index)},
                               {"line", failure_->position.line_number}};
  }
  return summary;
}

Status IngestReport::PrintSummary(OutputFormat format) const {
  if (format == OutputFormat::kJson) {
    PrintJson(BuildJsonSummary());
  } else {
    PrintText(fmt::format("Saved {} events: {} new, {} already stored.\n", GetSavedCount(),
                          inserted_count_, duplicate_count_));
    if (rejected_count_ > 0)
      PrintText(fmt::format("Rejected {} invalid events.\n", rejected_count_));
    if (!token_.empty()) PrintText(fmt::format("Token: {}\n", EscapeText(token_)));
  }
  if (!failure_) return OkStatus();
  const InputPosition position = failure_->position;
  std::string detail = "Sending the input again is safe: each event is stored once.";
  if (position > InputPosition()) {
    detail =
        fmt::format("Every valid event before line {} of {} is saved, and later ones may be.\n{}",
                    position.line_number, EscapeText(file_names_.at(position.file_index)), detail);
  }
  return AttachDetail(failure_->error, detail);
}

}  // namespace waybill
