// The text and JSON forms of retention.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "common/status.h"
#include "proto/coordinator.pb.h"

namespace waybill {

// Parses "off", which gives 0, or whole numbers with units, such as "30d" or "1 day 12 hours".
// Returns microseconds. It refuses whatever has more than one reading, such as "3m" or "30".
StatusOr<int64_t> ParseRetentionDuration(std::string_view text);
// The inverse, in the largest of d, h, min and s that divides the duration.
std::string FormatRetentionDuration(int64_t duration_us);

// cutoff_us is the lowest of the shards' cutoffs.
nlohmann::ordered_json RenderRetention(const proto::Retention& retention, int64_t cutoff_us);
nlohmann::ordered_json RenderRetentionPlan(const proto::RetentionPlan& plan);

}  // namespace waybill
