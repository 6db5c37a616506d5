// The cluster tests cover the directories that etcd itself writes.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <filesystem>

#include "process/system.h"
#include "server/etcd_launcher/launch_plan.h"
#include "server/etcd_launcher/member_directory.h"
#include "support/temporary_directory.h"

namespace waybill {
namespace {

namespace fs = std::filesystem;
using etcd::DirectorySummary;
using etcd::MembershipChange;
using etcd::WalRecord;

class MemberDirectoryTest : public testing::Test {
 protected:
  MemberDirectoryTest() {
    fs::create_directories(path_ + "/member/wal");
    fs::create_directories(path_ + "/member/snap");
    WriteFile("snap/db", "");
    etcd::WalMetadata metadata;
    metadata.set_member_id(1);
    metadata.set_cluster_id(0xc1);
    AppendRecord(WalRecord::CHECKSUM, "");
    AppendRecord(WalRecord::METADATA, metadata.SerializeAsString());
    AppendRecord(WalRecord::SNAPSHOT, "");
    AppendChange(1, MembershipChange::ADD_VOTER, 1, R"({"peerURLs":["http://a:1"]})");
  }

  void AppendRecord(WalRecord::Type type, const std::string& data) {
    checksum_.process_bytes(data.data(), data.size());
    WalRecord record;
    record.set_type(type);
    record.set_checksum(checksum_.checksum());
    record.set_data(data);
    const std::string bytes = record.SerializeAsString();
    const uint64_t padding_size = -bytes.size() % 8;
    const uint64_t header = bytes.size() | (padding_size == 0 ? 0 : (0x80 | padding_size) << 56);
    log_.append(reinterpret_cast<const char*>(&header), sizeof header);
    log_ += bytes + std::string(padding_size, '\0');
  }
  void AppendEntry(uint64_t term, uint64_t index, const std::string& data = "",
                   etcd::RaftEntry::Type type = etcd::RaftEntry::NORMAL) {
    etcd::RaftEntry entry;
    entry.set_type(type);
    entry.set_term(term);
    entry.set_index(index);
    entry.set_data(data);
    AppendRecord(WalRecord::ENTRY, entry.SerializeAsString());
  }
  void AppendChange(uint64_t index, MembershipChange::Type type, uint64_t member_id,
                    const std::string& context = "") {
    MembershipChange change;
    change.set_type(type);
    change.set_member_id(member_id);
    change.set_context(context);
    AppendEntry(1, index, change.SerializeAsString(), etcd::RaftEntry::MEMBERSHIP_CHANGE);
  }
  void AppendCommit(uint64_t index) {
    etcd::HardState state;
    state.set_commit_index(index);
    AppendRecord(WalRecord::HARD_STATE, state.SerializeAsString());
  }

  void WriteFile(const std::string& name, std::string_view contents) {
    ASSERT_TRUE(ReplaceFile(path_ + "/member/" + name, contents, Durability::kPageCache).ok());
  }
  DirectorySummary ReadSummary(std::string_view log) {
    WriteFile("wal/1.wal", log);
    return ReadMemberDirectory(path_).value();
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath();
  std::string log_;
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> checksum_;
};

TEST_F(MemberDirectoryTest, IsEmptyUntilACommit) {
  EXPECT_EQ(ReadMemberDirectory(path_ + "/missing")->state(), DirectorySummary::EMPTY);
  EXPECT_EQ(ReadSummary(log_).state(), DirectorySummary::EMPTY);
  AppendCommit(1);
  const DirectorySummary summary = ReadSummary(log_);
  EXPECT_EQ(summary.state(), DirectorySummary::INTACT);
  EXPECT_EQ(summary.cluster_id(), 0xc1);
  EXPECT_EQ(summary.member_id(), 1);
}

TEST_F(MemberDirectoryTest, AppliesOnlyValidCommittedChanges) {
  AppendChange(2, MembershipChange::ADD_LEARNER, 2, R"({"peerURLs":["b"],"isLearner":true})");
  AppendChange(3, MembershipChange::ADD_LEARNER, 3, R"({"peerURLs":["c"],"isLearner":true})");
  AppendChange(4, MembershipChange::ADD_VOTER, 2, R"({"peerURLs":null,"isPromote":true})");
  AppendChange(5, MembershipChange::ADD_LEARNER, 4, R"({"peerURLs":["b"],"isLearner":true})");
  AppendChange(6, MembershipChange::REMOVE, 1);
  AppendCommit(5);
  DirectorySummary summary = ReadSummary(log_);
  EXPECT_EQ(summary.last_index(), 6);
  EXPECT_EQ(summary.members_size(), 2);
  EXPECT_EQ(CountVoters(summary.members()), 2);
  AppendCommit(6);
  summary = ReadSummary(log_);
  EXPECT_EQ(summary.members_size(), 1);
  EXPECT_THAT(summary.removed_member_ids(), testing::ElementsAre(1));
}

TEST_F(MemberDirectoryTest, LaterEntryReplacesTheTail) {
  AppendEntry(1, 2);
  AppendChange(3, MembershipChange::REMOVE, 1);
  AppendEntry(1, 4);
  AppendEntry(2, 2);
  AppendEntry(2, 3);
  AppendCommit(3);
  const DirectorySummary summary = ReadSummary(log_);
  EXPECT_EQ(std::pair(summary.last_term(), summary.last_index()), std::pair(2UL, 3UL));
  EXPECT_EQ(summary.members_size(), 1);
}

TEST_F(MemberDirectoryTest, OnlyAMoreAdvancedLogWithoutAPeersCommitConflicts) {
  AppendChange(2, MembershipChange::ADD_VOTER, 2, R"({"peerURLs":["http://b:1"]})");
  // Each character of entries is the data of one entry.
  const auto read_branch = [&](uint64_t term, std::string_view entries, uint64_t commit_index) {
    for (size_t offset = 0; offset < entries.size(); ++offset) {
      AppendEntry(offset + 1 < entries.size() ? 1 : term, 3 + offset, {entries[offset]});
    }
    AppendCommit(commit_index);
    WriteFile("wal/1.wal", log_);
    etcd::LogTail tail;
    EXPECT_TRUE(ReadMemberDirectory(path_, &tail).ok());
    return tail;
  };
  DirectorySummary peer = read_branch(2, "abcd", 4).directory();
  peer.set_member_id(2);
  const auto has_conflict = [&](const etcd::LogTail& tail) {
    LaunchInput input{.peer_url = "http://a:1"};
    input.peers["http://a:1"].directory = tail.directory();
    input.peers["http://b:1"].directory = peer;
    const ForkEvidence evidence = CompareLogs(input, tail, nullptr);
    EXPECT_EQ(evidence.conflicting_count + evidence.compatible_count, 1);
    return evidence.conflicting_count == 1;
  };
  EXPECT_FALSE(has_conflict(read_branch(1, "a", 2)));    // It lags.
  EXPECT_FALSE(has_conflict(read_branch(3, "abx", 2)));  // It replaces an uncommitted entry.
  EXPECT_TRUE(has_conflict(read_branch(3, "x", 2)));
  EXPECT_TRUE(has_conflict(read_branch(3, "axcde", 2)));
  peer.clear_commit_index();  // An earlier release.
  peer.clear_commit_checksum();
  EXPECT_FALSE(has_conflict(read_branch(3, "x", 2)));
}

TEST_F(MemberDirectoryTest, ChecksumContinuesInTheNextFile) {
  WriteFile("wal/0.wal", std::exchange(log_, ""));
  AppendRecord(WalRecord::CHECKSUM, "");
  AppendEntry(1, 2);
  AppendCommit(2);
  EXPECT_EQ(ReadSummary(log_).last_index(), 2);
}

TEST_F(MemberDirectoryTest, TornTailIsDropped) {
  AppendCommit(1);
  const size_t synced_size = log_.size();
  AppendEntry(1, 2, std::string(2000, 'x'));
  for (size_t size = synced_size; size < log_.size(); size += 7) {
    EXPECT_EQ(ReadSummary(log_.substr(0, size)).last_index(), 1);
  }
  log_.replace(1024, 512, 512, '\0');
  EXPECT_EQ(ReadSummary(log_).last_index(), 1);
}

TEST_F(MemberDirectoryTest, FlippedBitNeverAdvancesTheLog) {
  AppendEntry(1, 2, "payload");
  AppendCommit(2);
  for (size_t offset = 0; offset < log_.size(); ++offset) {
    std::string log = log_;
    log[offset] ^= 0x10;
    const DirectorySummary summary = ReadSummary(log);
    EXPECT_LE(summary.last_term(), 1);
    EXPECT_LE(summary.last_index(), 2);
  }
  log_[log_.find("payload")] ^= 1;
  EXPECT_EQ(ReadSummary(log_).state(), DirectorySummary::DAMAGED);
}

TEST_F(MemberDirectoryTest, MissingDatabaseIsDamage) {
  AppendCommit(1);
  fs::remove(path_ + "/member/snap/db");
  EXPECT_THAT(ReadSummary(log_).damage(), testing::HasSubstr("db is missing"));
}

TEST_F(MemberDirectoryTest, ArchiveKeepsOnlyTheLastDirectory) {
  ASSERT_TRUE(ArchiveMemberDirectory(path_).ok());
  ASSERT_TRUE(ArchiveMemberDirectory(path_).ok());
  EXPECT_TRUE(fs::exists(path_ + "/previous-member/snap/db"));
  fs::create_directories(path_ + "/member/second");
  ASSERT_TRUE(ArchiveMemberDirectory(path_).ok());
  EXPECT_FALSE(fs::exists(path_ + "/member"));
  EXPECT_FALSE(fs::exists(path_ + "/previous-member/snap"));
  EXPECT_TRUE(fs::exists(path_ + "/previous-member/second"));
}

}  // namespace
}  // namespace waybill
