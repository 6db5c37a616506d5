// Encoders for the input that Waybill only decodes.
#pragma once

#define ZLIB_CONST
#include <zlib.h>
#include <zstd.h>

#include <array>
#include <boost/locale/encoding_utf.hpp>
#include <string>
#include <string_view>

#include "event/input/decompressor.h"

namespace waybill {

// The header has every optional field.
inline std::string CompressGzip(std::string_view text) {
  z_stream stream{};
  WAYBILL_CHECK(deflateInit2(&stream, 6, Z_DEFLATED, MAX_WBITS + 16, 8, Z_DEFAULT_STRATEGY) == 0);
  std::array<Bytef, 5> field = {"text"};
  gz_header header{.extra = field.data(),
                   .extra_len = 4,
                   .name = field.data(),
                   .comment = field.data(),
                   .hcrc = 1};
  WAYBILL_CHECK(deflateSetHeader(&stream, &header) == Z_OK);
  std::string bytes(deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<const Bytef*>(text.data());
  stream.avail_in = uInt(text.size());
  stream.next_out = reinterpret_cast<Bytef*>(bytes.data());
  stream.avail_out = uInt(bytes.size());
  WAYBILL_CHECK(deflate(&stream, Z_FINISH) == Z_STREAM_END);
  bytes.resize(stream.total_out);
  deflateEnd(&stream);
  return bytes;
}

// The frame has a checksum, and declares its window instead of its size, as from a pipe.
inline std::string CompressZstd(std::string_view text, int window_log = 21) {
  ZSTD_CCtx* const context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_setParameter(context, ZSTD_c_windowLog, window_log);
  std::string bytes(ZSTD_compressBound(text.size()) + 64, '\0');
  ZSTD_inBuffer input{.src = text.data(), .size = text.size()};
  ZSTD_outBuffer output{.dst = bytes.data(), .size = bytes.size()};
  WAYBILL_CHECK(!ZSTD_isError(ZSTD_compressStream2(context, &output, &input, ZSTD_e_continue)));
  WAYBILL_CHECK(ZSTD_compressStream2(context, &output, &input, ZSTD_e_end) == 0);
  bytes.resize(output.pos);
  ZSTD_freeCCtx(context);
  return bytes;
}

inline std::string CompressText(std::string_view text, ContentEncoding encoding) {
  if (encoding == ContentEncoding::kIdentity) return std::string(text);
  return encoding == ContentEncoding::kGzip ? CompressGzip(text) : CompressZstd(text);
}

// Returns UTF-16 or UTF-32, by the size of Unit, with a byte order mark.
template <typename Unit = char16_t>
std::string EncodeUnicode(std::string_view text, bool is_big_endian = false) {
  std::string bytes;
  for (const Unit unit : boost::locale::conv::utf_to_utf<Unit>("\ufeff" + std::string(text))) {
    for (size_t index = 0; index < sizeof unit; ++index) {
      bytes += char(unit >> 8 * (is_big_endian ? sizeof unit - 1 - index : index));
    }
  }
  return bytes;
}

}  // namespace waybill
