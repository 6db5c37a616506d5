#pragma once

#include <atomic>
#include <string>

#include "cli/system.h"

namespace waybill {

// Decompresses the rest of file without moving its offset, so that no altered event is saved before
// a checksum fails. It blocks. A pipe and a truncated stream pass. name appears in errors.
Status VerifyCompressedFile(const FileDescriptor& file, const std::string& name,
                            const std::atomic<bool>& stop_flag);

}  // namespace waybill
