// The version table: which formats each cluster version writes, and which features it has.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace waybill {

using ClusterVersion = uint32_t;

struct FormatNumbers {
  uint16_t part;
  uint16_t segment;
  uint16_t metadata;  // Identity, topology, journal, quarantine and backup records.
  uint16_t log_record;
  uint16_t message;
};

// The oldest version whose data this binary reads.
inline constexpr ClusterVersion kMinClusterVersion = 1;
// The oldest version in which this binary serves, beside the previous release.
inline constexpr ClusterVersion kMinServedClusterVersion = 3;
inline constexpr std::array kVersionTable = {
    FormatNumbers{.part = 1, .segment = 1, .metadata = 1, .log_record = 1, .message = 1},
    FormatNumbers{.part = 2, .segment = 1, .metadata = 2, .log_record = 2, .message = 2},
    FormatNumbers{.part = 2, .segment = 1, .metadata = 3, .log_record = 3, .message = 3},
    FormatNumbers{.part = 3, .segment = 1, .metadata = 4, .log_record = 4, .message = 4},
};
inline constexpr ClusterVersion kMaxClusterVersion = kMinClusterVersion + kVersionTable.size() - 1;

// Readers accept every format up to these. Writers use FormatVersions instead.
inline constexpr FormatNumbers kMaxReadableFormats = kVersionTable.back();

// version must be one that this binary supports.
constexpr FormatNumbers GetFormatNumbers(ClusterVersion version) {
  return kVersionTable.at(version - kMinClusterVersion);
}

class Topology;

// A format that the committed cluster version allows. Only a Topology yields one above the oldest,
// so code that passes a writer a constant, or the format of its input, does not compile.
template <uint16_t FormatNumbers::* kKind>
class WritableFormat {
 public:
  constexpr WritableFormat() = default;
  static constexpr WritableFormat MakeForTesting(uint16_t number) { return WritableFormat(number); }

  constexpr operator uint16_t() const { return number_; }  // NOLINT(google-explicit-constructor)

 private:
  friend Topology;
  constexpr explicit WritableFormat(uint16_t number) : number_(number) {}

  uint16_t number_ = kVersionTable.front().*kKind;
};

using PartFormat = WritableFormat<&FormatNumbers::part>;
using SegmentFormat = WritableFormat<&FormatNumbers::segment>;
using MetadataFormat = WritableFormat<&FormatNumbers::metadata>;

// The formats of files. See Topology::GetFormats.
struct FormatVersions {
  PartFormat part;
  SegmentFormat segment;
  MetadataFormat metadata;
};

// A behaviour or a protocol on which the binaries of two cluster versions would disagree. Each
// is defined beside its use, and is deleted once kMinServedClusterVersion reaches first_version.
struct Feature {
  std::string_view name;  // The subject of the error that refuses it.
  ClusterVersion first_version;

  constexpr bool IsEnabledIn(ClusterVersion version) const { return version >= first_version; }
};

std::string_view GetBinaryVersion();
// The highest cluster version of a binary is its major version, except that release 1 is 0.1.0.
// Returns nullopt if binary_version does not start with a number.
std::optional<ClusterVersion> ParseMaxClusterVersion(std::string_view binary_version);

}  // namespace waybill
