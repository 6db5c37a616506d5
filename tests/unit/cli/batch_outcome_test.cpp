#include "cli/client/batch_outcome.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace waybill {
namespace {

TEST(BatchOutcomeTest, CountsWhatFailedAttemptsHaveConfirmed) {
  BatchOutcome outcome(4);
  outcome.AddAttempt(
      HttpResponse{503, R"({"inserted":1,"duplicates":1,"token":"b","unsaved":[2,3]})"});
  outcome.AddAttempt(
      HttpResponse{503, R"({"inserted":2,"duplicates":0,"token":"a","unsaved":[1,3]})"});
  outcome.AddAttempt(HttpResponse{502, "Bad Gateway"});
  EXPECT_EQ(outcome.GetInsertedCount(), 2);
  EXPECT_EQ(outcome.GetDuplicateCount(), 1);
  EXPECT_EQ(outcome.GetToken(), "b");
  EXPECT_TRUE(outcome.HasUnconfirmedAttempt());

  outcome.AddAttempt(HttpResponse{200, R"({"inserted":3,"duplicates":1,"token":"c"})"});
  EXPECT_EQ(outcome.GetInsertedCount(), 3);
  EXPECT_EQ(outcome.GetDuplicateCount(), 1);
  EXPECT_EQ(outcome.GetError(), OkStatus());
}

TEST(BatchOutcomeTest, DeclaresTheDuplicatesThatAnAttemptMayHaveInserted) {
  const HttpResponse response{
      200, R"({"inserted":1,"duplicates":3,"uncertain_duplicates":2,"token":"a"})"};
  BatchOutcome outcome(4);
  outcome.AddAttempt(response);
  EXPECT_EQ(outcome.GetUncertainCount(), 2);

  BatchOutcome repeated_outcome(4);
  repeated_outcome.AddAttempt(HttpResponse{502, "Bad Gateway"});
  repeated_outcome.AddAttempt(response);
  EXPECT_EQ(repeated_outcome.GetUncertainCount(), 3);
}

TEST(BatchOutcomeTest, FailsIfAResponseOmitsRecords) {
  BatchOutcome outcome(3000);
  outcome.AddAttempt(HttpResponse{
      200, R"({"inserted":0,"duplicates":0,"token":"a","rejected":[{"line":1,"message":"x"}]})"});
  EXPECT_THAT(std::string(GetMessage(outcome.GetError())),
              testing::HasSubstr("accounts for 1 events, but the batch has 3000"));
}

}  // namespace
}  // namespace waybill
