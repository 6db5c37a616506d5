#include "event/record.h"

#include "event/event_limits.h"

namespace waybill {

Status Record::MakeSizeError() const {
  return AddLineCount(MakeError(StatusCode::kOutOfRange, "the event has {} bytes; the limit is {}",
                                size, kMaxEventSize));
}

Status Record::AddLineCount(const Status& error) const {
  if (line_count == 1) return error;
  return MakeError(error.code(), "{} (the event spans {} lines)", error, line_count);
}

}  // namespace waybill
