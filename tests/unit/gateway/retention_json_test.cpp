#include "gateway/json/retention_json.h"

#include <gmock/gmock.h>

namespace waybill {
namespace {

using testing::HasSubstr;

TEST(RetentionDurationTest, AcceptsTheUsualSpellings) {
  const std::vector<std::pair<std::string, std::string>> cases = {{"30d", "30d"},
                                                                  {" 30 Days ", "30d"},
                                                                  {"720h", "30d"},
                                                                  {"1d12h", "36h"},
                                                                  {"1 day 90 minutes", "1530min"},
                                                                  {"2w", "14d"},
                                                                  {"7y", "2555d"},
                                                                  {"90s", "90s"},
                                                                  {"100y", "36500d"},
                                                                  {"OFF", "off"}};
  for (const auto& [text, expected] : cases) {
    EXPECT_EQ(FormatRetentionDuration(ParseRetentionDuration(text).value()), expected) << text;
  }
}

TEST(RetentionDurationTest, RefusesAmbiguousAndInvalidTexts) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"3m", "minutes as min"},
      {"3M", "minutes as min"},
      {"3 months", "in days"},
      {"1h30m", "minutes as min"},
      {"30", "with a unit"},
      {"0", "with a unit"},
      {"", "with a unit"},
      {"d", "with a unit"},
      {"-1d", "with a unit"},
      {"1.5d", "whole number"},
      {"3 0d", "with a unit"},
      {"30dd", "with a unit"},
      {"5ms", "with a unit"},
      {"0d", "1s to 36500d"},
      {"101y", "1s to 36500d"},
      {"100y1s", "1s to 36500d"},
      {"99999999999999999999d", "1s to 36500d"}};
  for (const auto& [text, expected] : cases) {
    const Status status = ParseRetentionDuration(text).status();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument) << text;
    EXPECT_THAT(status.ToString(), HasSubstr(expected)) << text;
  }
}

}  // namespace
}  // namespace waybill
