#include "event/input/input_encoder.h"

#include <iconv.h>
#include <isa-l/igzip_lib.h>
#include <zstd.h>

#include <memory>

namespace waybill {

std::string EncodeCharset(std::string_view text, std::string_view byte_order_mark) {
  const std::string charset = fmt::format("UTF-{}{}", 8 * byte_order_mark.size(),
                                          byte_order_mark.starts_with('\xff') ? "LE" : "BE");
  iconv_t converter = iconv_open(charset.c_str(), "UTF-8");
  WAYBILL_CHECK(reinterpret_cast<intptr_t>(converter) != -1);
  char* source = const_cast<char*>(text.data());
  size_t unread_size = text.size();
  size_t unwritten_size = text.size() * byte_order_mark.size();
  std::string bytes(byte_order_mark);
  bytes.resize(bytes.size() + unwritten_size);
  char* destination = bytes.data() + byte_order_mark.size();
  iconv(converter, &source, &unread_size, &destination, &unwritten_size);
  iconv_close(converter);
  WAYBILL_CHECK(unread_size == 0);
  bytes.resize(bytes.size() - unwritten_size);
  return bytes;
}

std::string CompressFrame(std::string bytes, ContentEncoding encoding) {
  if (encoding == ContentEncoding::kIdentity) return bytes;
  // It also covers gzip, whose stored blocks add 5 bytes to each 64 KiB.
  std::string frame(ZSTD_compressBound(bytes.size()) + ISAL_DEF_MAX_HDR_SIZE, '\0');
  if (encoding == ContentEncoding::kZstd) {
    const size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), 1);
    WAYBILL_CHECK(!ZSTD_isError(size));
    frame.resize(size);
    return frame;
  }
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->gzip_flag = IGZIP_GZIP;
  stream->end_of_stream = 1;
  stream->next_in = reinterpret_cast<uint8_t*>(bytes.data());
  stream->avail_in = uint32_t(bytes.size());
  stream->next_out = reinterpret_cast<uint8_t*>(frame.data());
  stream->avail_out = uint32_t(frame.size());
  WAYBILL_CHECK(isal_deflate_stateless(stream.get()) == COMP_OK);
  frame.resize(stream->total_out);
  return frame;
}

}  // namespace waybill
