#include "replica/state/log_history.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

proto::LogPosition MakePosition(LogIndex index, uint64_t history_id) {
  proto::LogPosition position;
  position.set_index(index);
  position.set_history_id(history_id);
  return position;
}

TEST(LogHistoryTest, TokenHasAHistoryIdBeforeTheListHasTheLastRun) {
  google::protobuf::RepeatedPtrField<proto::LogPosition> runs;
  *runs.Add() = MakePosition(10, 0xa);
  LogHistory history;
  history.UpdateRuns(runs);
  const auto find_token = [&](const proto::LogPosition& known_position) {
    const auto token = history.FindTokenPosition(25, known_position).value_or(MakePosition(0, 0));
    return std::pair<int, int>(token.index(), token.history_id());
  };
  EXPECT_EQ(find_token(MakePosition(30, 0xa)), std::pair(25, 0xa));
  EXPECT_EQ(find_token(MakePosition(30, 0xb)), std::pair(30, 0xb));
  EXPECT_FALSE(history.FindTokenPosition(25, MakePosition(20, 0xa)));
}

TEST(LogHistoryTest, FindsOnlyTheHistoryIdsThatAreCertain) {
  google::protobuf::RepeatedPtrField<proto::LogPosition> runs;
  *runs.Add() = MakePosition(10, 0xa);
  *runs.Add() = MakePosition(20, 0xb);
  LogHistory history;
  history.UpdateRuns(runs);
  runs.RemoveLast();
  history.UpdateRuns(runs);  // A delayed response.

  const proto::LogPosition position = MakePosition(30, 0xb);
  EXPECT_EQ(history.FindHistoryId(9, position), 0);
  EXPECT_EQ(history.FindHistoryId(10, position), 0xa);
  EXPECT_EQ(history.FindHistoryId(19, position), 0xa);
  EXPECT_EQ(history.FindHistoryId(20, position), 0xb);
  EXPECT_EQ(history.FindHistoryId(31, position), 0);

  // A takeover that the list lacks may have happened at any index from 21 to 30.
  const proto::LogPosition later_position = MakePosition(30, 0xc);
  EXPECT_EQ(history.FindHistoryId(19, later_position), 0xa);
  EXPECT_EQ(history.FindHistoryId(25, later_position), 0);
  EXPECT_EQ(history.FindHistoryId(30, later_position), 0xc);
}

TEST(LogHistoryTest, KeepsTheRunsBeforeAnOverlappingList) {
  LogHistory history;
  const auto update_runs = [&](const std::vector<proto::LogPosition>& runs) {
    history.UpdateRuns({runs.begin(), runs.end()});
  };
  update_runs({MakePosition(10, 0xa), MakePosition(20, 0xb)});
  update_runs({MakePosition(20, 0xb), MakePosition(30, 0xc)});
  EXPECT_EQ(history.ClassifyToken(MakePosition(15, 0xf), MakePosition(35, 0xc)),
            LogHistory::TokenState::kLost);
  // An unknown run may precede this list.
  update_runs({MakePosition(50, 0xe)});
  EXPECT_EQ(history.FindHistoryId(45, MakePosition(55, 0xe)), 0);
}

TEST(LogHistoryTest, TokenBeyondTheKnownIndexNeedsTheLastKnownRun) {
  using enum LogHistory::TokenState;
  google::protobuf::RepeatedPtrField<proto::LogPosition> runs;
  *runs.Add() = MakePosition(10, 0xa);
  *runs.Add() = MakePosition(20, 0xb);
  LogHistory history;
  const proto::LogPosition position = MakePosition(30, 0xb);
  EXPECT_EQ(history.ClassifyToken(MakePosition(25, 0xa), position), kUnknown);
  history.UpdateRuns(runs);

  EXPECT_EQ(history.ClassifyToken(MakePosition(40, 0xb), position), kValid);
  EXPECT_EQ(history.ClassifyToken(MakePosition(40, 0), position), kValid);
  EXPECT_EQ(history.ClassifyToken(MakePosition(40, 0xa), position), kLost);
  EXPECT_EQ(history.ClassifyToken(MakePosition(40, 0xc), position), kUnknown);
  EXPECT_EQ(history.ClassifyToken(MakePosition(40, 0xc), MakePosition(35, 0xc)), kValid);

  EXPECT_EQ(history.ClassifyToken(MakePosition(5, 0xc), position), kValid);
  EXPECT_EQ(history.ClassifyToken(MakePosition(15, 0xa), position), kValid);
  EXPECT_EQ(history.ClassifyToken(MakePosition(25, 0xa), position), kLost);
  EXPECT_EQ(history.ClassifyToken(MakePosition(25, 0xa), MakePosition(35, 0xc)), kLost);
}

}  // namespace
}  // namespace waybill
