#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"

namespace waybill {

// A pattern in the notation of strptime. That function accepts a short field beside another one, so
// it would read 14350 with %H%M%S as 14:35:00, and it has no fractions.
class TimeFormat {
 public:
  static StatusOr<TimeFormat> Create(std::string pattern);

  // Returns the time in a spelling of event_time, with an offset only if text has one. Returns
  // nothing unless all of text matches. The ranges of the fields are not checked.
  std::optional<std::string> ConvertTime(std::string_view text) const;
  const std::string& GetPattern() const { return pattern_; }

 private:
  explicit TimeFormat(std::string pattern) : pattern_(std::move(pattern)) {}

  std::string pattern_;
};

}  // namespace waybill
