// How ranges, min and max order the strings of an extra field that spell a time or a zero-padded
// number, with FIELD_MATCHING_VALUE_ORDER. All functions take cells, as in json_cell.h.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/version.h"
#include "query/json_cell.h"

namespace waybill {

// A replica of release 3 orders these strings by their bytes.
inline constexpr Feature kValueOrderFeature{"ordering times and zero-padded numbers by value", 4};

// Bits of proto::PartialAggregate::time_kinds.
enum TimeKind : uint8_t {
  kInstantTime = 1,  // With a UTC offset.
  kLocalTime = 2,    // Without one. A date is its midnight.
  kOtherTime = 4,    // A date and a time of day in another spelling. Only the date is known.
};

struct TimeCell {
  TimeKind kind = kLocalTime;
  int64_t local_time_us = 0;  // As written, without regard to the offset.
  int32_t nanoseconds = 0;    // Below the microsecond.
  int32_t offset_seconds = 0;
  bool may_have_offset = false;  // False if it is certainly a local time, in any spelling.
  // As in "2026-03-05 08:00-12:00", the offset may be the end of a time window instead.
  bool may_be_window = false;
};

// Reads the spellings of ParseInputTime, apart from epoch milliseconds.
std::optional<TimeCell> ParseTimeCell(std::string_view cell);

// Returns unordered if the result depends on an offset or a time of day that is not known. If bound
// is a local time, bound_offset_seconds may state its offset.
std::partial_ordering CompareWithTimeBound(const TimeCell& value, TimeCell bound,
                                           std::optional<int32_t> bound_offset_seconds);

// Returns the cell of the number, in buffer, for a string such as "007" or "-01.5", and otherwise
// cell.
std::string_view ConvertPaddedNumber(std::string_view cell, std::string& buffer);

// The total order of min and max: that of CompareJsonCells, with a padded number as its value and a
// time as its spelling in UTC. Their own spellings decide between equal values.
std::strong_ordering CompareByValue(std::string_view left, std::string_view right);

// As ParsedJsonCell, for CompareByValue.
struct ParsedValue {
  static ParsedValue FromCell(std::string_view cell);

  ParsedJsonCell order_key;
  ParsedJsonCell cell;
};

std::strong_ordering CompareByValue(std::string_view left, const ParsedValue& right);

}  // namespace waybill
