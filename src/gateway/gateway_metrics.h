#pragma once

#include "http/http_server.h"
#include "metrics/metric_set.h"

namespace waybill {

void AddHttpMetrics(const HttpServer& server, MetricSet& metrics);

}  // namespace waybill
