#include "recovery/epoch_writer.h"

#include <gmock/gmock.h>

#include "manifest/cluster_state.h"
#include "manifest/placement.h"
#include "recovery/cluster_survey.h"
#include "unit/manifest/request_factory.h"

namespace waybill {
namespace {

TEST(EpochWriterTest, LogIsFrozenUntilTheLastRecord) {
  ClusterSurvey survey;
  ASSERT_EQ(survey.AddTopology(PlanTopology(MakeInitRequest(2, 3)).value()), OkStatus());
  EpochWriter writer(survey.MakeRecoveredTopology(7), 1, "first:1");
  ClusterState state(0, GetFirstIndex(7));
  ASSERT_EQ(state.ApplyRecord(writer.MakeFirstRecord()), OkStatus());
  uint64_t serial = 0;
  for (const ShardId shard_id : {2, 2, 1}) {
    const HashRange range = FromProto(survey.GetTopology().shards(int(shard_id) - 1).hash_range());
    std::vector<ManifestEntry> entries(EpochWriter::kMaxEntriesPerRecord);
    for (ManifestEntry& entry : entries) {
      entry = MakeEntry({.id = {kFirstLogIndex, ++serial}, .hash_range = range, .row_count = 1});
    }
    ASSERT_EQ(state.ApplyRecord(writer.MakeEntryRecord(shard_id, entries)), OkStatus());
    EXPECT_THAT(state.GetFreezeReason(), testing::HasSubstr("waybill recover"));
  }
  ASSERT_EQ(state.ApplyRecord(writer.MakeLastRecord()), OkStatus());
  EXPECT_EQ(state.GetFreezeReason(), "");
  EXPECT_EQ(state.GetRecordChecksum(), writer.GetHead().record_checksum());
  EXPECT_EQ(state.FindShard(2)->GetTotals().row_count, 2 * EpochWriter::kMaxEntriesPerRecord);
}

}  // namespace
}  // namespace waybill
