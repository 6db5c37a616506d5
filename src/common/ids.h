// Identifiers. Zero is never a valid id.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace waybill {

using ClusterId = uint64_t;
using NodeId = uint32_t;  // Storage nodes and coordinators share one id space.
using ShardId = uint32_t;
using ReplicaId = uint64_t;

// Index of a record in the coordinator's log; also a manifest version, an incarnation and a write
// token. The upper 16 bits are the recovery epoch.
using LogIndex = uint64_t;
inline constexpr int kEpochShift = 48;

constexpr uint64_t GetEpoch(LogIndex index) { return index >> kEpochShift; }
constexpr LogIndex GetFirstIndex(uint64_t epoch) { return epoch << kEpochShift | 1; }

enum class PartOrigin : uint8_t { kInsert, kMerge };

// Unique because one process owns each (node, incarnation) pair and counts its parts.
struct PartId {
  static constexpr int kNodeShift = 44;

  LogIndex incarnation = 0;
  uint64_t serial = 0;  // Bits 63-44: creator node id. Bits 43-1: sequence. Bit 0: origin.

  static PartId Make(NodeId node_id, LogIndex incarnation, uint64_t sequence, PartOrigin origin) {
    return {incarnation, uint64_t{node_id} << kNodeShift | sequence << 1 | uint64_t(origin)};
  }
  NodeId GetCreator() const { return NodeId(serial >> kNodeShift); }
  PartOrigin GetOrigin() const { return PartOrigin(serial & 1); }

  auto operator<=>(const PartId&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const PartId& id) {
    return State::combine(std::move(state), id.incarnation, id.serial);
  }
};

// The text form is two groups of 16 hexadecimal digits, joined by a hyphen.
std::string FormatPartId(PartId id);
std::optional<PartId> ParsePartId(std::string_view text);

// Parses exactly 16 hexadecimal digits.
std::optional<uint64_t> ParseHex64(std::string_view text);

}  // namespace waybill

template <>
struct fmt::formatter<waybill::PartId> : fmt::formatter<std::string_view> {
  auto format(waybill::PartId id, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(waybill::FormatPartId(id), context);
  }
};
