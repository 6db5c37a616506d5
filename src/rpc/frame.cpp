#include "rpc/frame.h"

#include <algorithm>
#include <cstddef>
#include <limits>
#include <memory>

#include "common/hash.h"

namespace waybill {
namespace {

constexpr size_t kStackPayloadSize = 16 * kKiB;
// Beyond this, a buffer grows with the bytes that arrive, not with the size that a header claims.
constexpr size_t kMaxReservedSize = 2 * kMiB;

uint32_t ComputeHeaderChecksum(const FrameHeader& header) {
  return uint32_t(
      ComputeChecksum(GetValueBytes(header).substr(0, offsetof(FrameHeader, header_checksum))));
}

// Verifies the header at the start of bytes, and returns the size of its frame.
StatusOr<size_t> ReadFrameSize(std::string_view bytes) {
  const auto header = LoadValue<FrameHeader>(bytes.data());
  if (bytes.starts_with("HTTP/")) {
    return absl::DataLossError(
        "the peer answered in HTTP, so it needs TLS (--tls-dir) or is not an RPC port");
  }
  if (header.magic != kFrameMagic) {
    return MakeError(StatusCode::kDataLoss, "frame magic is {:#010x}, expected {:#010x}",
                     header.magic, kFrameMagic);
  }
  if (header.header_checksum != ComputeHeaderChecksum(header)) {
    return MakeError(StatusCode::kDataLoss, "frame header checksum mismatch");
  }
  if (header.payload_size > kMaxFramePayloadSize) {
    return MakeError(StatusCode::kOutOfRange, "frame payload of {} bytes exceeds the limit of {}",
                     header.payload_size, kMaxFramePayloadSize);
  }
  return sizeof header + header.payload_size;
}

Status DeliverFrame(std::string_view frame, FrameDecoder::FrameCallback on_frame) {
  const auto header = LoadValue<FrameHeader>(frame.data());
  const std::string_view payload = frame.substr(sizeof header);
  if (header.payload_checksum != ComputeChecksum(payload)) {
    return MakeError(StatusCode::kDataLoss, "frame payload checksum mismatch");
  }
  return on_frame(header, payload);
}

}  // namespace

void SetRequestLimits(FrameHeader& header, RequestClass request_class, Duration timeout) {
  constexpr Duration kMaxTimeout = std::numeric_limits<uint16_t>::max() * 1ms;
  header.code = uint8_t(request_class) + 1;
  // Rounded up, so that a server never drops a request that its caller still awaits.
  header.details = timeout > kMaxTimeout ? 0 : uint16_t((std::max(timeout, 1ns) + 1ms - 1ns) / 1ms);
}

std::optional<RequestClass> GetRequestClass(const FrameHeader& header) {
  if (header.code == 0 || header.code > kRequestClassCount) return std::nullopt;
  return RequestClass(header.code - 1);
}

std::optional<Duration> GetRequestTimeout(const FrameHeader& header) {
  if (header.details == 0) return std::nullopt;
  return header.details * 1ms;
}

FrameHeader SealFrameHeader(FrameHeader header, std::string_view payload) {
  header.payload_size = uint32_t(payload.size());
  header.payload_checksum = ComputeChecksum(payload);
  header.header_checksum = ComputeHeaderChecksum(header);
  return header;
}

void SendFrame(Connection& connection, const FrameHeader& header, std::string_view payload) {
  connection.SendBytes(GetValueBytes(SealFrameHeader(header, payload)));
  if (!payload.empty()) connection.SendBytes(payload);
}

Status SendMessageFrame(Connection& connection, const FrameHeader& header,
                        const google::protobuf::MessageLite& message) {
  const size_t payload_size = message.ByteSizeLong();
  if (payload_size > kMaxFramePayloadSize) {
    return MakeError(StatusCode::kOutOfRange, "{} of {} bytes exceeds the message limit of {}",
                     message.GetTypeName(), payload_size, kMaxFramePayloadSize);
  }
  char stack_buffer[sizeof header + kStackPayloadSize];
  std::unique_ptr<char[]> heap_buffer;
  if (payload_size > kStackPayloadSize) {
    heap_buffer = std::make_unique_for_overwrite<char[]>(sizeof header + payload_size);
  }
  char* const frame = heap_buffer ? heap_buffer.get() : stack_buffer;
  char* const payload = frame + sizeof header;
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(payload));
  StoreValue(frame, SealFrameHeader(header, {payload, payload_size}));
  connection.SendBytes({frame, sizeof header + payload_size});
  return OkStatus();
}

Status ParseMessage(std::string_view payload, google::protobuf::MessageLite& message) {
  if (message.ParseFromArray(payload.data(), int(payload.size()))) return OkStatus();
  return MakeError(StatusCode::kInternal, "payload of {} bytes is not a valid {}", payload.size(),
                   message.GetTypeName());
}

Status FrameDecoder::DecodeFrames(std::string_view bytes, FrameCallback on_frame) {
  while (!bytes.empty()) {
    if (!HasPartialFrame() && bytes.size() >= sizeof(FrameHeader)) {
      ASSIGN_OR_RETURN(const size_t frame_size, ReadFrameSize(bytes));
      if (frame_size <= bytes.size()) {
        RETURN_IF_ERROR(DeliverFrame(bytes.substr(0, frame_size), on_frame));
        bytes.remove_prefix(frame_size);
        continue;
      }
    }
    if (!FillPartialFrame(bytes, sizeof(FrameHeader))) break;
    ASSIGN_OR_RETURN(const size_t frame_size, ReadFrameSize(partial_frame_));
    if (!FillPartialFrame(bytes, frame_size)) break;
    std::string frame;
    frame.swap(partial_frame_);
    RETURN_IF_ERROR(DeliverFrame(frame, on_frame));
  }
  return OkStatus();
}

bool FrameDecoder::FillPartialFrame(std::string_view& bytes, size_t size) {
  if (partial_frame_.size() >= size) return true;
  partial_frame_.reserve(std::min(size, kMaxReservedSize));
  const std::string_view taken = bytes.substr(0, size - partial_frame_.size());
  partial_frame_.append(taken);
  bytes.remove_prefix(taken.size());
  return partial_frame_.size() == size;
}

}  // namespace waybill
