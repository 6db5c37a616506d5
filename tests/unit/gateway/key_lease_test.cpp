#include "gateway/auth/key_lease.h"

#include <gmock/gmock.h>

namespace waybill {
namespace {

constexpr TimePoint kNever = TimePoint::min();
constexpr TimePoint kStartTime(100s);

// One shard, with a replica on each of node_ids.
Topology MakeTopology(std::initializer_list<NodeId> node_ids) {
  proto::Topology message;
  proto::Shard& shard = *message.add_shards();
  for (const NodeId id : node_ids) shard.add_replicas()->set_node_id(id);
  return Topology(message);
}

TEST(KeyLeaseTest, ExpiresAfterTheLastAnswerOfACoordinator) {
  const KeyLease lease;
  EXPECT_FALSE(lease.CheckIsValid(kNever, kStartTime).ok());
  EXPECT_TRUE(lease.CheckIsValid(kStartTime, kStartTime + kKeyLeaseDuration).ok());
  EXPECT_FALSE(lease.CheckIsValid(kStartTime, kStartTime + kKeyLeaseDuration + 1ns).ok());
}

TEST(KeyLeaseTest, NeedsMoreThanHalfOfTheVoters) {
  KeyLease lease;
  lease.SetVoters(MakeTopology({1, 2, 3, 4}));
  for (const NodeId id : {1, 2, 2, 9}) lease.RecordAnswer(id, kStartTime);
  EXPECT_THAT(lease.CheckIsValid(kNever, kStartTime).ToString(),
              testing::HasSubstr("only 2 of the 4 nodes"));
  lease.RecordAnswer(3, kStartTime);
  EXPECT_TRUE(lease.CheckIsValid(kNever, kStartTime).ok());
}

TEST(KeyLeaseTest, ExpiresAfterTheOldestAnswerOfTheMajority) {
  KeyLease lease;
  lease.SetVoters(MakeTopology({1, 2, 3}));
  lease.RecordAnswer(1, kStartTime);
  lease.SetVoters(MakeTopology({1, 2, 3}));
  lease.RecordAnswer(2, kStartTime + 5s);
  lease.RecordAnswer(2, kStartTime - 5s);
  EXPECT_TRUE(lease.CheckIsValid(kNever, kStartTime + kKeyLeaseDuration).ok());
  EXPECT_FALSE(lease.CheckIsValid(kNever, kStartTime + kKeyLeaseDuration + 1ns).ok());
}

}  // namespace
}  // namespace waybill
