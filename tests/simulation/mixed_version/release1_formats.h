// Asks release 1's own decoders whether bytes are of cluster version 1. Damage is not an error.
#pragma once

#include <string_view>

#include "coordinator/coordination_log.h"
#include "rpc/frame.h"

namespace waybill {

// The record and the pages must have no higher format, no field that release 1 would drop, and no
// entry of a part with a higher format.
Status CheckRelease1Append(const LogAppend& append);
// The same for a file in a data directory, which must also have a name that release 1 knows.
Status CheckRelease1File(std::string_view path, std::string_view bytes);
// Checks the message version, and the part in a replication request.
Status CheckRelease1Frame(const FrameHeader& header, std::string_view payload);

}  // namespace waybill
