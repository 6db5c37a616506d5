// The time that each thread has spent in slow file reads. It tells a job that waits for a slow disk
// from one that is costly or short of CPU time.
#pragma once

#include "runtime/clock.h"

namespace waybill {

// Counts latency for the calling thread, unless a healthy disk may need that long for one read.
void RecordReadLatency(Duration latency);
// The sum for the calling thread since its start.
Duration GetSlowReadTime();

}  // namespace waybill
