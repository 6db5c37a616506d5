#include "event/expiry.h"

#include "event/timestamp.h"

namespace waybill {
namespace {

// Only a status's code and message cross the network.
constexpr std::string_view kOutdatedCutoffMessage = "the retention cutoff has just advanced";

}  // namespace

Status CheckNotExpired(int64_t time_us, int64_t cutoff_us) {
  if (time_us >= cutoff_us) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "{} is older than the retention cutoff {}",
                   FormatTimestamp(time_us), FormatTimestamp(cutoff_us));
}

Status MakeOutdatedCutoffError(const Status& expiry_error) {
  return MakeError(StatusCode::kUnavailable, "{}: {}; a retry names the expired events",
                   kOutdatedCutoffMessage, expiry_error);
}

bool IsOutdatedCutoffError(const Status& status) {
  return absl::IsUnavailable(status) && GetMessage(status).starts_with(kOutdatedCutoffMessage);
}

}  // namespace waybill
