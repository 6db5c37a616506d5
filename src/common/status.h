// Error values and the macros that propagate them.
//
// Status codes have one meaning throughout the project:
//   kInvalidArgument     bad user input (HTTP 400)
//   kOutOfRange          input past a stated limit (HTTP 413)
//   kUnavailable         retryable: a peer, a quorum or a part is not available
//   kResourceExhausted   retryable: a bounded queue or the disk is full
//   kDeadlineExceeded    retryable: the outcome is unknown
//   kDataLoss            proven corruption, and nothing else
//   kUnimplemented       a format or message version that this binary does not support
//   kFailedPrecondition  an identity or log history mismatch
//   kAlreadyExists       a recovery was requested, but the log is intact
//   kAborted             the process must start again: its epoch ended, or its files were replaced
//   kNotFound            the named object does not exist
//   kCancelled           a ReadMode::kCachedOnly read would block
//   kInternal            an I/O error
//   kUnknown             a file system call that failed for another cause, such as permissions
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/format.h>

#include <cstdint>
#include <string_view>
#include <utility>

namespace waybill {

using absl::OkStatus;
using absl::Status;
using absl::StatusCode;
using absl::StatusOr;

// The cause of an error, where a caller acts on it. No decision reads an error's message. The
// values are sent in RPC frames, and a reason that a binary does not know equals none of its own.
enum class ErrorReason : uint8_t {
  kNone = 0,
  kMisrouted = 1,       // See MakeMisroutedError.
  kSaturated = 2,       // See MakeSaturatedError.
  kOverloaded = 3,      // Requests wait too long for a resource.
  kMergeBacklog = 4,    // Too many insert parts wait for a merge.
  kDiskFull = 5,        // Too few replicas have space.
  kOutdatedCutoff = 6,  // The retention cutoff has passed a row since the gateway checked it.
  kLogFrozen = 7,       // The coordinator's log has forked or regressed.
  kDiskStalled = 8,     // Every query thread waits for the disk.
  kSlowReads = 9,       // Another replica would read faster.
  kConnectionRefused = 10,
  kConnectTimeout = 11,  // Of TCP or of a TLS handshake.
  kUntrustedCertificate = 12,
  kDamagedTlsRecord = 13,  // A new connection may not have this failure.
  kNoEtcdLeader = 14,
};

// Whether a failed request has had an effect.
enum class WriteOutcome : uint8_t { kUnknown, kNotApplied };

ErrorReason GetReason(const Status& status);
WriteOutcome GetWriteOutcome(const Status& status);
// Both return an OK status unchanged.
Status WithReason(Status status, ErrorReason reason);
Status WithOutcome(Status status, WriteOutcome outcome);

// Says that the outcome is that of a call which this process has made. A handler that returns such
// an error may have had other effects, so its own caller gets kUnknown. WithOutcome removes the
// mark.
Status MarkAsCallResult(Status status);
bool IsCallResult(const Status& status);

template <typename... Arguments>
Status MakeError(StatusCode code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

template <typename... Arguments>
Status MakeError(StatusCode code, ErrorReason reason, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return WithReason(MakeError(code, format, std::forward<Arguments>(arguments)...), reason);
}

// A kResourceExhausted for a request that has had no effect.
template <typename... Arguments>
Status MakeRefusal(ErrorReason reason, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
  return WithOutcome(MakeError(StatusCode::kResourceExhausted, reason, format,
                               std::forward<Arguments>(arguments)...),
                     WriteOutcome::kNotApplied);
}

inline std::string_view GetMessage(const Status& status) {
  return {status.message().data(), status.message().size()};
}

// Returns status with "context: " before its message, the same reason, and an unknown outcome.
Status AddContext(const Status& status, std::string_view context);

bool IsRetryable(const Status& status);

// A kUnavailable that says that the node has no replica for the request's hashes, or is about to
// have none. The caller's topology, or the node's, is outdated.
Status MakeMisroutedError(std::string_view detail);
bool IsMisrouted(const Status& status);

// A kResourceExhausted of the RPC layer. No handler saw the request, so another replica may serve
// it.
Status MakeSaturatedError(std::string_view detail);
bool IsSaturated(const Status& status);

inline Status MakeWouldBlockError() { return absl::CancelledError(); }
inline bool IsWouldBlock(const Status& status) { return status.code() == StatusCode::kCancelled; }

[[noreturn]] void AbortOnFailedCheck(const char* expression, const char* file, int line);

}  // namespace waybill

template <>
struct fmt::formatter<absl::Status> : fmt::formatter<std::string_view> {
  auto format(const absl::Status& status, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(waybill::GetMessage(status), context);
  }
};

// Aborts on a programming error, in every build type. Bad input gets a Status instead.
#define WAYBILL_CHECK(condition) \
  ((condition) ? void() : ::waybill::AbortOnFailedCheck(#condition, __FILE__, __LINE__))

#define WAYBILL_CONCATENATE_TOKENS(left, right) left##right
#define WAYBILL_CONCATENATE(left, right) WAYBILL_CONCATENATE_TOKENS(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are a keyword and a declaration.
#define WAYBILL_PROPAGATE(keyword, expression)                                             \
  do {                                                                                     \
    if (::waybill::Status propagated = (expression); !propagated.ok()) keyword propagated; \
  } while (false)
#define WAYBILL_ASSIGN(keyword, result, target, expression) \
  auto result = (expression);                               \
  if (!result.ok()) keyword std::move(result).status();     \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

#define RETURN_IF_ERROR(...) WAYBILL_PROPAGATE(return, (__VA_ARGS__))
#define CO_RETURN_IF_ERROR(...) WAYBILL_PROPAGATE(co_return, (__VA_ARGS__))
#define ASSIGN_OR_RETURN(target, ...) \
  WAYBILL_ASSIGN(return, WAYBILL_CONCATENATE(result_, __LINE__), target, (__VA_ARGS__))
#define CO_ASSIGN_OR_RETURN(target, ...) \
  WAYBILL_ASSIGN(co_return, WAYBILL_CONCATENATE(result_, __LINE__), target, (__VA_ARGS__))
