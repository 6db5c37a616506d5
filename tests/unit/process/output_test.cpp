#include "process/output.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

TEST(OutputTest, KeepsPrintableText) {
  EXPECT_EQ(EscapeText("Köln \U0001f4e6 \"a\\b\""), "Köln \U0001f4e6 \"a\\b\"");
}

TEST(OutputTest, EscapesControlCharacters) {
  EXPECT_EQ(EscapeText(std::string("\x1b[2J\n\0\x7f", 7)), R"(\u001b[2J\u000a\u0000\u007f)");
  EXPECT_EQ(EscapeText("\xc2\x9b"), R"(\u009b)");
  const std::string right_to_left_override = {'\xe2', '\x80', '\xae'};
  EXPECT_EQ(EscapeText(right_to_left_override), R"(\u202e)");
}

TEST(OutputTest, EscapesInvalidUtf8WithoutHidingTheNextByte) {
  EXPECT_EQ(EscapeText("\x9b"), R"(\x9b)");
  EXPECT_EQ(EscapeText("\xe2\n"), R"(\xe2\u000a)");
  EXPECT_EQ(EscapeText("\xf0\x9f"), R"(\xf0\x9f)");
}

TEST(OutputTest, AlignsColumnsByEscapedCodePoints) {
  EXPECT_EQ(FormatTable({{"A", "B"}, {"Köln", "1"}, {"\t", "2"}}),
            "A       B\n"
            "Köln    1\n"
            "\\u0009  2\n");
}

TEST(OutputTest, FormatsByteCounts) {
  EXPECT_EQ(FormatByteCount(1023), "1023 B");
  EXPECT_EQ(FormatByteCount(1536), "1.5 KiB");
  EXPECT_EQ(FormatByteCount(UINT64_MAX), "16.0 EiB");
}

TEST(OutputTest, UsesTheSingularOnlyForOne) {
  EXPECT_EQ(FormatCount(0, "event"), "0 events");
  EXPECT_EQ(FormatCount(1, "event"), "1 event");
  EXPECT_EQ(FormatCount(2, "event"), "2 events");
}

TEST(OutputTest, QuotesCsvCellsAndDisarmsFormulas) {
  EXPECT_EQ(FormatCsvRow({"a", std::nullopt, "", "b,\"c\"", "d\ne"}),
            "a,,\"\",\"b,\"\"c\"\"\",\"d\ne\"\r\n");
  EXPECT_EQ(FormatCsvRow({"=1+1", "+1", "-1+1", "@A1", " =1", "\tx", "a;=1", "a-b", "-1.5"}),
            "'=1+1,'+1,'-1+1,'@A1,' =1,\"'\tx\",\"a;=1\",a-b,-1.5\r\n");
  EXPECT_EQ(FormatCsvRow({std::nullopt}), "\"\"\r\n");
  EXPECT_EQ(FormatCsvRow({" a", "b ", "c d"}), "\" a\",\"b \",c d\r\n");
}

}  // namespace
}  // namespace waybill
