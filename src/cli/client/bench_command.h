#pragma once

#include "cli/bench/bench.h"
#include "cli/client/connection.h"

namespace waybill {

struct BenchCommandOptions {
  // It supplies the endpoints and the timeouts of bench.
  ConnectionOptions connection{.attempt_timeout = BenchOptions().attempt_timeout,
                               .total_timeout = BenchOptions().request_timeout};
  BenchOptions bench;
};

// Fails if the run was interrupted, a request failed or an answer was wrong.
Status CheckBenchResult(const BenchResult& result);

Status RunBenchCommand(const BenchCommandOptions& options, OutputFormat format);

}  // namespace waybill
