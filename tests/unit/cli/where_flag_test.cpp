#include "cli/client/where_flag.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

using Flags = std::vector<std::string>;

TEST(WhereFlagTest, TypesEachValueByItsField) {
  EXPECT_EQ(FormatWhereJson({}).value(), "{}");
  EXPECT_EQ(FormatWhereJson(Flags{"customer_id=7", "weight_kg==7", "dock=7,true,x"}).value(),
            R"({"customer_id":["7"],"dock":["7",7,"true",true,"x"],"weight_kg":[7]})");
}

TEST(WhereFlagTest, CombinesValuesAndBounds) {
  EXPECT_EQ(FormatWhereJson(Flags{R"(city = a\,"b", c\=d,)"}).value(),
            R"({"city":["a,\"b\"","c=d",null]})");
  EXPECT_EQ(FormatWhereJson(Flags{"x>=1", "x<2.5", "city>1", "city<=b"}).value(),
            R"({"city":{"gt":"1","lte":"b"},"x":{"gte":1,"lt":2.5}})");
  EXPECT_EQ(FormatWhereJson(Flags{"x>=A07", "x<2026-03-05"}).value(),
            R"({"x":{"gte":"A07","lt":"2026-03-05"}})");
  EXPECT_EQ(FormatWhereJson(Flags{R"({"x":[1]})"}).value(), R"({"x":[1]})");
}

TEST(WhereFlagTest, NegatesAListOfValues) {
  EXPECT_EQ(FormatWhereJson(Flags{"status != lost,", "x!=7"}).value(),
            R"({"status":{"ne":["lost",null]},"x":{"ne":["7",7]}})");
  EXPECT_FALSE(FormatWhereJson(Flags{"x!=7", "x>1"}).ok());
  EXPECT_FALSE(FormatWhereJson(Flags{"x=1", "x!=7"}).ok());
}

TEST(WhereFlagTest, SendsAnIdWithAHugeExponentOnlyAsAString) {
  EXPECT_EQ(FormatWhereJson(Flags{"ref=53e1234567890"}).value(), R"({"ref":["53e1234567890"]})");
}

TEST(WhereFlagTest, RefusesABoundWithAnOperatorOrQuotes) {
  for (const char* const text :
       {"x>=10,x<20", "x>=10 AND y=2", "x>'10'", "x>\"10\"", "10<x<20", "city>a,city<b"}) {
    EXPECT_EQ(FormatWhereJson(Flags{text}).status().code(), StatusCode::kInvalidArgument) << text;
  }
  EXPECT_EQ(FormatWhereJson(Flags{"city>O'Hare"}).value(), R"({"city":{"gt":"O'Hare"}})");
}

TEST(WhereFlagTest, RefusesEveryUnescapedOperatorLeadingQuoteAndUnknownEscape) {
  for (const char* const text :
       {"status=lost,dock=", "status=lost&dock=7", "status=lost;dock=7", "status=lost dock==7",
        "status='lost'", R"(status=lost, "found")", R"(path=C:\temp)", R"(path=a\)", "city>a,b",
        "dock>05", "dock<=-007"}) {
    EXPECT_EQ(FormatWhereJson(Flags{text}).status().code(), StatusCode::kInvalidArgument) << text;
  }
  EXPECT_EQ(FormatWhereJson(Flags{R"(a=YQ\=\=,\'x',C:\\t, \ y z\ )", R"(b>a\,b)", "c=05"}).value(),
            R"({"a":["YQ==","'x'","C:\\t"," y z "],"b":{"gt":"a,b"},"c":["05"]})");
}

TEST(WhereFlagTest, RefusesWhiteSpaceThatMayBelongToAValue) {
  for (const char* const text :
       {"shipment_id=P1 ", "shipment_id = P1 ", "shipment_id=P1 ,P2", "shipment_id=P1\r",
        R"(shipment_id=P1\  )", "shipment_id= P1", "note= ", "city>a "}) {
    const Status status = FormatWhereJson(Flags{text}).status();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument) << text;
    EXPECT_NE(GetMessage(status).find("a backslash before each space"), std::string::npos) << text;
  }
  EXPECT_EQ(FormatWhereJson(Flags{R"(shipment_id=P1\ ,\ P2)"}).value(),
            R"({"shipment_id":["P1 "," P2"]})");
}

TEST(WhereFlagTest, IgnoresWhiteSpaceAroundAnOperatorAndAfterAComma) {
  EXPECT_EQ(FormatWhereJson(Flags{"a = b", "c=d e, f", "g = ", "x >= 1", "x< 2"}).value(),
            R"({"a":["b"],"c":["d e","f"],"g":[null],"x":{"gte":1,"lt":2}})");
}

TEST(WhereFlagTest, RefusesWhatItCannotExpress) {
  for (const Flags& flags :
       {Flags{"status"}, Flags{"status!lost"}, Flags{"status<>lost"}, Flags{"=1"}, Flags{"x=>5"},
        Flags{"x=<5"}, Flags{"x=1", "x=2"}, Flags{"x>=.5"}, Flags{"x>0,5"}, Flags{"x>=1 000"},
        Flags{"x>=1'000"}, Flags{"x>=1_000"}, Flags{"x=1", "x>0"}, Flags{"{}", "x=1"},
        Flags{R"({},"limit":1)"}}) {
    EXPECT_EQ(FormatWhereJson(flags).status().code(), StatusCode::kInvalidArgument) << flags[0];
  }
}

}  // namespace
}  // namespace waybill
