#pragma once

#include "part/row_stamp.h"
#include "proto/node.pb.h"

namespace waybill {

// The position of a row in its shipment's timeline.
struct TimelinePosition {
  static TimelinePosition FromRow(RowView row, uint64_t order_version) {
    return {row.GetTime(), int64_t(order_version), row.ComputeTieBreaker()};
  }

  int64_t time_us = 0;
  int64_t order_version = 0;
  Fingerprint tie_breaker;
  auto operator<=>(const TimelinePosition&) const = default;
};

inline TimelinePosition FromProto(const proto::TimelineKey& key) {
  return {
      key.time_us(), int64_t(key.order_version()), {key.tie_breaker_high(), key.tie_breaker_low()}};
}

inline void ToProto(const TimelinePosition& key, proto::TimelineKey* output) {
  output->set_time_us(key.time_us);
  output->set_order_version(key.order_version);
  output->set_tie_breaker_high(key.tie_breaker.high);
  output->set_tie_breaker_low(key.tie_breaker.low);
}

}  // namespace waybill
