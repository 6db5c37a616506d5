// The kernel gives each session one weight of CPU time, however many processes it has (sched(7),
// "The autogroup feature"). So a server that was restarted in a session of its own outweighs each
// of those that share one. See journal/background-work.md.
#pragma once

#include <sys/types.h>

#include <span>

#include "common/status.h"

namespace waybill {

// The nice value for a session that has member_count of process_count equally busy processes. Its
// threads then weigh as much as in one session of all, where about two for each processor compete.
int ComputeSessionNice(size_t member_count, size_t process_count, size_t processor_count);

// Gives the session of each of pids that nice value. The sessions must have no other work. It skips
// processes that have exited, and has no effect on a kernel without autogroups.
Status BalanceSessionWeights(std::span<const pid_t> pids);

}  // namespace waybill
