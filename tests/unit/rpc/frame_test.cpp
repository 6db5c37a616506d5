#include "rpc/frame.h"

#include <gtest/gtest.h>

#include <vector>

namespace waybill {
namespace {

std::string EncodeFrame(std::string_view payload) {
  std::string frame;
  AppendValue(frame, SealFrameHeader({.kind = FrameKind::kRequest}, payload));
  return frame.append(payload);
}

Status DecodeStream(std::string_view stream, size_t chunk_size,
                    std::vector<std::string>& payloads) {
  FrameDecoder decoder;
  for (size_t offset = 0; offset < stream.size(); offset += chunk_size) {
    const std::string chunk(stream.substr(offset, chunk_size));
    RETURN_IF_ERROR(decoder.DecodeFrames(chunk, [&](const FrameHeader&, std::string_view payload) {
      payloads.emplace_back(payload);
      return OkStatus();
    }));
  }
  return decoder.HasPartialFrame() ? absl::UnavailableError("partial frame") : OkStatus();
}

TEST(FrameTest, DecodesTheSameFramesForEveryChunkSize) {
  const std::vector<std::string> expected = {"", "a", std::string(200, 'b'), "", "last", ""};
  std::string stream;
  for (const std::string& payload : expected) stream += EncodeFrame(payload);
  for (size_t chunk_size = 1; chunk_size <= stream.size(); ++chunk_size) {
    std::vector<std::string> payloads;
    ASSERT_TRUE(DecodeStream(stream, chunk_size, payloads).ok()) << chunk_size;
    ASSERT_EQ(payloads, expected) << chunk_size;
  }
}

TEST(FrameTest, DoesNotCopyAWholeFrame) {
  const std::string frame = EncodeFrame("payload");
  const char* payload_address = nullptr;
  const auto store_address = [&](const FrameHeader&, std::string_view payload) {
    payload_address = payload.data();
    return OkStatus();
  };
  ASSERT_TRUE(FrameDecoder().DecodeFrames(frame, store_address).ok());
  EXPECT_EQ(payload_address, frame.data() + sizeof(FrameHeader));
}

TEST(FrameTest, RejectsEverySingleBitError) {
  const std::string frame = EncodeFrame("payload");
  for (size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    std::string corrupt_frame = frame;
    corrupt_frame[bit / 8] ^= char(1 << bit % 8);
    for (const size_t chunk_size : {size_t{1}, frame.size()}) {
      std::vector<std::string> payloads;
      ASSERT_EQ(DecodeStream(corrupt_frame, chunk_size, payloads).code(), StatusCode::kDataLoss);
      ASSERT_TRUE(payloads.empty());
    }
  }
}

TEST(FrameTest, RejectsAnOversizedFrameFromItsHeader) {
  const std::string frame = EncodeFrame(std::string(kMaxFramePayloadSize + 1, 'x'));
  std::vector<std::string> payloads;
  EXPECT_EQ(DecodeStream(frame.substr(0, sizeof(FrameHeader)), 1, payloads).code(),
            StatusCode::kOutOfRange);
}

}  // namespace
}  // namespace waybill
