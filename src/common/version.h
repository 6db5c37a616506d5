// The version table: which formats each cluster version writes, and which features it has.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace waybill {

using ClusterVersion = uint32_t;

struct FormatVersions {
  uint16_t part;
  uint16_t segment;
  uint16_t metadata;  // The identity file, manifest journals and quarantine records.
  uint16_t log_record;
  uint16_t message;
};

inline constexpr ClusterVersion kMinClusterVersion = 1;
inline constexpr std::array kVersionTable = {
    FormatVersions{.part = 1, .segment = 1, .metadata = 1, .log_record = 1, .message = 1},
    FormatVersions{.part = 2, .segment = 1, .metadata = 1, .log_record = 2, .message = 2},
};
inline constexpr ClusterVersion kMaxClusterVersion = kMinClusterVersion + kVersionTable.size() - 1;

// Readers accept every format up to these. Writers must use GetFormatVersions instead.
inline constexpr FormatVersions kMaxReadableFormats = kVersionTable.back();

// version must be the committed cluster version, and one that this binary supports.
constexpr FormatVersions GetFormatVersions(ClusterVersion version) {
  return kVersionTable.at(version - kMinClusterVersion);
}

// A behaviour or a protocol on which the binaries of two cluster versions would disagree.
struct Feature {
  std::string_view name;  // The subject of the error that refuses it.
  ClusterVersion first_version;

  constexpr bool IsEnabledIn(ClusterVersion version) const { return version >= first_version; }
};

inline constexpr Feature kAcceptedLossFeature{"accepting the loss of a part", 2};
inline constexpr Feature kCommitOrderFeature{"ordering by commit", 2};
inline constexpr Feature kFieldMatchingFeature{"this query", 2};
inline constexpr Feature kMarkedCsvFeature{"ingesting the CSV output of waybill", 2};
inline constexpr Feature kNarrowRolesFeature{"this key role", 2};
inline constexpr Feature kRestoreDetailsFeature{"logging the details of a restore", 2};

std::string_view GetBinaryVersion();
// The highest cluster version of a binary is its major version, except that release 1 is 0.1.0.
// Returns nullopt if binary_version does not start with a number.
std::optional<ClusterVersion> ParseMaxClusterVersion(std::string_view binary_version);

}  // namespace waybill
