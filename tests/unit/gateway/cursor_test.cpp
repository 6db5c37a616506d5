#include "gateway/cursor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "event/event_renderer.h"

namespace waybill {
namespace {

using testing::HasSubstr;

TEST(TokenTest, SortsAsItsIndexAndParsesBack) {
  EXPECT_TRUE(rc::check([](ClusterId cluster_id, LogIndex first, LogIndex second) {
    RC_ASSERT((FormatToken(cluster_id, first) < FormatToken(cluster_id, second)) ==
              (first < second));
    RC_ASSERT(ParseToken(FormatToken(cluster_id, first), cluster_id)->index() == first);
  }));
}

TEST(TokenTest, HistoryIdParsesBackAndKeepsTheOrderOfIndexes) {
  const std::string token = FormatToken(1, 5, 0xff);
  EXPECT_EQ(ParseToken(token, 1)->index(), 5);
  EXPECT_EQ(ParseToken(token, 1)->history_id(), 0xff);
  EXPECT_LT(FormatToken(1, 4), token);
  EXPECT_LT(token, FormatToken(1, 6));
  EXPECT_LT(token, FormatToken(1, 6, 1));
  EXPECT_FALSE(ParseToken(token + "0", 1).ok());
}

TEST(TokenTest, RefusesMalformedAndForeignTokens) {
  const std::string token = FormatToken(1, 2);
  for (const std::string& text :
       {std::string(), token + "0", token.substr(1), "x" + token.substr(1)}) {
    EXPECT_THAT(GetMessage(ParseToken(text, 1).status()), HasSubstr("malformed"));
  }
  EXPECT_THAT(GetMessage(ParseToken(token, 3).status()),
              HasSubstr("cluster 0000000000000001, but this is cluster 0000000000000003"));
}

TEST(CursorTest, BindsATimelineCursorToItsShipmentAndOrder) {
  std::string row;
  AppendRow({.shipment_id = "a", .time_us = -5}, row);
  const std::string cursor = FormatTimelineCursor(RowView(row.data()), 0, true);
  EXPECT_EQ(ParseTimelineCursor(cursor, "a", true).value().time_us(), -5);
  EXPECT_FALSE(ParseTimelineCursor(cursor, "b", true).ok());
  EXPECT_FALSE(ParseTimelineCursor(cursor, "a", false).ok());
  EXPECT_FALSE(ParseTimelineCursor(cursor + "0", "a", true).ok());
  EXPECT_FALSE(ParseExportCursor(cursor).ok());
}

TEST(CursorTest, RefusesMalformedExportCursors) {
  const std::string start = "e1" + std::string(48, '0');
  EXPECT_EQ(ParseExportCursor(start + "4a").value().shipment_id, "J");
  for (const std::string& id : {std::string(), std::string("4"), std::string("4x"),
                                std::string(2 * kMaxShipmentIdSize + 2, '4')}) {
    EXPECT_FALSE(ParseExportCursor(start + id).ok()) << id;
  }
}

TEST(CursorTest, ExportPositionAgreesWithRowOrder) {
  EXPECT_TRUE(rc::check([] {
    const auto generate_row = [] {
      std::string row;
      AppendRow({.shipment_id = *rc::gen::element("a", "\"é"),
                 .time_us = *rc::gen::inRange(-1, 2),
                 .presence_mask = GetStringFieldBit(0),
                 .strings = {*rc::gen::element("x", "y", "z")}},
                row);
      return row;
    };
    const std::string last_bytes = generate_row();
    const std::string other_bytes = generate_row();
    const RowView last(last_bytes.data());
    const RowView other(other_bytes.data());
    std::string line;
    AppendEventJson(last, line);
    const ExportPosition position = ParseExportCursor(ComputeExportCursor(line).value()).value();
    RC_ASSERT(position.Precedes(other) == (last < other));
    const std::string preceding_row = position.MakePrecedingRow();
    RC_ASSERT(bool(RowView(preceding_row.data()) < last));
  }));
}

}  // namespace
}  // namespace waybill
