// The inverse of InputDecoder's steps.
#pragma once

#include <string>
#include <string_view>

#include "event/input/decompressor.h"

namespace waybill {

// Converts valid UTF-8 to the UTF-16 or UTF-32 of byte_order_mark, with which the result starts.
std::string EncodeCharset(std::string_view text, std::string_view byte_order_mark);

// Returns one gzip member or zstd frame, or for kIdentity the bytes themselves.
std::string CompressFrame(std::string bytes, ContentEncoding encoding);

}  // namespace waybill
