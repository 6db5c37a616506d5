// A growing file and its rotated predecessors. See journal/live-inputs.md.
#pragma once

#include <memory>
#include <string>

#include "cli/client/batch_stream.h"
#include "cli/client/follow_environment.h"
#include "cli/client/input_dialect.h"

namespace waybill {

// Gives the whole records of path, and of the files that it is rotated to, oldest first. With a
// checkpoint_path, it continues after the batches that an earlier stream has released. Otherwise
// it starts with the present file. Its format is NDJSON or CSV.
StatusOr<std::unique_ptr<BatchStream>> OpenFollowedLog(
    const std::string& path, const std::string& checkpoint_path, const InputDialect& dialect,
    size_t max_event_count, FollowEnvironment& environment = GetHostEnvironment());

}  // namespace waybill
