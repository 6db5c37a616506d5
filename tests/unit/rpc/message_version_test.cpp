#include <gtest/gtest.h>

#include <memory>

#include "unit/rpc/rpc_fixture.h"

namespace waybill {
namespace {

// Answers every request as a binary with only message version 1 and no methods would.
struct OutdatedServer final : ConnectionHandler {
  void HandleData(std::string_view bytes) override {
    const auto refuse_request = [this](FrameHeader header, std::string_view /*payload*/) {
      header.message_version = 1;
      header.kind = FrameKind::kError;
      header.code = uint8_t(StatusCode::kUnimplemented);
      SendFrame(*connection, header, "unsupported");
      return OkStatus();
    };
    EXPECT_EQ(decoder.DecodeFrames(bytes, refuse_request), OkStatus());
  }
  void HandleClose(const Status& /*cause*/) override {}

  std::unique_ptr<Connection> connection;
  FrameDecoder decoder;
};

TEST_F(RpcTest, AServerBelowTheClusterVersionIsUnavailable) {
  server_.reset();
  OutdatedServer server;
  const auto listener = server_process_.GetRuntime().network.Listen(
      kAddress, [&](std::unique_ptr<Connection> connection) {
        server.connection = std::move(connection);
        server.connection->SetHandler(&server);
      });
  ASSERT_TRUE(listener.ok());
  EXPECT_EQ(world_.RunTask(CallEcho()).status(), absl::UnimplementedError("unsupported"));
  client_.SetCluster(0xa, kMaxClusterVersion);
  EXPECT_EQ(world_.RunTask(CallEcho()).status(), absl::UnavailableError("unsupported"));
}

}  // namespace
}  // namespace waybill
