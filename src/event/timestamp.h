// Times in text. In memory a time is a count of microseconds since the Unix epoch.
#pragma once

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"
#include "event/time_cover.h"

namespace waybill {

inline constexpr size_t kTimestampSize = 27;

// Loads a zone of the system's IANA database, such as "Europe/Berlin". Fails with
// kInvalidArgument for an unknown name, and with kUnavailable if its file cannot be read now.
StatusOr<absl::TimeZone> LoadTimeZone(std::string_view name);

// Parses RFC 3339, or epoch milliseconds within the years 2000 to 2200, and truncates to
// microseconds. A time without an offset is read in time_zone, and must be unique there. It is
// also added to local_times, unless that is null.
StatusOr<int64_t> ParseTimestamp(std::string_view text,
                                 const std::optional<absl::TimeZone>& time_zone = std::nullopt,
                                 TimeCover* local_times = nullptr);

// The same for a client's time, which may also lack its seconds, have a decimal comma or a space
// before its offset, or end with UTC or GMT.
StatusOr<int64_t> ParseInputTime(std::string_view text,
                                 const std::optional<absl::TimeZone>& time_zone = std::nullopt,
                                 TimeCover* local_times = nullptr);
// The same, and a date alone is the first instant of that day in time_zone, or else in UTC.
StatusOr<int64_t> ParseTimeBound(std::string_view text,
                                 const std::optional<absl::TimeZone>& time_zone = std::nullopt,
                                 TimeCover* local_times = nullptr);

// Stores kTimestampSize bytes, such as 2026-03-05T13:18:00.000000Z. Returns the address after them.
char* StoreTimestamp(char* destination, int64_t time_us);
std::string FormatTimestamp(int64_t time_us);

}  // namespace waybill
