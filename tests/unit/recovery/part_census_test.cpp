#include "recovery/part_census.h"

#include <gmock/gmock.h>

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr HashRange kLowerHalf{0, UINT64_MAX / 2};
constexpr HashRange kUpperHalf{kLowerHalf.last + 1, UINT64_MAX};

ManifestEntry MakeTestEntry(uint64_t serial, VersionRange insert_versions) {
  return {.part = {.id = {1, serial}, .time_range = {10, 20}, .row_count = 1, .byte_count = 100},
          .insert_versions = insert_versions};
}

std::vector<uint64_t> ListSerials(const std::map<PartId, PartInfo>& parts) {
  std::vector<uint64_t> serials;
  serials.reserve(parts.size());
  for (const auto& [id, part] : parts) serials.push_back(id.serial);
  return serials;
}

// Part 3 is the merge of the inserts 1 and 2, at version 3.
class PartCensusTest : public testing::Test {
 protected:
  void AddReplica(LogIndex version, const std::vector<ManifestEntry>& entries,
                  const std::vector<ManifestEntry>& files = {}, HashRange range = {}) {
    proto::SurveyReplicaResponse& replica = replicas_.emplace_back();
    proto::SurveyedJournal& journal = *replica.add_journals();
    ToProto(range, journal.mutable_hash_range());
    journal.mutable_manifest()->set_version(version);
    for (const auto& entry : entries) ToProto(entry, journal.mutable_manifest()->add_entries());
    for (const ManifestEntry& entry : files) {
      proto::PartFile& file = *replica.add_files();
      ToProto(entry.part.id, file.mutable_id());
      file.set_byte_count(entry.part.byte_count);
    }
  }

  PartAccount AccountForParts(const std::vector<uint64_t>& verified_serials,
                              int64_t cutoff_us = kNoCutoff) {
    PartCensus census({}, cutoff_us, replicas_);
    proto::VerifyCopiesResponse copies;
    for (const uint64_t serial : verified_serials)
      ToProto(PartId{1, serial}, copies.add_other_ids());
    census.AddVerifiedCopies(copies);
    return census.AccountForParts();
  }

  const ManifestEntry first_ = MakeTestEntry(1, {1, 1});
  const ManifestEntry second_ = MakeTestEntry(2, {2, 2});
  const ManifestEntry merged_ = MakeTestEntry(3, {1, 2});
  std::vector<proto::SurveyReplicaResponse> replicas_;
};

TEST_F(PartCensusTest, TrustsOnlyTheFilesThatEveryReplicaHas) {
  AddReplica(2, {first_, second_}, {first_, second_});
  EXPECT_THAT(PartCensus({}, kNoCutoff, replicas_).ListUnverifiedParts(),
              ElementsAre(first_.part, second_.part));
  AddReplica(1, {first_}, {first_});
  const PartCensus census({}, kNoCutoff, replicas_);
  EXPECT_THAT(census.ListUnverifiedParts(), ElementsAre(second_.part));
  EXPECT_EQ(census.ListIntactFiles().front().files_size(), 1);
}

TEST_F(PartCensusTest, JournalFromBeforeTheLastInsertIsNoSubstitute) {
  AddReplica(1, {first_});
  AddReplica(3, {merged_});
  const PartAccount account = AccountForParts({1});
  EXPECT_THAT(ListSerials(account.lost_parts), ElementsAre(3));
  EXPECT_THAT(account.incomplete_replica_indexes, ElementsAre(1));
  EXPECT_THAT(AccountForParts({1}, /*cutoff_us=*/21).lost_parts, IsEmpty());
}

TEST_F(PartCensusTest, InputsSubstituteForAMergeOnlyIfAllAreIntact) {
  AddReplica(2, {first_, second_});
  AddReplica(3, {merged_});
  EXPECT_THAT(AccountForParts({1, 2}).lost_parts, IsEmpty());
  EXPECT_THAT(ListSerials(AccountForParts({1, 2}).needed_parts), ElementsAre(1, 2));
  EXPECT_THAT(ListSerials(AccountForParts({2}).lost_parts), ElementsAre(3));
}

TEST_F(PartCensusTest, PartsOfAnOlderJournalMayBeMissing) {
  AddReplica(2, {first_, second_});
  AddReplica(3, {merged_}, {}, kLowerHalf);
  EXPECT_THAT(ListSerials(AccountForParts({3}).lost_parts), ElementsAre(1, 2));
  AddReplica(3, {merged_}, {}, kUpperHalf);
  EXPECT_THAT(AccountForParts({3}).lost_parts, IsEmpty());
}

TEST_F(PartCensusTest, UnlistedPartCountsOnlyIfItMayHaveHadTwoHolders) {
  AddReplica(1, {});
  AddReplica(1, {});
  ToProto(second_, replicas_[0].add_unlisted_parts());
  EXPECT_THAT(AccountForParts({2}).needed_parts, IsEmpty());
  EXPECT_THAT(AccountForParts({}).damaged_unlisted_parts, IsEmpty());
  const PartCensus census({}, kNoCutoff, replicas_, /*absent_count=*/1);
  EXPECT_THAT(census.AccountForParts().damaged_unlisted_parts, ElementsAre(Pair(PartId{1, 2}, 0)));

  ToProto(second_.part.id, replicas_[1].add_undescribed_parts());
  EXPECT_THAT(ListSerials(AccountForParts({2}).needed_parts), ElementsAre(2));
  EXPECT_THAT(AccountForParts({}).damaged_unlisted_parts, ElementsAre(Pair(PartId{1, 2}, 0)));
  EXPECT_THAT(AccountForParts({}, /*cutoff_us=*/21).damaged_unlisted_parts, IsEmpty());

  AddReplica(3, {merged_});
  ToProto(second_.part.id, replicas_[2].mutable_journals(0)->add_retired_parts());
  EXPECT_THAT(AccountForParts({3}).damaged_unlisted_parts, IsEmpty());
}

TEST_F(PartCensusTest, AbsentReplicaIsNoHolderIfAJournalListsTheLastInsertOfEachCoordinator) {
  AddReplica(1, {first_}, {first_});
  AddReplica(1, {first_}, {first_});
  ToProto(second_, replicas_[0].add_unlisted_parts());
  const auto make_log = [](const ManifestEntry& last_insert, bool is_confirmed = true) {
    proto::InspectLogResponse log;
    ToProto(HashRange(), log.mutable_topology()->add_shards()->mutable_hash_range());
    if (is_confirmed) log.add_confirmed_shard_ids(0);
    ToProto(last_insert, log.add_last_inserts());
    return log;
  };
  const auto is_loss_reported = [&](const std::vector<proto::InspectLogResponse>& logs) {
    PartCensus census({}, kNoCutoff, replicas_, /*absent_count=*/1);
    census.ApplyCoordinatorStates(logs);
    return !census.AccountForParts().damaged_unlisted_parts.empty();
  };
  EXPECT_FALSE(is_loss_reported({make_log(first_), make_log(first_)}));
  EXPECT_TRUE(is_loss_reported({}));
  EXPECT_TRUE(is_loss_reported({make_log(first_), make_log(second_)}));
  EXPECT_TRUE(is_loss_reported({make_log(first_, /*is_confirmed=*/false)}));
  const ManifestEntry forked_insert = MakeTestEntry(4, {1, 1});
  EXPECT_TRUE(is_loss_reported({make_log(first_), make_log(forked_insert)}));
  proto::InspectLogResponse stored_inserts = make_log(second_);
  stored_inserts.clear_topology();
  EXPECT_TRUE(is_loss_reported({make_log(first_), stored_inserts}));
}

TEST_F(PartCensusTest, PendingPartNeedsACopyUnlessItsLossIsAccepted) {
  AddReplica(3, {});
  proto::ManifestSnapshot& manifest = *replicas_[0].mutable_journals(0)->mutable_manifest();
  ToProto(first_, manifest.add_pending_parts());
  EXPECT_THAT(ListSerials(AccountForParts({1}).needed_parts), ElementsAre(1));
  EXPECT_THAT(ListSerials(AccountForParts({}).lost_parts), ElementsAre(1));
  ToProto(first_, manifest.add_losses());
  EXPECT_THAT(AccountForParts({}).lost_parts, IsEmpty());
}

TEST_F(PartCensusTest, AcceptedLossIsKeptAndExcusesNoOtherPendingPart) {
  const ManifestEntry lost = MakeTestEntry(1, {0, 0});
  for (const LogIndex version : {3, 4}) {
    AddReplica(version, {});
    proto::ManifestSnapshot& manifest = *replicas_.back().mutable_journals(0)->mutable_manifest();
    ToProto(lost, manifest.add_losses());
    ToProto(MakeTestEntry(2, {0, 0}), manifest.add_pending_parts());
  }
  EXPECT_THAT(PartCensus({}, kNoCutoff, replicas_).ListAcceptedLosses(), ElementsAre(lost));
  EXPECT_THAT(ListSerials(AccountForParts({}).lost_parts), ElementsAre(2));
}

TEST_F(PartCensusTest, PendingPartOfTheLogCountsUnlessAJournalIsNewer) {
  AddReplica(3, {});
  proto::InspectLogResponse log;
  ToProto(first_, log.add_pending_parts());
  PartCensus census({}, kNoCutoff, replicas_);
  log.set_state_index(2);
  census.AddPendingParts(log);
  EXPECT_THAT(census.AccountForParts().lost_parts, IsEmpty());
  log.set_state_index(3);
  census.AddPendingParts(log);
  EXPECT_THAT(ListSerials(census.AccountForParts().lost_parts), ElementsAre(1));
}

}  // namespace
}  // namespace waybill
