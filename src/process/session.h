#pragma once

#include "common/status.h"

namespace waybill {

// Continues the command in a child process that leads a new session. The processes that it starts
// then have no controlling terminal, and share one of the kernel's automatic scheduling groups, so
// that thread priorities apply among all of them (journal/merge-scheduling.md).
//
// Returns only in the child, or with an error. The parent forwards SIGINT, SIGTERM and SIGHUP and
// ends as the child does; the child is killed if the parent is. Call it before any thread starts.
Status ContinueInNewSession();

}  // namespace waybill
