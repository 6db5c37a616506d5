#pragma once

#include <optional>

#include "process/output.h"
#include "runtime/clock.h"

namespace waybill {

struct DemoOptions {
  Duration duration = 14s;
  std::optional<uint32_t> base_port;  // Absent: any range that is free.
};

// Starts a temporary cluster, kills a shard's writer under load, verifies every acknowledged event
// and restarts the node. Whatever the outcome, it stops the processes and deletes their data.
Status RunDemo(const DemoOptions& options, OutputFormat format);

}  // namespace waybill
