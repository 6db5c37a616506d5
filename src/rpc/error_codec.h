// How a Status crosses the network; see docs/formats/messages.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/status.h"

namespace waybill {

// Returns the reason and the outcome of error, never as 0. The outcome is kNotApplied only if this
// process has asserted it: see MarkAsCallResult.
uint16_t EncodeErrorDetails(const Status& error);

// Returns the result of a call, which is never OK. details is 0 if the sender is of release 3.
Status DecodeError(uint32_t status_code, uint16_t details, std::string_view message);

}  // namespace waybill
