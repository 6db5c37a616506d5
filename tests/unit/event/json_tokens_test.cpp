#include <gtest/gtest.h>

#include <string>

#include "event/event_parser.h"
#include "event/event_renderer.h"

namespace waybill {
namespace {

TEST(JsonTokensTest, EventsHaveTheirExtraKeysInByteOrder) {
  const std::string event =
      R"({"shipment_id":"a","event_time":"2026-03-05T10:00:00.000000Z","a\n":1,"a#":"x y",)"
      R"("list":[{"b":{},"b c":[]},1.5,[]],"price":1,"price eur":2,"price\"":3,"priceA":4})";
  std::string row;
  ASSERT_EQ(EventParser().ParseEvent(event, row), OkStatus());
  std::string rendered_event;
  AppendEventJson(RowView(row.data()), rendered_event);
  EXPECT_EQ(rendered_event, event);
}

}  // namespace
}  // namespace waybill
