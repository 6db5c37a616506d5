#include "gateway/json/settings_json.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace waybill {
namespace {

using testing::HasSubstr;

StatusOr<proto::Settings> ParseSetting(std::string_view name, std::string text) {
  Parameters parameters(kSettingNames);
  RETURN_IF_ERROR(parameters.AddValue(name, std::move(text)));
  return ParseSettings(parameters);
}

std::string GetErrorMessage(std::string_view name, std::string text) {
  const Status status = ParseSetting(name, std::move(text)).status();
  EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
  return std::string(GetMessage(status));
}

TEST(SettingsJsonTest, ReadsAndPrintsRatesExactly) {
  struct Case {
    std::string input;
    uint64_t bytes_per_second;
    std::string output;
  };
  for (const auto& [input, bytes_per_second, output] : std::vector<Case>{
           {"100MB/s", 100'000'000, "100MB/s"},
           {"100 MiB/s", 104'857'600, "100MiB/s"},
           {"1.5GB", 1'500'000'000, "1500MB/s"},
           {"2kB/s", 2000, "2KB/s"},
           {"2048", 2048, "2KiB/s"},
           {"12345B/s", 12345, "12345B/s"},
       }) {
    const proto::Settings settings = ParseSetting("max_transfer_rate", input).value();
    EXPECT_EQ(settings.max_transfer_bytes_per_second(), bytes_per_second) << input;
    EXPECT_EQ(RenderSettings(settings).at("max_transfer_rate"), output);
    EXPECT_EQ(ParseSetting("min_transfer_rate", output)->min_transfer_bytes_per_second(),
              bytes_per_second);
  }
}

TEST(SettingsJsonTest, SetsOnlyTheGivenField) {
  EXPECT_EQ(ParseSetting("rebuild_delay", "1h30m")->ShortDebugString(),
            "rebuild_delay_ms: 5400000");
  EXPECT_EQ(ParseSetting("max_concurrent_seeds", "7")->ShortDebugString(),
            "max_concurrent_seeds: 7");
  EXPECT_EQ(ParseSetting("maintenance_mode", "on")->ShortDebugString(),
            "is_maintenance_mode: true");
  EXPECT_EQ(ParseSetting("maintenance_mode", "false")->ShortDebugString(),
            "is_maintenance_mode: false");
}

TEST(SettingsJsonTest, PrintsTheDefaults) {
  EXPECT_EQ(RenderSettings({}).at("rebuild_delay"), "30m");
  EXPECT_EQ(RenderSettings({}).at("maintenance_mode"), false);
}

TEST(SettingsJsonTest, NamesTheCauseOfABadValue) {
  for (const char* text : {"", "fast", "100Mb/s", "100/s", "-1MB/s", "nan", "inf", "1e30GB/s"}) {
    EXPECT_THAT(GetErrorMessage("max_transfer_rate", text), HasSubstr("expected a rate")) << text;
  }
  for (const char* text : {"", "30", "2d", "-5m", "inf"}) {
    EXPECT_THAT(GetErrorMessage("rebuild_delay", text), HasSubstr("with a unit")) << text;
  }
  EXPECT_THAT(GetErrorMessage("min_transfer_rate", "100"), HasSubstr("must be from"));
  EXPECT_THAT(GetErrorMessage("rebuild_delay", "1s"), HasSubstr("must be from"));
  EXPECT_THAT(GetErrorMessage("max_concurrent_seeds", "0"), HasSubstr("from 1 to"));
  EXPECT_THAT(GetErrorMessage("maintenance_mode", "maybe"), HasSubstr("false, true"));
}

}  // namespace
}  // namespace waybill
