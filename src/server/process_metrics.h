#pragma once

#include "metrics/metric_set.h"
#include "runtime/event_loop.h"
#include "server/log_writer.h"

namespace waybill {

// Returns the source of the metrics that every server has: its build, its use of the machine, its
// event loop and its log. Call it when the process starts.
MetricSource MakeProcessMetricSource(EventLoop& loop, LogWriter& log_writer);

}  // namespace waybill
