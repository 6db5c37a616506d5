// Merges separate rows by weeks, so that a shipment is in few parts.
#pragma once

#include <cstdint>

namespace waybill {

// Returns the first day of the period of seven days that contains day.
constexpr int64_t GetWeekStart(int64_t day) { return day - (day % 7 + 7) % 7; }

}  // namespace waybill
