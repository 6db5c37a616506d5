#include "gateway/rejection_log.h"

#include "common/log.h"

namespace waybill {
namespace {

// Returns the start of a message such as `line 3: field "city": expected ...`, without the cause.
std::string_view GetErrorLocation(std::string_view message) {
  if (!message.starts_with("line ")) return "";
  const size_t line_end = std::min(message.find(": "), message.size());
  const size_t field_end = message.find("\": ", line_end);
  const bool has_field =
      message.substr(line_end).starts_with(": field ") && field_end != std::string_view::npos;
  return message.substr(0, has_field ? field_end + 1 : line_end);
}

}  // namespace

void LogInvalidEvents(const StatusOr<ParsedBatch>& batch) {
  if (absl::IsInvalidArgument(batch.status()) || absl::IsOutOfRange(batch.status())) {
    LogWarning("refused an invalid batch",
               {{"location", GetErrorLocation(GetMessage(batch.status()))}});
  } else if (batch.ok() && !batch->rejected.empty()) {
    LogWarning("rejected invalid events",
               {{"rejected_count", batch->rejected.size()},
                {"valid_count", batch->row_count},
                {"location", GetErrorLocation(batch->rejected.front().message)}});
  }
}

}  // namespace waybill
