#include "server/etcd_launcher/etcd_version.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "common/integer_text.h"
#include "process/process.h"

namespace waybill {
namespace {

using Version = std::array<uint32_t, 3>;

// The first supported version of each series: those of Debian 12 and 13. Before adding a series,
// run the etcd cluster tests with it; docs/contributing.md has the command.
constexpr std::array<Version, 2> kSupportedSeries = {{{3, 4, 23}, {3, 5, 16}}};

std::optional<Version> ParseVersion(std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), '.');
  Version version;
  if (fields.size() != version.size()) return std::nullopt;
  for (size_t index = 0; index < version.size(); ++index) {
    const std::optional<uint32_t> number = ParseInteger<uint32_t>(fields[index]);
    if (!number) return std::nullopt;
    version[index] = *number;
  }
  return version;
}

Version GetSeriesEnd(const Version& version) { return {version[0], version[1] + 1, 0}; }

std::string DescribeSupportedVersions() {
  std::vector<std::string> ranges;
  ranges.reserve(kSupportedSeries.size());
  for (const Version& first : kSupportedSeries) {
    ranges.push_back(fmt::format("{}.{} from {}", first[0], first[1], fmt::join(first, ".")));
  }
  return fmt::format("Waybill supports etcd {}", fmt::join(ranges, " and "));
}

}  // namespace

Status CheckEtcdVersion(std::string_view output) {
  constexpr size_t kMaxLineSize = 80;
  const std::string_view line = output.substr(0, std::min(output.find('\n'), kMaxLineSize));
  const std::optional<Version> version = ParseVersion(line.substr(line.rfind(' ') + 1));
  if (version && std::ranges::any_of(kSupportedSeries, [&](const Version& first) {
        return *version >= first && *version < GetSeriesEnd(first);
      })) {
    return OkStatus();
  }
  return MakeError(StatusCode::kFailedPrecondition,
                   "it reports {:?}, but {}; install one of those, such as the package etcd-server "
                   "of Debian 12 or 13, and put it first in PATH",
                   line, DescribeSupportedVersions());
}

Status CheckEtcdClusterVersion(std::string_view version) {
  const std::optional<Version> parsed = ParseVersion(version);
  if (parsed && *parsed < GetSeriesEnd(kSupportedSeries.back())) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "the data directory was written by etcd {:?}, but {}; downgrade it with that "
                   "etcd, or empty every member's directory and run `waybill recover`",
                   version, DescribeSupportedVersions());
}

StatusOr<std::string> FindEtcd() {
  const std::optional<std::string> path = FindExecutable("etcd");
  if (!path) {
    return absl::NotFoundError(
        "etcd is not in PATH; install it with `apt-get install etcd-server`");
  }
  ASSIGN_OR_RETURN(const std::string output, ReadProgramOutput(*path, {"--version"}));
  RETURN_IF_ERROR(AddContext(CheckEtcdVersion(output), "cannot use " + *path));
  return *path;
}

}  // namespace waybill
