#include <gtest/gtest.h>

#include "simulation/world/world.h"

namespace waybill {
namespace {

constexpr auto kAddress = "server:1";

struct RecordingEndpoint : ConnectionHandler {
  void Attach(std::unique_ptr<Connection> new_connection) {
    connection = std::move(new_connection);
    connection->SetHandler(this);
  }
  void HandleData(std::string_view bytes) override { received_bytes += bytes; }
  void HandleClose(const Status&) override { is_closed = true; }
  void HandleDrain() override { ++drain_count; }

  std::unique_ptr<Connection> connection;
  std::string received_bytes;
  bool is_closed = false;
  int drain_count = 0;
};

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    StartListener();
    client.Attach(client_process.GetRuntime().network.Connect(kAddress));
    world.RunFor(1s);
  }

  void StartListener() {
    listener =
        server_process.GetRuntime()
            .network.Listen(kAddress, [this](auto accepted) { server.Attach(std::move(accepted)); })
            .value();
  }

  World world;
  SimulatedProcess& client_process = world.AddProcess("client");
  SimulatedProcess& server_process = world.AddProcess("server");
  RecordingEndpoint client;
  RecordingEndpoint server;
  std::unique_ptr<Listener> listener;
};

TEST_F(SimulatedNetworkTest, DeliversBytesInOrderBeforeEndOfStream) {
  world.GetNetworkOptions() = {.long_latency_probability = 0.3, .fragmentation_probability = 0.8};
  std::string expected_bytes;
  for (int index = 0; index < 200; ++index) {
    world.RunFor(50us);
    expected_bytes += std::to_string(index);
    client.connection->SendBytes(std::to_string(index));
  }
  client.connection.reset();
  ASSERT_TRUE(world.RunUntil([&] { return server.is_closed; }));
  EXPECT_EQ(server.received_bytes, expected_bytes);
}

TEST_F(SimulatedNetworkTest, DisabledReadingCausesBackPressure) {
  world.GetNetworkOptions().socket_buffer_bytes = 100;
  server.connection->SetReadingEnabled(false);
  client.connection->SendBytes(std::string(1000, 'x'));
  world.RunFor(1s);
  EXPECT_EQ(client.connection->GetQueuedByteCount(), 900);
  EXPECT_TRUE(server.received_bytes.empty());
  server.connection->SetReadingEnabled(true);
  world.RunFor(1s);
  EXPECT_EQ(server.received_bytes.size(), 1000);
  EXPECT_EQ(client.drain_count, 1);
}

TEST_F(SimulatedNetworkTest, OneWayCutStallsOneDirectionUntilHealed) {
  World::CutOneWayLink(client_process, server_process);
  client.connection->SendBytes("request");
  server.connection->SendBytes("notice");
  world.RunFor(5s);
  EXPECT_EQ(client.received_bytes, "notice");
  EXPECT_EQ(server.received_bytes, "");
  world.HealAllLinks();
  world.RunFor(5s);
  EXPECT_EQ(server.received_bytes, "request");
}

TEST_F(SimulatedNetworkTest, CrashClosesStreamsAndRefusesNewOnes) {
  server_process.Crash();
  RecordingEndpoint second_client;
  second_client.Attach(client_process.GetRuntime().network.Connect(kAddress));
  world.RunFor(10ms);
  EXPECT_TRUE(client.is_closed);
  EXPECT_TRUE(second_client.is_closed);
  EXPECT_FALSE(server.is_closed);
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilRestart) {
  server_process.LosePower();
  client.connection->SendBytes("request");
  world.RunFor(5s);
  EXPECT_FALSE(client.is_closed);
  StartListener();
  world.RunFor(5s);
  EXPECT_TRUE(client.is_closed);
  EXPECT_EQ(server.received_bytes, "");
}

TEST_F(SimulatedNetworkTest, PauseHoldsBackDataTimersAndJobs) {
  Runtime& runtime = server_process.GetRuntime();
  int event_count = 0;
  runtime.clock.StartTimer(runtime.clock.GetTime() + 1ms, [&] { ++event_count; });
  const TimerId cancelled_timer = runtime.clock.StartTimer({}, [&] { ADD_FAILURE(); });
  runtime.workers.SubmitJob(Lane::kRead, [&] { ++event_count; }, [&] { ++event_count; });
  server_process.Pause();
  client.connection->SendBytes("request");
  world.RunFor(1s);
  EXPECT_EQ(event_count, 0);
  EXPECT_EQ(server.received_bytes, "");
  runtime.clock.CancelTimer(cancelled_timer);
  server_process.Resume();
  world.RunFor(1s);
  EXPECT_EQ(event_count, 3);
  EXPECT_EQ(server.received_bytes, "request");
}

}  // namespace
}  // namespace waybill
