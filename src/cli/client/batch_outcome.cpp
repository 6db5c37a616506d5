#include "cli/client/batch_outcome.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/client/connection.h"

namespace waybill {
namespace {

constexpr std::string_view kIngestPath = "/v1/events";

}  // namespace

void BatchOutcome::AddAttempt(const StatusOr<HttpResponse>& response) {
  has_unconfirmed_attempt_ |= MayHaveTakenEffect(response);
  if (!response.ok()) return;
  try {
    error_.Update(AddCounts(response->body, response->status_code == 200));
  } catch (const Json::exception& error) {
    error_.Update(MakeMalformedResponseError(kIngestPath, error.what()));
  }
}

uint64_t BatchOutcome::GetInsertedCount() const { return std::min(inserted_count_, saved_count_); }

uint64_t BatchOutcome::GetErasedCount() const {
  return std::min(erased_count_, GetDuplicateCount());
}

uint64_t BatchOutcome::GetUncertainCount() const {
  const uint64_t stored_count = GetDuplicateCount() - GetErasedCount();
  // A node of release 3 ignores the key, and any node forgets it after a minute.
  return has_unconfirmed_attempt_ ? stored_count : std::min(uncertain_count_, stored_count);
}

Status BatchOutcome::AddCounts(const std::string& body, bool is_success) {
  const Json reply = Json::parse(body, nullptr, /*allow_exceptions=*/is_success);
  if (!is_success && !reply.contains("unsaved")) return OkStatus();
  const auto inserted_count = reply.at("inserted").get<uint64_t>();
  const auto token = reply.at("token").get<std::string>();
  auto unsaved_indexes = reply.value("unsaved", std::vector<uint64_t>());
  std::vector<RejectedLine> rejected_lines;
  for (const Json& rejected : reply.value("rejected", Json::array())) {
    const Json field = rejected.value("field", Json());
    rejected_lines.push_back(
        {.body_line = rejected.at("line").get<uint64_t>(),
         .field = field.is_string() ? std::optional(field.get<std::string>()) : std::nullopt,
         .message = rejected.at("message").get<std::string>()});
  }
  const uint64_t valid_count =
      inserted_count + reply.at("duplicates").get<uint64_t>() + unsaved_indexes.size();
  if (valid_count + rejected_lines.size() != record_count_) {
    return MakeMalformedResponseError(
        kIngestPath, fmt::format("it accounts for {} events, but the batch has {}",
                                 valid_count + rejected_lines.size(), record_count_));
  }
  std::ranges::sort(unsaved_indexes);
  if (unsaved_indexes_) {
    std::erase_if(unsaved_indexes, [this](uint64_t index) {
      return !std::ranges::binary_search(*unsaved_indexes_, index);
    });
  }
  inserted_count_ = std::max(inserted_count_, inserted_count);
  erased_count_ = std::max(erased_count_, reply.value("erased", uint64_t{0}));
  uncertain_count_ = reply.value("uncertain_duplicates", uint64_t{0});
  saved_count_ = valid_count - unsaved_indexes.size();
  unsaved_indexes_ = std::move(unsaved_indexes);
  if (is_success || saved_count_ > 0) token_ = std::max(token_, token);
  rejected_lines_ = std::move(rejected_lines);
  return OkStatus();
}

}  // namespace waybill
