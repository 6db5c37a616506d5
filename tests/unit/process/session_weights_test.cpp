#include "process/session_weights.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

TEST(SessionWeightsTest, WeightFollowsTheShareOfTheProcesses) {
  EXPECT_EQ(ComputeSessionNice(150, 150, 32), 0);
  EXPECT_EQ(ComputeSessionNice(149, 150, 32), 0);
  EXPECT_EQ(ComputeSessionNice(75, 150, 32), 3);
  EXPECT_EQ(ComputeSessionNice(15, 150, 32), 10);
}

TEST(SessionWeightsTest, SingleProcessWeighsAsOneCompetingThread) {
  EXPECT_EQ(ComputeSessionNice(1, 150, 4), 9);
  EXPECT_EQ(ComputeSessionNice(1, 150, 32), 19);
  EXPECT_EQ(ComputeSessionNice(1, 500, 256), 19);
}

}  // namespace
}  // namespace waybill
