// The log lines for invalid events, whose producer may ignore the response. They name the line and
// the field, and no value, because an erasure does not reach a log.
#pragma once

#include "event/input/batch_parser.h"

namespace waybill {

void LogInvalidEvents(const StatusOr<ParsedBatch>& batch);

}  // namespace waybill
