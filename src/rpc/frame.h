// The wire format of remote procedure calls; see docs/formats/messages.md.
#pragma once

#include <absl/functional/function_ref.h>
#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/ids.h"
#include "common/request_class.h"
#include "runtime/clock.h"
#include "runtime/network.h"

namespace waybill {

inline constexpr uint32_t kFrameMagic = 0x43524257;  // "WBRC"
inline constexpr size_t kMaxFramePayloadSize = 32 * kMiB;

enum class FrameKind : uint8_t { kRequest = 1, kResponse, kError, kProbe, kProbeReply };

// The layout is the same in every message version, so that any version can refuse any other.
struct FrameHeader {
  uint32_t magic = kFrameMagic;
  uint16_t message_version = 0;
  FrameKind kind = {};
  // kError: the StatusCode; the payload is the message. kRequest: see SetRequestLimits.
  uint8_t code = 0;
  uint16_t method_id = 0;
  uint16_t details = 0;  // kError: EncodeErrorDetails. kRequest: see SetRequestLimits.
  NodeId recipient_node_id = 0;
  uint64_t call_id = 0;  // 0 in a probe and in the answer to it.
  ClusterId cluster_id = 0;
  uint64_t payload_checksum = 0;
  uint32_t payload_size = 0;
  uint32_t header_checksum = 0;  // Lets a receiver reject a corrupt payload_size without waiting.
};
static_assert(sizeof(FrameHeader) == 48);

// Stores the class of a request, and how long its caller waits for the reply.
void SetRequestLimits(FrameHeader& header, RequestClass request_class, Duration timeout);
// Both return nullopt for a request of release 3. So does the second for a timeout above 65 s.
std::optional<RequestClass> GetRequestClass(const FrameHeader& header);
std::optional<Duration> GetRequestTimeout(const FrameHeader& header);

// Returns header with payload_size and both checksums set.
FrameHeader SealFrameHeader(FrameHeader header, std::string_view payload);

// payload must not exceed kMaxFramePayloadSize.
void SendFrame(Connection& connection, const FrameHeader& header, std::string_view payload = {});
// Fails with kOutOfRange, and sends nothing, if message exceeds kMaxFramePayloadSize.
Status SendMessageFrame(Connection& connection, const FrameHeader& header,
                        const google::protobuf::MessageLite& message);

Status ParseMessage(std::string_view payload, google::protobuf::MessageLite& message);

// Splits a byte stream into verified frames. Only a frame that spans several calls is copied.
class FrameDecoder {
 public:
  // payload is valid only during the call, which must not destroy the decoder.
  using FrameCallback = absl::FunctionRef<Status(const FrameHeader&, std::string_view payload)>;

  // Stops at the first bad frame or error from on_frame. The stream is then unusable.
  Status DecodeFrames(std::string_view bytes, FrameCallback on_frame);
  bool HasPartialFrame() const { return !partial_frame_.empty(); }

 private:
  // Moves bytes to partial_frame_ until it has size bytes. Returns whether it has.
  bool FillPartialFrame(std::string_view& bytes, size_t size);

  std::string partial_frame_;
};

}  // namespace waybill
