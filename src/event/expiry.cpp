#include "event/expiry.h"

#include "event/timestamp.h"

namespace waybill {

Status CheckNotExpired(int64_t time_us, int64_t cutoff_us) {
  if (time_us >= cutoff_us) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "{} is older than the retention cutoff {}",
                   FormatTimestamp(time_us), FormatTimestamp(cutoff_us));
}

Status MakeOutdatedCutoffError(const Status& expiry_error) {
  return MakeError(StatusCode::kUnavailable, ErrorReason::kOutdatedCutoff,
                   "the retention cutoff has just advanced: {}; a retry names the expired events",
                   expiry_error);
}

bool IsOutdatedCutoffError(const Status& status) {
  return GetReason(status) == ErrorReason::kOutdatedCutoff;
}

}  // namespace waybill
