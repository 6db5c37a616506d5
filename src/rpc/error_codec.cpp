#include "rpc/error_codec.h"

#include "common/version.h"

namespace waybill {
namespace {

constexpr uint16_t kReasonMask = 0x00ff;
constexpr uint16_t kIsPresentBit = 0x0100;
constexpr uint16_t kNotAppliedBit = 0x0200;

struct Release3Error {
  StatusCode code;
  ErrorReason reason;
  WriteOutcome outcome = WriteOutcome::kUnknown;
  std::string_view prefix;
  std::string_view infix;
};

// Release 3 sends only a code and a message. It adds a prefix to a refusal whose rows may be
// stored. Delete the table with release 3's messages.
static_assert(kMinServedClusterVersion == 3);
constexpr StatusCode kExhausted = StatusCode::kResourceExhausted;
constexpr StatusCode kUnavailable = StatusCode::kUnavailable;
constexpr WriteOutcome kNotApplied = WriteOutcome::kNotApplied;
constexpr Release3Error kRelease3Errors[] = {
    {kUnavailable, ErrorReason::kMisrouted, {}, "the topology has changed"},
    {kUnavailable, ErrorReason::kOutdatedCutoff, {}, "the retention cutoff has just advanced"},
    {kUnavailable, ErrorReason::kLogFrozen, {}, "", "commits are frozen"},
    {kExhausted, ErrorReason::kSaturated, {}, "the recipient is overloaded"},
    {kExhausted, ErrorReason::kDiskStalled, {}, "", "the node's queries are waiting for its disk"},
    {kExhausted, ErrorReason::kSlowReads, {}, "", "the reads of the node's disk are slow"},
    {kExhausted, ErrorReason::kDiskFull, kNotApplied, "too few replicas of shard"},
    {kExhausted, ErrorReason::kMergeBacklog, kNotApplied, "shard ", " bytes waiting for a merge"},
    {kExhausted, ErrorReason::kOverloaded, kNotApplied, "shard ", " bytes of writes waiting"},
    {kExhausted, ErrorReason::kOverloaded, kNotApplied, "shard ", " repeated events waiting"},
};

Status AddRelease3Details(const Status& error) {
  const std::string_view message = GetMessage(error);
  for (const Release3Error& entry : kRelease3Errors) {
    if (error.code() == entry.code && message.starts_with(entry.prefix) &&
        message.find(entry.infix) != std::string_view::npos) {
      return WithOutcome(WithReason(error, entry.reason), entry.outcome);
    }
  }
  return error;
}

}  // namespace

uint16_t EncodeErrorDetails(const Status& error) {
  const bool is_not_applied = GetWriteOutcome(error) == kNotApplied && !IsCallResult(error);
  return uint16_t(GetReason(error)) | kIsPresentBit | (is_not_applied ? kNotAppliedBit : 0);
}

Status DecodeError(uint32_t status_code, uint16_t details, std::string_view message) {
  const bool is_known_code =
      status_code != 0 && status_code <= uint32_t(StatusCode::kUnauthenticated);
  const Status error =
      MakeError(is_known_code ? StatusCode(status_code) : StatusCode::kUnknown, "{}", message);
  if ((details & kIsPresentBit) == 0) return MarkAsCallResult(AddRelease3Details(error));
  return MarkAsCallResult(
      WithOutcome(WithReason(error, ErrorReason(details & kReasonMask)),
                  (details & kNotAppliedBit) != 0 ? kNotApplied : WriteOutcome::kUnknown));
}

}  // namespace waybill
