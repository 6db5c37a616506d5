#include "event/record.h"

#include "event/event_limits.h"

namespace waybill {

Status Record::MakeSizeError() const {
  if (size > kMaxBatchSize) {
    return MakeError(StatusCode::kOutOfRange,
                     "the event has no end within {} bytes; the limit is {}", kMaxBatchSize,
                     kMaxEventSize);
  }
  return AddLineCount(MakeError(StatusCode::kOutOfRange, "the event has {} bytes; the limit is {}",
                                size, kMaxEventSize));
}

Status Record::AddLineCount(const Status& error) const {
  if (line_count == 1) return error;
  return MakeError(error.code(), "{} (the event spans {} lines)", error, line_count);
}

}  // namespace waybill
