#include "cli/client/saved_input_name.h"

#include <absl/time/clock.h>
#include <fmt/format.h>

#include <filesystem>

namespace waybill {
namespace {

constexpr std::string_view kIngestPrefix = "waybill-";
constexpr std::string_view kRetractPrefix = "waybill-retract-";

bool HasNamePrefix(const std::string& path, std::string_view prefix, std::string_view kind_name) {
  return std::filesystem::path(path).filename().string().starts_with(
      fmt::format("{}{}", prefix, kind_name));
}

}  // namespace

std::string SavedInputLocation::FormatNameTemplate(std::string_view kind_name) const {
  return fmt::format("{}{}-{}-XXXXXX", is_retraction ? kRetractPrefix : kIngestPrefix, kind_name,
                     absl::FormatTime("%Y%m%dT%H%M%SZ", absl::Now(), absl::UTCTimeZone()));
}

bool IsSpoolPath(const std::string& path) {
  const std::string kind = fmt::format("{}-", kSpoolKindName);
  return HasNamePrefix(path, kIngestPrefix, kind) || HasNamePrefix(path, kRetractPrefix, kind);
}

bool IsRetractionPath(const std::string& path) { return HasNamePrefix(path, kRetractPrefix, ""); }

}  // namespace waybill
