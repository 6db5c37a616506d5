// The files that each release has written stay readable. See tests/cluster/write_golden_files.py.
#include <gtest/gtest.h>

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "manifest/cluster_state.h"
#include "runtime/posix_file_system.h"
#include "storage/data_directory.h"
#include "storage/file_operations.h"
#include "storage/manifest_journal.h"
#include "storage/store_recovery.h"
#include "storage/stored_topology.h"
#include "support/temporary_directory.h"

namespace waybill {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kEventCount = 74;

class GoldenFilesTest : public testing::TestWithParam<ClusterVersion> {
 protected:
  GoldenFilesTest() { fs::copy(golden_path_ / "data", data_path_, fs::copy_options::recursive); }

  // In the order of their names.
  std::vector<std::string> ReadFiles(const fs::path& directory) {
    const std::set<fs::path> paths(fs::directory_iterator(golden_path_ / directory), {});
    std::vector<std::string> files;
    files.reserve(paths.size());
    for (const fs::path& path : paths)
      files.push_back(ReadFileContents(file_system_, path).value());
    return files;
  }
  RecoveredJournal ReadJournal() {
    return ReadManifestJournals(file_system_, data_path_).value().at(0);
  }
  RecoveredStore ReadStore() {
    return RecoverStore(file_system_, data_path_, ReadJournal().identity.cluster_id, {}, 0,
                        /*replaces_unreadable_files=*/false)
        .value();
  }

  PosixFileSystem file_system_;
  const TemporaryDirectory temporary_directory_;
  const std::string data_path_ = temporary_directory_.GetPath();
  const fs::path golden_path_ = fs::path(WAYBILL_GOLDEN_DIRECTORY) / std::to_string(GetParam());
};

TEST_P(GoldenFilesTest, TheIdentityAndTheTopologyOpen) {
  const auto identity = DataDirectory::Open(file_system_, data_path_).value()->GetIdentity();
  const proto::StoredTopology stored = ReadStoredTopology(file_system_, data_path_).value();
  EXPECT_EQ(identity.value().node_name, "node-0");
  EXPECT_EQ(stored.topology().cluster_id(), identity.value().cluster_id);
  EXPECT_EQ(stored.topology().cluster_version(), GetParam());
  EXPECT_EQ(stored.intact_ranges_size(), 1);
}

TEST_P(GoldenFilesTest, ThePartFilesAndTheSegmentsHoldEveryEntryOfTheJournal) {
  std::vector<std::shared_ptr<const Part>> parts;
  for (const std::string& bytes : ReadFiles("data/parts")) {
    parts.push_back(Part::OpenFromMemory(bytes).value());
  }
  for (const RecoveredSegment& segment : ReadStore().segments) {
    EXPECT_TRUE(segment.rejected_records.empty());
    for (const RecoveredRecord& record : segment.parts) parts.push_back(record.part);
  }
  const Manifest manifest = ReadJournal().manifest;
  uint64_t row_count = 0;
  for (const auto& part : parts) {
    EXPECT_EQ(part->VerifyRows(), OkStatus());
    const ManifestEntry* const entry = manifest.FindEntry(part->GetInfo().id);
    if (entry != nullptr && entry->part == part->GetInfo()) row_count += entry->part.row_count;
  }
  EXPECT_EQ(row_count, kEventCount);
}

TEST_P(GoldenFilesTest, TheQuarantineRecordOpens) {
  EXPECT_TRUE(
      ReadStore().quarantine_entries.at(0).record.cause.detail.starts_with("the file stray"));
}

TEST_P(GoldenFilesTest, TheCheckpointAndTheLogRecordsGiveTheManifestOfTheJournal) {
  ClusterStateLoader loader(/*retained_edits_per_shard=*/8);
  for (const std::string& bytes : ReadFiles("pages")) {
    proto::StatePage page;
    ASSERT_TRUE(page.ParseFromString(bytes.substr(0, bytes.size() - sizeof(uint64_t))));
    ASSERT_EQ(loader.AddPage(page), OkStatus());
  }
  const std::vector<std::string> records = ReadFiles("records");
  const LogIndex head_index = DecodeRecord(records.back()).value().index();
  ClusterState state = std::move(loader).FinishLoading(head_index).value();
  for (const std::string& bytes : records) {
    if (DecodeRecord(bytes).value().index() <= state.GetIndex()) continue;
    ASSERT_EQ(state.ApplyRecord(bytes), OkStatus());
  }
  EXPECT_FALSE(state.IsRestoring());
  EXPECT_TRUE(state.FindShard(1)->GetManifest().GetEntries() ==
              ReadJournal().manifest.GetEntries());
}

INSTANTIATE_TEST_SUITE_P(Releases, GoldenFilesTest,
                         testing::Range(kMinClusterVersion, kMaxClusterVersion + 1));

}  // namespace
}  // namespace waybill
