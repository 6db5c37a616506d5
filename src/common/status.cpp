#include "common/status.h"

#include <cstdio>
#include <cstdlib>

namespace waybill {

Status AddContext(const Status& status, std::string_view context) {
  if (status.ok() || IsWouldBlock(status)) return status;
  return MakeError(status.code(), "{}: {}", context, status);
}

bool IsRetryable(const Status& status) {
  return status.code() == StatusCode::kUnavailable ||
         status.code() == StatusCode::kResourceExhausted ||
         status.code() == StatusCode::kDeadlineExceeded;
}

void AbortOnFailedCheck(const char* expression, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, expression);
  std::abort();
}

}  // namespace waybill
