#pragma once

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <optional>
#include <string>

namespace waybill {

enum class ViolationKind : uint8_t {
  kSafety,    // Data is at risk, or an answer is wrong.
  kLiveness,  // The cluster refused, stalled, exited or failed to clean up.
};

struct Violation {
  ViolationKind kind;
  std::string description;
};

// Keeps the first violation of a run. Later ones are usually its consequences.
class Verdict {
 public:
  template <typename... Arguments>
  void ReportSafetyViolation(std::string_view check, fmt::format_string<Arguments...> format,
                             Arguments&&... arguments) {
    Report(ViolationKind::kSafety, check,
           fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  template <typename... Arguments>
  void ReportLivenessViolation(std::string_view check, fmt::format_string<Arguments...> format,
                               Arguments&&... arguments) {
    Report(ViolationKind::kLiveness, check,
           fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  const std::optional<Violation>& GetViolation() const { return violation_; }

 private:
  void Report(ViolationKind kind, std::string_view check, std::string_view message) {
    if (violation_) return;
    violation_ = {
        kind, fmt::format("{} violation [{}]: {}",
                          kind == ViolationKind::kSafety ? "safety" : "liveness", check, message)};
    spdlog::critical("{}", violation_->description);
  }

  std::optional<Violation> violation_;
};

}  // namespace waybill
