#pragma once

#include <nlohmann/json_fwd.hpp>

#include "proto/traffic.pb.h"

namespace waybill {

nlohmann::ordered_json RenderTrafficSample(const proto::TrafficSample& sample);

}  // namespace waybill
