#include "storage/manifest_journal.h"

#include <rapidcheck.h>

#include "storage/journal_format.h"
#include "unit/storage/store_fixture.h"

namespace waybill {
namespace {

using testing::ElementsAre;

constexpr JournalIdentity kIdentity{kTestClusterId, kTestShardId, /*replica_id=*/12};
constexpr const char* kJournalPath = "/data/manifests/12";

proto::LogPosition MakePosition(LogIndex index) {
  proto::LogPosition position;
  position.set_index(index);
  position.set_history_id(99);
  return position;
}

// Adds one part, and at every third version removes the previous one.
proto::ShardEdit MakeEdit(LogIndex version) {
  proto::ShardEdit edit;
  edit.set_version(version);
  edit.set_previous_version(version - 1);
  ToProto(ManifestEntry{.part = {.id = MakeTestPartId(version), .row_count = version}},
          edit.add_added());
  ToProto(MakeTestPartId(version), edit.mutable_head());
  if (version % 3 == 0) ToProto(MakeTestPartId(version - 1), edit.add_removed());
  return edit;
}

Manifest MakeManifest(LogIndex version) {
  Manifest manifest;
  for (LogIndex next = 1; next <= version; ++next) {
    WAYBILL_CHECK(manifest.ApplyEdit(MakeEdit(next)).ok());
  }
  return manifest;
}

bool IsJournalAtVersion(const RecoveredJournal& journal, LogIndex version) {
  const Manifest expected = MakeManifest(version);
  return journal.identity == kIdentity && journal.position.index() == version &&
         journal.manifest.GetVersion() == version &&
         journal.manifest.GetHead() == expected.GetHead() &&
         journal.manifest.GetEntries() == expected.GetEntries();
}

std::string EncodeSnapshot(LogIndex version, uint16_t format_version = kTestFormats.metadata) {
  return EncodeJournalSnapshot(kIdentity, format_version, MakeManifest(version),
                               MakePosition(version), {});
}

std::string EncodeEdit(LogIndex version, JournalIdentity identity = kIdentity,
                       uint16_t format_version = kTestFormats.metadata) {
  return EncodeJournalEdit(identity, format_version, MakeEdit(version), MakePosition(version));
}

TEST(JournalFormatTest, SnapshotRoundTripsWithArbitraryValues) {
  using Values = std::array<uint64_t, 6>;
  EXPECT_TRUE(rc::check([](const Values& header, const std::map<uint64_t, Values>& live_parts,
                           const std::set<uint64_t>& retired_serials) {
    proto::ManifestSnapshot snapshot;
    snapshot.set_version(header[0] | 1);
    snapshot.set_head_version(header[1]);
    ToProto(PartId{header[2], header[3]}, snapshot.mutable_head());
    Manifest::EntryMap entries;
    for (const auto& [serial, values] : live_parts) {
      const ManifestEntry entry{.part = {.id = {1, serial},
                                         .hash_range = {values[0], values[1]},
                                         .time_range = {int64_t(values[2]), int64_t(values[3])},
                                         .checksum = values[4]},
                                .visible_range = {values[0], values[5]}};
      ToProto(entries[entry.part.id] = entry, snapshot.add_entries());
    }
    std::vector<PartId> retired_parts;
    retired_parts.reserve(retired_serials.size());
    for (const uint64_t serial : retired_serials) retired_parts.push_back({2, serial});
    const JournalIdentity identity{header[4], ShardId(header[5]), ReplicaId(header[0])};

    const RecoveredJournal journal =
        DecodeJournal(EncodeJournalSnapshot(identity, kTestFormats.metadata, Manifest(snapshot),
                                            MakePosition(header[1]), retired_parts))
            .value();
    RC_ASSERT(journal.identity == identity && journal.position.index() == header[1]);
    RC_ASSERT(journal.manifest.GetVersion() == snapshot.version());
    RC_ASSERT(journal.manifest.GetHeadVersion() == header[1]);
    RC_ASSERT(journal.manifest.GetHead() == (PartId{header[2], header[3]}));
    RC_ASSERT(bool(journal.manifest.GetEntries() == entries));
    RC_ASSERT(bool(journal.retired_parts == retired_parts));
  }));
}

TEST(JournalFormatTest, DamageKeepsExactlyTheRecordsBeforeIt) {
  EXPECT_TRUE(rc::check([] {
    const auto first_version = *rc::gen::inRange<LogIndex>(0, 20);
    const auto last_version = first_version + *rc::gen::inRange<LogIndex>(0, 20);
    std::string bytes = EncodeSnapshot(first_version);
    std::vector<size_t> end_offsets = {bytes.size()};
    for (LogIndex version = first_version + 1; version <= last_version; ++version) {
      end_offsets.push_back(bytes.append(EncodeEdit(version)).size());
    }
    RC_ASSERT(IsJournalAtVersion(DecodeJournal(bytes).value(), last_version));

    const auto offset = *rc::gen::resize(100, rc::gen::inRange<size_t>(0, bytes.size()));
    if (*rc::gen::arbitrary<bool>()) {
      bytes.resize(offset);
    } else {
      bytes[offset] ^= *rc::gen::nonZero<char>();
    }
    const size_t intact_count = std::ranges::upper_bound(end_offsets, offset) - end_offsets.begin();
    const auto journal = DecodeJournal(bytes);
    if (intact_count == 0) {
      RC_ASSERT(absl::IsDataLoss(journal.status()));
    } else {
      RC_ASSERT(IsJournalAtVersion(journal.value(), first_version + intact_count - 1));
    }
  }));
}

TEST(JournalFormatTest, RejectsArbitraryBytes) {
  EXPECT_TRUE(rc::check([](const std::string& bytes) {
    RC_ASSERT(absl::IsDataLoss(DecodeJournal(bytes).status()));
  }));
}

TEST(JournalFormatTest, StopsAtVersionGapOrOtherIdentity) {
  EXPECT_TRUE(IsJournalAtVersion(DecodeJournal(EncodeSnapshot(1) + EncodeEdit(4)).value(), 1));
  EXPECT_TRUE(IsJournalAtVersion(
      DecodeJournal(EncodeSnapshot(1) + EncodeEdit(2, {kTestClusterId, 8, 13})).value(), 1));
}

TEST(JournalFormatTest, RefusesUnknownFormat) {
  const uint16_t newer = kMaxReadableFormats.metadata + 1;
  EXPECT_TRUE(absl::IsUnimplemented(DecodeJournal(EncodeSnapshot(1, newer)).status()));
  EXPECT_TRUE(absl::IsUnimplemented(
      DecodeJournal(EncodeSnapshot(1) + EncodeEdit(2, kIdentity, newer)).status()));
}

class JournalFixture : public StoreFixture {
 public:
  explicit JournalFixture(uint64_t seed = 1) : StoreFixture(seed) {
    journal.emplace(process.GetRuntime(), kTestDirectory, kIdentity, kTestFormats);
    process.SetCrashHandler([this] { journal.reset(); });
  }

  void RewriteJournal(const std::vector<PartId>& retired_parts = {}) {
    journal->Rewrite(manifest, MakePosition(manifest.GetVersion()), retired_parts);
  }
  void AppendEdits(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const proto::ShardEdit edit = MakeEdit(manifest.GetVersion() + 1);
      WAYBILL_CHECK(manifest.ApplyEdit(edit).ok());
      journal->AppendEdit(edit, MakePosition(edit.version()));
    }
  }
  std::vector<RecoveredJournal> ReadJournals() {
    return ReadManifestJournals(disk, kTestDirectory).value();
  }
  bool IsFileCurrent() { return IsJournalAtVersion(ReadJournals().at(0), manifest.GetVersion()); }

  Manifest manifest;
  std::optional<ManifestJournal> journal;
};

class ManifestJournalTest : public testing::Test, public JournalFixture {};

TEST_F(ManifestJournalTest, RecoversSnapshotEditsAndRetiredParts) {
  EXPECT_TRUE(ReadJournals().empty());
  EXPECT_TRUE(journal->NeedsRewrite());
  AppendEdits(4);
  RewriteJournal({MakeTestPartId(2)});
  EXPECT_FALSE(journal->NeedsRewrite());
  AppendEdits(3);
  world.RunFor(1s);
  EXPECT_TRUE(IsFileCurrent());
  EXPECT_THAT(ReadJournals().at(0).retired_parts,
              ElementsAre(MakeTestPartId(2), MakeTestPartId(5)));
}

TEST_F(ManifestJournalTest, BatchesEditsWithoutSync) {
  RewriteJournal();
  world.RunFor(1s);
  const uint64_t sync_count = disk.GetSyncCount();
  const uint64_t mutation_count = disk.GetMutationCount();
  for (int index = 0; index < 100; ++index) {
    AppendEdits(1);
    world.RunFor(10ms);
  }
  world.RunFor(1s);
  EXPECT_TRUE(IsFileCurrent());
  EXPECT_EQ(disk.GetSyncCount(), sync_count);
  EXPECT_EQ(disk.GetMutationCount() - mutation_count, 5);
}

TEST_F(ManifestJournalTest, RequestsRewriteWhenEditsOutgrowSnapshot) {
  RewriteJournal();
  for (int round = 0; round < 3; ++round) {
    world.RunFor(1s);
    const size_t snapshot_size = ReadFile(kJournalPath).size();
    while (!journal->NeedsRewrite()) AppendEdits(1);
    world.RunFor(1s);
    EXPECT_NEAR(ReadFile(kJournalPath).size() - snapshot_size, std::max(kMiB, snapshot_size), 200);
    AppendEdits(10'000);
    RewriteJournal();
  }
  EXPECT_GT(ReadFile(kJournalPath).size(), 2 * kMiB);
}

TEST_F(ManifestJournalTest, DropsEditsWhileDiskIsStalled) {
  RewriteJournal();
  world.RunFor(1s);
  AppendEdits(50'000);  // The world does not run, so no write completes.
  world.RunFor(1s);
  EXPECT_TRUE(journal->NeedsRewrite());
  EXPECT_TRUE(IsJournalAtVersion(ReadJournals().at(0), 0));
  RewriteJournal();
  world.RunFor(1s);
  EXPECT_TRUE(IsFileCurrent());
}

TEST_F(ManifestJournalTest, IgnoresFileWithDamagedSnapshot) {
  RewriteJournal();
  world.RunFor(1s);
  disk.CorruptByte(kJournalPath, 30);
  EXPECT_TRUE(ReadJournals().empty());
}

// Returns the version of the last snapshot that had time to become durable.
std::optional<LogIndex> RunJournalWorkload(JournalFixture& fixture) {
  std::optional<LogIndex> durable_version;
  for (int step = 0; step < 40; ++step) {
    const bool is_rewritten = fixture.journal->NeedsRewrite() || step % 12 == 0;
    const LogIndex version = fixture.manifest.GetVersion();
    if (is_rewritten) fixture.RewriteJournal();
    fixture.AppendEdits(5);
    fixture.world.RunFor(100ms);
    if (!fixture.journal) break;
    if (is_rewritten) durable_version = version;
  }
  return durable_version;
}

uint64_t CountWorkloadMutations() {
  JournalFixture fixture;
  RunJournalWorkload(fixture);
  return fixture.disk.GetMutationCount();
}

TEST(ManifestJournalFaultTest, PowerLossAtEveryMutationLosesOnlyUnsyncedEdits) {
  const uint64_t mutation_count = CountWorkloadMutations();
  ASSERT_GT(mutation_count, 30);
  for (uint64_t index = 0; index < mutation_count; ++index) {
    SCOPED_TRACE(index);
    JournalFixture fixture;
    fixture.process.ArmCrash(index, CrashKind::kPowerLoss);
    const std::optional<LogIndex> durable_version = RunJournalWorkload(fixture);
    ASSERT_EQ(fixture.process.GetCrashCount(), 1);
    const auto journals = fixture.ReadJournals();
    if (!durable_version && journals.empty()) continue;
    ASSERT_EQ(journals.size(), 1);
    EXPECT_GE(journals[0].manifest.GetVersion(), durable_version.value_or(0));
    EXPECT_TRUE(IsJournalAtVersion(journals[0], journals[0].manifest.GetVersion()));
  }
}

TEST(ManifestJournalFaultTest, RewriteRepairsErrorAtEveryMutation) {
  const uint64_t mutation_count = CountWorkloadMutations();
  for (uint64_t index = 0; index < mutation_count; ++index) {
    JournalFixture fixture;
    fixture.disk.FailMutation(index, absl::InternalError("injected"));
    RunJournalWorkload(fixture);
    fixture.world.RunFor(2s);
    if (fixture.journal->NeedsRewrite()) fixture.RewriteJournal();
    fixture.world.RunFor(2s);
    EXPECT_TRUE(fixture.IsFileCurrent()) << "mutation " << index;
  }
}

}  // namespace
}  // namespace waybill
