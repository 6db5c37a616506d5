#include "event/input/input_decoder.h"

#include <zstd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "event/input/input_encoder.h"
#include "event/utf8.h"

namespace waybill {
namespace {

using namespace std::string_view_literals;

constexpr size_t kSignatureSize = 4;

// What the first bytes of an input say about it. Exactly one of the last members is set.
struct Signature {
  std::string_view prefix;
  ContentEncoding encoding = ContentEncoding::kIdentity;
  const char* charset = nullptr;  // A name for iconv, which reads the byte order mark itself.
  std::string_view unsupported_format;
};

// The first match applies.
constexpr auto kSignatures = std::to_array<Signature>({
    {.prefix = "\x1f\x8b", .encoding = ContentEncoding::kGzip},
    {.prefix = "\x28\xb5\x2f\xfd", .encoding = ContentEncoding::kZstd},
    {.prefix = "\xff\xfe\0\0"sv, .charset = "UTF-32"},
    {.prefix = "\0\0\xfe\xff"sv, .charset = "UTF-32"},
    {.prefix = "\xff\xfe", .charset = "UTF-16"},
    {.prefix = "\xfe\xff", .charset = "UTF-16"},
    {.prefix = "PK\3\4", .unsupported_format = "a ZIP archive or an .xlsx workbook"},
    {.prefix = "\xd0\xcf\x11\xe0", .unsupported_format = "an .xls workbook"},
    {.prefix = "BZh9", .unsupported_format = "compressed with bzip2"},
    {.prefix = "\xfd\x37zX", .unsupported_format = "compressed with xz"},
    {.prefix = "\x04\x22\x4d\x18", .unsupported_format = "compressed with lz4"},
    {.prefix = "7z\xbc\xaf", .unsupported_format = "a 7z archive"},
    {.prefix = "PAR1\x15", .unsupported_format = "a Parquet file"},
    {.prefix = "Obj\1", .unsupported_format = "an Avro file"},
    {.prefix = "ARROW1\0"sv, .unsupported_format = "an Arrow or Feather file"},
    {.prefix = "%PDF-", .unsupported_format = "a PDF document"},
    {.prefix = "<?xml ", .unsupported_format = "XML"},
    {.prefix = "ISA*00*", .unsupported_format = "EDI X12"},
});

// Returns a signature with an empty prefix for UTF-8 text.
Signature FindSignature(std::string_view bytes) {
  for (const Signature& signature : kSignatures) {
    if (bytes.starts_with(signature.prefix)) return signature;
  }
  // A skippable zstd frame, with which pzstd starts, has one of 16 magic numbers.
  if (bytes.size() >= kSignatureSize && (LoadValue<uint32_t>(bytes.data()) &
                                         ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START) {
    return {.prefix = bytes, .encoding = ContentEncoding::kZstd};
  }
  // Two ASCII characters in UTF-16 have a zero in every other byte.
  if (bytes.size() >= kSignatureSize && (bytes[0] == 0) != (bytes[1] == 0) &&
      (bytes[0] == 0) == (bytes[2] == 0) && (bytes[1] == 0) == (bytes[3] == 0)) {
    return {.prefix = bytes, .unsupported_format = "UTF-16 without a byte order mark"};
  }
  return {};
}

bool MayStartSignature(std::string_view bytes) {
  return bytes.size() < kSignatureSize ||
         std::ranges::any_of(
             kSignatures,
             [bytes](const Signature& signature) {
               return signature.prefix.size() > bytes.size() && signature.prefix.starts_with(bytes);
             });
}

}  // namespace

InputDecoder::InputDecoder(std::optional<ContentEncoding> encoding, size_t max_window_size)
    : encoding_(encoding), max_window_size_(max_window_size) {}

bool InputDecoder::IsPlainText(std::string_view bytes) {
  return FindSignature(bytes).prefix.empty();
}

std::optional<ContentEncoding> InputDecoder::DetectEncoding(std::string_view first_bytes,
                                                            bool is_last) {
  if (first_bytes.size() < kSignatureSize && !is_last) return std::nullopt;
  return FindSignature(first_bytes).encoding;
}

StatusOr<bool> InputDecoder::DecodeChunk(std::string_view& input, bool is_last, std::string& text) {
  if (!encoding_) encoding_ = DetectEncoding(input, is_last);
  if (!encoding_) return false;
  if (encoding_ != ContentEncoding::kIdentity && !decompressor_) {
    decompressor_ = Decompressor::Create(*encoding_, max_window_size_);
  }
  if (input.empty() && !is_last && !(decompressor_ && decompressor_->HasPendingOutput())) {
    return false;
  }
  const bool is_utf8 = charset_ != nullptr && !converter_;
  Status status = AppendBytes(input, is_last, is_utf8 ? text : pending_bytes_);
  if (!is_utf8) status.Update(ConvertPendingBytes(text));
  RETURN_IF_ERROR(status);
  return true;
}

std::string InputDecoder::StopConversion() {
  charset_ = "UTF-8";
  converter_.reset();
  return std::exchange(pending_bytes_, {});
}

std::string InputDecoder::EncodeRestartPrefix(std::string_view text) const {
  return CompressFrame(
      converter_ ? EncodeCharset(text, byte_order_mark_) + pending_bytes_ : std::string(text),
      encoding_.value_or(ContentEncoding::kIdentity));
}

size_t InputDecoder::GetMemorySize() const {
  return pending_bytes_.capacity() + (decompressor_ ? decompressor_->GetMemorySize() : 0);
}

Status InputDecoder::AppendBytes(std::string_view& input, bool is_last, std::string& output) {
  const size_t old_size = output.size();
  if (decompressor_) {
    RETURN_IF_ERROR(decompressor_->AppendOutput(input, kChunkSize, output));
  } else {
    output += input.substr(0, kChunkSize);
    input.remove_prefix(output.size() - old_size);
  }
  decompressed_size_ += output.size() - old_size;
  is_at_end_ = is_last && input.empty() && !(decompressor_ && decompressor_->HasPendingOutput());
  return is_at_end_ && decompressor_ ? decompressor_->CheckEndOfStream() : OkStatus();
}

Status InputDecoder::ConvertPendingBytes(std::string& text) {
  if (charset_ == nullptr) {
    if (!is_at_end_ && MayStartSignature(pending_bytes_)) return OkStatus();
    RETURN_IF_ERROR(SelectCharset());
  }
  if (converter_) return TranscodeText(text);
  text += RemoveByteOrderMark(pending_bytes_);
  std::string().swap(pending_bytes_);
  return OkStatus();
}

Status InputDecoder::SelectCharset() {
  const Signature signature = FindSignature(pending_bytes_);
  if (!signature.unsupported_format.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the input is {}; expected NDJSON, JSON or CSV in UTF-8",
                     signature.unsupported_format);
  }
  if (signature.encoding != ContentEncoding::kIdentity) {
    return decompressor_
               ? absl::InvalidArgumentError("the input is compressed twice")
               : MakeError(StatusCode::kInvalidArgument,
                           "the body is compressed; add the header Content-Encoding: {}",
                           signature.encoding == ContentEncoding::kGzip ? "gzip" : "zstd");
  }
  charset_ = signature.charset != nullptr ? signature.charset : "UTF-8";
  if (signature.charset == nullptr) return OkStatus();
  iconv_t converter = iconv_open("UTF-8", charset_);
  if (reinterpret_cast<intptr_t>(converter) == -1) {
    return MakeError(StatusCode::kInternal, "iconv cannot convert from {}", charset_);
  }
  converter_.reset(converter);
  byte_order_mark_ = signature.prefix;
  return OkStatus();
}

Status InputDecoder::TranscodeText(std::string& text) {
  char* source = pending_bytes_.data();
  size_t unread_size = pending_bytes_.size();
  size_t unwritten_size = unread_size / 2 * 3;  // The most that UTF-16 grows.
  text.resize(text.size() + unwritten_size);
  char* destination = text.data() + text.size() - unwritten_size;
  const bool is_converted =
      iconv(converter_.get(), &source, &unread_size, &destination, &unwritten_size) != size_t(-1);
  const bool is_incomplete = !is_converted && errno == EINVAL;
  text.resize(text.size() - unwritten_size);
  pending_bytes_.erase(0, pending_bytes_.size() - unread_size);
  if (is_converted || (is_incomplete && !is_at_end_)) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "the text is not valid {}: {}", charset_,
                   is_incomplete ? "it ends within a character" : "it has an invalid code point");
}

}  // namespace waybill
