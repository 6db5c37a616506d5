#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/time/time.h>

#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/status.h"
#include "event/time_cover.h"

namespace waybill {

enum class PlusSign : uint8_t { kLiteral, kSpace };

StatusOr<std::string> DecodePercentEscapes(std::string_view text, PlusSign plus_sign);

// The named values of a request. Each getter's error names the parameter and its value.
class Parameters {
 public:
  // accepted_names must outlive the object.
  explicit Parameters(std::span<const std::string_view> accepted_names)
      : accepted_names_(accepted_names) {}

  // Each fails on a name that is unknown or already present.
  Status AddQueryString(std::string_view query);
  // The error for an unknown name also lists other_names, which the caller handles itself.
  Status AddValue(std::string_view name, std::string value,
                  std::span<const std::string_view> other_names = {});
  // Has no effect if name is absent.
  void ReplaceValue(std::string_view name, std::string value);

  const std::string* FindValue(std::string_view name) const;
  // Returns an index into choices. The first is the default.
  StatusOr<size_t> GetChoice(std::string_view name,
                             std::initializer_list<std::string_view> choices) const;
  StatusOr<std::optional<uint32_t>> GetInteger(std::string_view name, uint32_t min,
                                               uint32_t max) const;
  // Reads the parameter "timezone".
  StatusOr<std::optional<absl::TimeZone>> GetTimeZone() const;
  StatusOr<std::optional<int64_t>> GetTime(std::string_view name,
                                           const std::optional<absl::TimeZone>& time_zone) const;
  // As ParseTimestamp, for a time elsewhere in the request.
  StatusOr<int64_t> ParseTime(std::string_view text,
                              const std::optional<absl::TimeZone>& time_zone) const;
  // The same, but a date alone is valid too.
  StatusOr<int64_t> ParseBound(std::string_view text,
                               const std::optional<absl::TimeZone>& time_zone) const;
  // The times without an offset that those two have resolved. Gateway verifies them.
  const TimeCover& GetLocalTimes() const { return local_times_; }

 private:
  struct Entry {
    std::string_view name;
    std::string value;
  };

  std::span<const std::string_view> accepted_names_;
  absl::InlinedVector<Entry, 4> entries_;
  mutable TimeCover local_times_;
};

}  // namespace waybill
