// Identifies the first bytes of a file of a followed log, whatever its name and compression.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/bytes.h"

namespace waybill {

struct LogPrefix {
  static constexpr size_t kHeadSize = 64 * kKiB;
  static constexpr size_t kTailSize = kKiB;

  // Compares the checksums only if both have one.
  bool Matches(const LogPrefix& other) const;
  // Whether a file whose first kHeadSize bytes or fewer are head can have this prefix.
  bool MatchesHead(std::string_view head) const;
  bool operator==(const LogPrefix&) const = default;

  uint64_t size = 0;
  uint64_t head_hash = 0;            // Of up to kHeadSize first bytes.
  uint64_t tail_hash = 0;            // Of up to kTailSize last bytes.
  std::optional<uint64_t> checksum;  // The CRC-64 of all bytes, if they have all been read.
};

// head and tail are the first and last bytes of size bytes, or more of them.
LogPrefix MakeLogPrefix(uint64_t size, std::string_view head, std::string_view tail);

// Computes the prefixes of consecutive bytes.
struct PrefixBuilder {
  void AppendBytes(std::string_view bytes);
  LogPrefix ComputePrefix() const;

  uint64_t size = 0;
  std::string head;
  std::string tail;
  uint64_t checksum = 0;
};

}  // namespace waybill
