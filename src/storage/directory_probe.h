// Tests a data directory with the system calls that a node depends on. Both functions block.
#pragma once

#include <string>

#include "runtime/file_system.h"

namespace waybill {

// Writes, syncs, reads and removes one staged file, bypassing the page cache.
Status ProbeStagingArea(FileSystem& file_system, const std::string& data_directory);

// Also creates the subdirectories, and tests each. No part
// store may be open. A lack of space is no error, because a node starts on a full disk.
Status ProbeDataDirectory(FileSystem& file_system, const std::string& data_directory);

}  // namespace waybill
