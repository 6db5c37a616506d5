#include "http/handshake_priority.h"

#include <gtest/gtest.h>

#include "simulation/world/world.h"

namespace waybill {
namespace {

class HandshakePriorityTest : public testing::Test {
 protected:
  static constexpr std::string_view kHost = "10.0.0.1";

  void RecordHandshakes(int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      priority_.RecordUnusedHandshake(kHost);
      world_.RunFor(interval);
    }
  }

  World world_;
  HandshakePriority priority_{world_.AddProcess("node").GetRuntime().clock};
};

TEST_F(HandshakePriorityTest, HealthChecksAndABurstKeepTheNormalPriority) {
  RecordHandshakes(1000, 250ms);
  RecordHandshakes(20, 0s);
  EXPECT_FALSE(priority_.IsLow(kHost));
}

TEST_F(HandshakePriorityTest, FloodLowersThePriorityOfItsHostUntilShortlyAfterItsEnd) {
  RecordHandshakes(1000, 50ms);
  EXPECT_TRUE(priority_.IsLow(kHost));
  EXPECT_FALSE(priority_.IsLow("10.0.0.2"));
  world_.RunFor(6s);
  EXPECT_FALSE(priority_.IsLow(kHost));
}

}  // namespace
}  // namespace waybill
