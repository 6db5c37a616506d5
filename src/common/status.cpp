#include "common/status.h"

#include <cstdio>
#include <cstdlib>

namespace waybill {
namespace {

// Only a status's code and message cross the network.
constexpr std::string_view kMisroutedMessage = "the topology has changed";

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

void AbortOnFailedCheck(const char* expression, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, expression);
  std::abort();
}

}  // namespace waybill
