#pragma once

#include <string>

#include "common/ids.h"
#include "proto/recovery.pb.h"
#include "runtime/file_system.h"

namespace waybill {

// Answers request from the files alone, and changes none. A copy that cannot be read does not
// count. Blocks.
proto::VerifyCopiesResponse VerifyCopies(FileSystem& file_system, const std::string& data_directory,
                                         ClusterId cluster_id,
                                         const proto::VerifyCopiesRequest& request);

}  // namespace waybill
