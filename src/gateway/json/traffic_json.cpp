#include "gateway/json/traffic_json.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "event/timestamp.h"

namespace waybill {
namespace {

using Json = nlohmann::ordered_json;

double RoundFigure(float value) { return std::round(double{value} * 1000) / 1000; }

Json RenderFigures(const proto::RequestFigures& figures) {
  const bool has_latency = figures.requests_per_second() > 0;
  return {{"requests_per_second", RoundFigure(figures.requests_per_second())},
          {"errors_per_second", RoundFigure(figures.errors_per_second())},
          {"p50_ms", has_latency ? Json(RoundFigure(figures.p50_ms())) : Json()},
          {"p99_ms", has_latency ? Json(RoundFigure(figures.p99_ms())) : Json()}};
}

}  // namespace

Json RenderTrafficSample(const proto::TrafficSample& sample) {
  Json writes = RenderFigures(sample.writes());
  writes["events_per_second"] = RoundFigure(sample.events_per_second());
  return {{"time", FormatTimestamp(sample.time_us())},
          {"writes", std::move(writes)},
          {"lookups", RenderFigures(sample.lookups())}};
}

}  // namespace waybill
