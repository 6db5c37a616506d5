// Asks the previous release's own decoders whether it can read bytes. Damage is not an error.
#pragma once

#include <string_view>

#include "coordinator/log/coordination_log.h"
#include "rpc/frame.h"

namespace waybill {

// The record and the pages must have no higher format, no field that the previous release would
// drop, and no entry of a part with a higher format.
Status CheckPreviousAppend(const LogAppend& append);
// The same for a file in a data directory, which must also have a name that the previous release
// knows.
Status CheckPreviousFile(std::string_view path, std::string_view bytes);
// The same for a file that is renamed to path, which is relative to a backup directory.
Status CheckPreviousBackupFile(std::string_view path, std::string_view bytes);
// Checks the message version, and the part in a replication request.
Status CheckPreviousFrame(const FrameHeader& header, std::string_view payload);

}  // namespace waybill
