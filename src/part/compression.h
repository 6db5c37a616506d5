#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "common/status.h"

namespace waybill {

// The values are stored in blocks.
enum class Compression : uint8_t { kNone = 0, kLz4 = 1, kZstd = 2 };

// Returns the compressed size, or zero if the result does not fit in output. compression must not
// be kNone.
size_t CompressBytes(Compression compression, std::string_view input, std::span<char> output);

// Fails with kDataLoss unless input decompresses to exactly output.size() bytes.
Status DecompressBytes(Compression compression, std::string_view input, std::span<char> output);

}  // namespace waybill
