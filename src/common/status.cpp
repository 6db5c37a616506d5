#include "common/status.h"

#include <cstdlib>

#include "common/log.h"

namespace waybill {
namespace {

// Only a status's code and message cross the network.
constexpr std::string_view kMisroutedMessage = "the topology has changed";
constexpr std::string_view kSaturatedMessage = "the recipient is overloaded";

}  // namespace

Status AddContext(const Status& status, std::string_view context) {
  if (status.ok() || IsWouldBlock(status)) return status;
  return MakeError(status.code(), "{}: {}", context, status);
}

bool IsRetryable(const Status& status) {
  return status.code() == StatusCode::kUnavailable ||
         status.code() == StatusCode::kResourceExhausted ||
         status.code() == StatusCode::kDeadlineExceeded;
}

Status MakeMisroutedError(std::string_view detail) {
  return MakeError(StatusCode::kUnavailable, "{}: {}", kMisroutedMessage, detail);
}

bool IsMisrouted(const Status& status) {
  return status.code() == StatusCode::kUnavailable &&
         GetMessage(status).starts_with(kMisroutedMessage);
}

Status MakeSaturatedError(std::string_view detail) {
  return MakeError(StatusCode::kResourceExhausted, "{}: {}", kSaturatedMessage, detail);
}

bool IsSaturated(const Status& status) {
  return absl::IsResourceExhausted(status) && GetMessage(status).starts_with(kSaturatedMessage);
}

void AbortOnFailedCheck(const char* expression, const char* file, int line) {
  SetLogLevel(LogLevel::kCritical);  // A test may have turned the log off.
  LogCritical("a check failed", {{"condition", expression}, {"file", file}, {"line", line}});
  std::abort();
}

}  // namespace waybill
