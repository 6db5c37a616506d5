#include "common/status.h"

#include <cstdlib>

#include "common/bytes.h"
#include "common/log.h"

namespace waybill {
namespace {

// Short enough for std::string's inline buffer.
constexpr char kDetailsKey[] = "waybill";

struct ErrorDetails {
  ErrorReason reason = ErrorReason::kNone;
  WriteOutcome outcome = WriteOutcome::kUnknown;
  bool is_call_result = false;

  bool operator==(const ErrorDetails&) const = default;
};

ErrorDetails GetDetails(const Status& status) {
  auto payload = status.GetPayload(kDetailsKey);
  return payload ? LoadValue<ErrorDetails>(payload->Flatten().data()) : ErrorDetails();
}

// Default details have no payload, so that such a status equals one that never had any.
Status WithDetails(Status status, ErrorDetails details) {
  if (details == ErrorDetails()) {
    status.ErasePayload(kDetailsKey);
  } else {
    const std::string_view bytes = GetValueBytes(details);
    status.SetPayload(kDetailsKey, absl::Cord(absl::string_view(bytes.data(), bytes.size())));
  }
  return status;
}

}  // namespace

ErrorReason GetReason(const Status& status) { return GetDetails(status).reason; }

WriteOutcome GetWriteOutcome(const Status& status) { return GetDetails(status).outcome; }

Status WithReason(Status status, ErrorReason reason) {
  ErrorDetails details = GetDetails(status);
  details.reason = reason;
  return WithDetails(std::move(status), details);
}

Status WithOutcome(Status status, WriteOutcome outcome) {
  const ErrorReason reason = GetReason(status);
  return WithDetails(std::move(status), {.reason = reason, .outcome = outcome});
}

Status MarkAsCallResult(Status status) {
  ErrorDetails details = GetDetails(status);
  details.is_call_result = details.outcome != WriteOutcome::kUnknown;
  return WithDetails(std::move(status), details);
}

bool IsCallResult(const Status& status) { return GetDetails(status).is_call_result; }

Status AddContext(const Status& status, std::string_view context) {
  if (status.ok() || IsWouldBlock(status)) return status;
  return MakeError(status.code(), GetReason(status), "{}: {}", context, status);
}

bool IsRetryable(const Status& status) {
  return status.code() == StatusCode::kUnavailable ||
         status.code() == StatusCode::kResourceExhausted ||
         status.code() == StatusCode::kDeadlineExceeded;
}

Status MakeMisroutedError(std::string_view detail) {
  return MakeError(StatusCode::kUnavailable, ErrorReason::kMisrouted,
                   "the topology has changed: {}", detail);
}

bool IsMisrouted(const Status& status) { return GetReason(status) == ErrorReason::kMisrouted; }

Status MakeSaturatedError(std::string_view detail) {
  return MakeRefusal(ErrorReason::kSaturated, "the recipient is overloaded: {}", detail);
}

bool IsSaturated(const Status& status) { return GetReason(status) == ErrorReason::kSaturated; }

void AbortOnFailedCheck(const char* expression, const char* file, int line) {
  SetLogLevel(LogLevel::kCritical);  // A test may have turned the log off.
  LogCritical("a check failed", {{"condition", expression}, {"file", file}, {"line", line}});
  std::abort();
}

}  // namespace waybill
