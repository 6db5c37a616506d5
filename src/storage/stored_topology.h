// The TOPOLOGY file of a data directory. Both functions block.
#pragma once

#include <string>

#include "common/version.h"
#include "proto/storage.pb.h"
#include "runtime/file_system.h"

namespace waybill {

// Returns an empty message if the file is missing or damaged. An unknown format is kUnimplemented.
StatusOr<proto::StoredTopology> ReadStoredTopology(FileSystem& file_system,
                                                   const std::string& data_directory);

// Replaces the contents atomically and durably. It needs free space only if the file is missing or
// damaged, or if the contents have grown by more than a block since the last call that had space.
Status WriteStoredTopology(FileSystem& file_system, const std::string& data_directory,
                           const proto::StoredTopology& stored);

}  // namespace waybill
