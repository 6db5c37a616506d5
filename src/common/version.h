// The version table: which formats each cluster version writes.
#pragma once

#include <array>
#include <cstdint>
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
};
inline constexpr ClusterVersion kMaxClusterVersion = kMinClusterVersion + kVersionTable.size() - 1;

// Readers accept every format up to these. Writers must use GetFormatVersions instead.
inline constexpr FormatVersions kMaxReadableFormats = kVersionTable.back();

// version must be the committed cluster version, and one that this binary supports.
constexpr FormatVersions GetFormatVersions(ClusterVersion version) {
  return kVersionTable.at(version - kMinClusterVersion);
}

std::string_view GetBinaryVersion();

}  // namespace waybill
