#pragma once

#include <functional>

#include "cli/local/layout.h"
#include "runtime/clock.h"

namespace waybill {

// Waits until every node is ready, every etcd member is a healthy voter, and /v1/cluster is
// healthy. Ends early if etcd has lost the log, or if check_progress, which is called periodically,
// returns an error.
Status WaitUntilReady(const ClusterLayout& layout, Duration timeout,
                      const std::function<Status()>& check_progress);

}  // namespace waybill
