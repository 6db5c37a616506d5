#include "cli/client/tie_keys.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

TieKeys ParseCsvKeys(std::string_view rows, const BatchOptions& options = {}) {
  BatchOptions csv_options = options;
  csv_options.format = BatchFormat::kCsv;
  return {fmt::format("shipment_id,event_time\n{}\n", rows), csv_options};
}

TEST(TieKeysTest, OverlapNeedsOneShipmentAndTimeInAnySpelling) {
  const TieKeys keys(R"({"shipment_id": 7, "event_time": "2026-03-05T13:18:00Z"})", {});
  EXPECT_TRUE(keys.MayOverlap(ParseCsvKeys("8,1772716680000\n7,1772716680000")));
  EXPECT_FALSE(keys.MayOverlap(ParseCsvKeys("8,1772716680000\n7,1772716680001")));
  const BatchOptions options{.time_zone = absl::FixedTimeZone(3600)};
  EXPECT_TRUE(keys.MayOverlap(ParseCsvKeys("7,2026-03-05T14:18:00", options)));
  EXPECT_FALSE(keys.MayOverlap(ParseCsvKeys("7,2026-03-05T13:18:00", options)));
}

TEST(TieKeysTest, BodyWithAnUnresolvedTimeOverlapsAnyOther) {
  const TieKeys keys = ParseCsvKeys("7,1772716680000");
  const TieKeys unresolved_keys = ParseCsvKeys("8,2026-03-05T14:18:00");
  EXPECT_TRUE(keys.MayOverlap(unresolved_keys));
  EXPECT_TRUE(unresolved_keys.MayOverlap(keys));
}

}  // namespace
}  // namespace waybill
