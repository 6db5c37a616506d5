#pragma once

#include <string>
#include <string_view>

#include "proto/metrics.pb.h"

namespace waybill {

inline constexpr std::string_view kPrometheusMediaType = "text/plain; version=0.0.4; charset=utf-8";

std::string FormatPrometheusText(const proto::Metrics& metrics);

}  // namespace waybill
