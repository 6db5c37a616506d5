// Runs against real etcd processes.
#include "coordinator/log/etcd_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "common/bytes.h"
#include "common/hash.h"
#include "etcd/etcd_client.h"
#include "proto/etcd.pb.h"
#include "runtime/event_loop.h"
#include "support/etcd_cluster.h"

namespace waybill {
namespace {

// Only a hang should exceed it.
constexpr Duration kTestTimeout = 60s;

std::string MakeRecord(LogIndex index) { return fmt::format("record {}", index); }

class EtcdLogTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(loop_.RunTask(WaitForLeader())); }

  Task<bool> WaitForLeader() {
    const TimePoint deadline = clock_.GetTime() + kTestTimeout;
    while (clock_.GetTime() < deadline) {
      if ((co_await log_.ReadCheckpoint()).ok()) co_return true;
    }
    co_return false;
  }

  // One attempt times out after 600 ms, which a slow sync can exceed. No other error is retried.
  auto CallWithRetries(auto make_call) {
    const TimePoint deadline = clock_.GetTime() + kTestTimeout;
    while (true) {
      auto result = loop_.RunTask(make_call());
      const bool is_timeout = GetMessage(result.status()).starts_with("etcd did not complete");
      if (!is_timeout || clock_.GetTime() >= deadline) return std::move(result).value();
    }
  }
  Checkpoint ReadCheckpoint() {
    return CallWithRetries([&] { return log_.ReadCheckpoint(); });
  }
  std::vector<StoredRecord> ReadRecords(LogIndex first_index) {
    return CallWithRetries([&] { return log_.ReadRecords(first_index); });
  }
  AppendResult SendAppend(const LogAppend& append) {
    return CallWithRetries([&] { return log_.Append(append); });
  }

  LogAppend MakeAppend(std::vector<CheckpointPage> pages = {}) const {
    return {head_, head_.index + 1, MakeRecord(head_.index + 1), std::move(pages)};
  }

  // Retries until the outcome is known, as a coordinator does.
  Task<> AppendRecord(LogAppend append) {
    const LogHead expected_head{append.index, ComputeChecksum(append.record)};
    const TimePoint deadline = clock_.GetTime() + kTestTimeout;
    for (int attempt_count = 0; clock_.GetTime() < deadline; ++attempt_count) {
      const StatusOr<AppendResult> result = co_await log_.Append(append);
      if (!result.ok()) continue;
      EXPECT_TRUE(result->is_appended || attempt_count > 0);
      EXPECT_EQ(result->head, expected_head);
      head_ = result->head;
      co_return;
    }
    ADD_FAILURE() << "record " << append.index << " was not appended";
  }

  void AppendRecords(int count) {
    for (; count > 0 && !HasFailure(); --count) loop_.RunTask(AppendRecord(MakeAppend()));
  }

  // Reads up to head_, which a lagging member may take a while to reach.
  void ExpectRecordsFrom(LogIndex first_index) {
    const TimePoint deadline = clock_.GetTime() + kTestTimeout;
    for (LogIndex index = first_index; index <= head_.index;) {
      ASSERT_LT(clock_.GetTime(), deadline);
      for (const StoredRecord& record :
           loop_.RunTask(log_.ReadRecords(index)).value_or(std::vector<StoredRecord>())) {
        ASSERT_EQ(record.index, index);
        ASSERT_EQ(record.bytes, MakeRecord(index++));
      }
    }
  }

  Task<> AppendPageUpdates(int page_count) {
    while (!HasFailure()) {
      const std::string value = std::to_string(head_.index + 1);
      co_await AppendRecord(
          MakeAppend({{"000", value}, {fmt::format("{:03}", page_count - 1), value}}));
    }
  }

  EtcdCluster cluster_;
  EventLoop loop_;
  Clock& clock_ = loop_.GetRuntime().clock;
  EtcdLog log_{loop_.GetRuntime(), cluster_.GetEndpoints()};
  LogHead head_;
};

TEST_F(EtcdLogTest, AppendsOnlyAtTheExpectedHead) {
  EXPECT_EQ(ReadCheckpoint().head, LogHead{});
  EXPECT_TRUE(ReadRecords(1).empty());
  const AppendResult early = SendAppend({{1, 1}, 2, "early"});
  EXPECT_FALSE(early.is_appended);
  EXPECT_EQ(early.head, LogHead{});

  AppendRecords(1);
  const LogAppend repeated = MakeAppend();
  AppendRecords(1);
  const LogHead forked_head{head_.index, head_.record_checksum + 1};
  for (LogAppend append : {LogAppend{{}, 1, "new log"}, repeated, {forked_head, 3, "fork"}}) {
    append.pages = {{"key", "value"}};
    const AppendResult result = SendAppend(append);
    EXPECT_FALSE(result.is_appended);
    EXPECT_EQ(result.head, head_);
  }
  EXPECT_TRUE(ReadCheckpoint().pages.empty());
  ExpectRecordsFrom(1);
}

TEST_F(EtcdLogTest, ReadsInBoundedStepsAndTrims) {
  const LogIndex first_index = LogIndex{3} << kEpochShift;
  loop_.RunTask(AppendRecord({{}, first_index, MakeRecord(first_index)}));
  AppendRecords(100);
  ExpectRecordsFrom(first_index);
  EXPECT_LT(ReadRecords(0).size(), 100);

  LogAppend append = MakeAppend();
  append.trim_before = first_index + 90;
  loop_.RunTask(AppendRecord(append));
  ExpectRecordsFrom(append.trim_before);
  EXPECT_EQ(ReadRecords(0).at(0).index, append.trim_before);
}

TEST_F(EtcdLogTest, StoresAndDeletesBinaryPagesUpToTheAppendLimits) {
  std::map<std::string, std::string> expected_pages;
  for (int round = 0; round < 6; ++round) {
    LogAppend append = MakeAppend();
    const size_t value_size =
        (LogAppend::kMaxByteCount - append.record.size()) / LogAppend::kMaxPageCount - 3;
    for (size_t index = 0; index < LogAppend::kMaxPageCount; ++index) {
      const std::string key = {char(255 - round), char(index), '\0'};
      append.pages.push_back({key, expected_pages[key] = std::string(value_size, char(index))});
    }
    loop_.RunTask(AppendRecord(append));
  }
  loop_.RunTask(AppendRecord(MakeAppend({{expected_pages.begin()->first, ""}})));
  expected_pages.erase(expected_pages.begin());

  const Checkpoint checkpoint = ReadCheckpoint();
  EXPECT_EQ(checkpoint.head, head_);
  EXPECT_EQ(checkpoint.pages.size(), expected_pages.size());
  for (const auto& [key, value] : checkpoint.pages) ASSERT_TRUE(expected_pages.at(key) == value);
}

TEST_F(EtcdLogTest, ReadsEveryPageOfARangeThatItDivides) {
  std::map<std::string, std::string> expected_pages;
  std::mt19937_64 random(1);
  for (int round = 0; round < 60; ++round) {
    LogAppend append = MakeAppend();
    for (size_t index = 0; index < LogAppend::kMaxPageCount; ++index) {
      const std::string suffix =
          index % 4 == 0 ? std::string(index / 4 + 1, '\xff') : std::to_string(index);
      const std::string key = fmt::format("shard/{}/{}", 7 * round, suffix);
      // Some values compress, and some do not.
      std::string& value = expected_pages[key] = key;
      while (value.size() < 10 * index) AppendValue(value, index % 2 == 0 ? random() : 0);
      append.pages.push_back({key, value});
    }
    loop_.RunTask(AppendRecord(append));
  }
  const Checkpoint checkpoint = ReadCheckpoint();
  EXPECT_TRUE(std::ranges::equal(checkpoint.pages, expected_pages, [](auto& page, auto& expected) {
    return page.key == expected.first && page.value == expected.second;
  }));
}

TEST_F(EtcdLogTest, DeletesThePagesWithAPrefix) {
  loop_.RunTask(AppendRecord(MakeAppend({{"s/1/0", "a"}, {"s/1/99", "b"}, {"s/10/0", "c"}})));
  loop_.RunTask(AppendRecord(MakeAppend({{"s/1/", ""}, {"s/11/0", "d"}})));
  const Checkpoint checkpoint = ReadCheckpoint();
  ASSERT_EQ(checkpoint.pages.size(), 2);
  EXPECT_EQ(checkpoint.pages[0].key, "s/10/0");
  EXPECT_EQ(checkpoint.pages[1].key, "s/11/0");
}

TEST_F(EtcdLogTest, ReadsACheckpointAtOneRevisionDuringAppends) {
  constexpr int kPageCount = 200;
  for (int index = 0; index < kPageCount; ++index) {
    loop_.RunTask(AppendRecord(MakeAppend({{fmt::format("{:03}", index), "initial"}})));
  }
  TaskScope appender;
  appender.Spawn(AppendPageUpdates(kPageCount));
  while (head_.index < kPageCount + 100 && !HasFailure()) {
    const Checkpoint checkpoint = ReadCheckpoint();
    if (checkpoint.head.index == kPageCount) continue;
    ASSERT_EQ(checkpoint.pages.size(), kPageCount);
    ASSERT_EQ(checkpoint.pages.front().value, std::to_string(checkpoint.head.index));
    ASSERT_EQ(checkpoint.pages.back().value, std::to_string(checkpoint.head.index));
  }
}

TEST_F(EtcdLogTest, SurvivesKillingEachMember) {
  for (size_t index = 0; index < EtcdCluster::kMemberCount; ++index) {
    AppendRecords(10);
    cluster_.KillMember(index);
    AppendRecords(10);
    ExpectRecordsFrom(1);
    cluster_.StartMember(index);
  }
}

TEST_F(EtcdLogTest, SurvivesPausingEachMember) {
  for (size_t index = 0; index < EtcdCluster::kMemberCount; ++index) {
    AppendRecords(10);
    cluster_.PauseMember(index);
    AppendRecords(10);
    ExpectRecordsFrom(1);
    cluster_.ResumeMember(index);
  }
}

Task<> ResumeMembersAfter(Clock& clock, Duration delay, EtcdCluster& cluster) {
  co_await SleepFor(clock, delay);
  for (size_t index = 0; index < EtcdCluster::kMemberCount; ++index) cluster.ResumeMember(index);
}

// Every member receives the transaction, and only one copy passes the guard. AppendRecord checks
// that the call reports success whichever copy is answered first.
TEST_F(EtcdLogTest, RecognizesItsOwnWriteAmongHedgedAttempts) {
  for (int round = 0; round < 15; ++round) {
    AppendRecords(5);
    for (size_t index = 0; index < EtcdCluster::kMemberCount; ++index) cluster_.PauseMember(index);
    TaskScope scope;
    scope.Spawn(ResumeMembersAfter(clock_, 180ms, cluster_));
    AppendRecords(1);
  }
  ExpectRecordsFrom(1);
}

TEST_F(EtcdLogTest, FailsWithoutAQuorumAndRecovers) {
  AppendRecords(3);
  cluster_.KillMember(0);
  cluster_.KillMember(1);
  const Status status = loop_.RunTask(log_.Append(MakeAppend())).status();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);

  cluster_.StartMember(1);
  ASSERT_TRUE(loop_.RunTask(WaitForLeader()));
  const StatusOr<AppendResult> settled = loop_.RunTask(log_.Append(MakeAppend()));
  ASSERT_TRUE(settled.ok()) << settled.status();
  EXPECT_EQ(settled->head.index, 4);
  head_ = settled->head;
  ExpectRecordsFrom(1);
}

TEST_F(EtcdLogTest, CompactsOnlyTheHistoryBeyondTheRetention) {
  internal::EtcdClient client(loop_.GetRuntime(), cluster_.GetEndpoints());
  AdaptiveTimeout timeout(kTestTimeout, kTestTimeout);
  etcd::RangeRequest request;
  request.set_key("waybill/v1/head");
  request.set_revision(2);  // The first write.
  etcd::RangeResponse response;
  const auto append_and_read_history = [&](Duration retention, const auto& should_continue) {
    EtcdLog log(loop_.GetRuntime(), cluster_.GetEndpoints(), {20ms, retention});
    Status status;
    while (status.ok() && should_continue()) {
      const StatusOr<AppendResult> result = loop_.RunTask(log.Append(MakeAppend()));
      if (!result.ok()) continue;
      head_ = result->head;
      status =
          loop_.RunTask(client.CallMethod("/etcdserverpb.KV/Range", request, response, timeout));
    }
    return status;
  };

  EXPECT_TRUE(append_and_read_history(1h, [&] { return head_.index < 100; }).ok());
  const TimePoint deadline = clock_.GetTime() + kTestTimeout;
  const Status status = append_and_read_history(100ms, [&] { return clock_.GetTime() < deadline; });
  EXPECT_THAT(status.ToString(), testing::HasSubstr("compacted"));
  ExpectRecordsFrom(1);
}

TEST(EtcdLogWithoutServerTest, NamesTheEndpointInItsError) {
  const ReservedPort port;
  EventLoop loop;
  EtcdLog log(loop.GetRuntime(), {port.GetAddress()});
  const Status status = loop.RunTask(log.ReadRecords(1)).status();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_THAT(status.ToString(), testing::HasSubstr(port.GetAddress()));
}

TEST(AdaptiveTimeoutTest, FollowsTheLatencyWithinItsBounds) {
  AdaptiveTimeout timeout(600ms, 4800ms);
  const TimePoint now = TimePoint() + 60s;
  timeout.RecordAnswer(now - 3ms, now);
  EXPECT_EQ(timeout.GetHedgeDelay(now), 50ms);
  timeout.RecordTimeout(now - 600ms, now);
  EXPECT_GE(timeout.GetTimeout(now), 1200ms);
  timeout.RecordTimeout(now - 2400ms, now);
  EXPECT_EQ(timeout.GetTimeout(now), 4800ms);
  for (int count = 0; count < 50; ++count) timeout.RecordAnswer(now - 3ms, now);
  EXPECT_EQ(timeout.GetTimeout(now), 600ms);
  timeout.RecordAnswer(now - 100ms, now);
  EXPECT_GE(timeout.GetHedgeDelay(now), 200ms);
  EXPECT_LT(timeout.GetHedgeDelay(now), 250ms);
  EXPECT_EQ(timeout.GetTimeout(now + LatencyEstimate::kLifetime), 600ms);
}

}  // namespace
}  // namespace waybill
