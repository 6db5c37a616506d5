#include <gmock/gmock.h>

#include "support/encoded_text.h"
#include "unit/event/batch_listing.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class CompressedBatchTest : public testing::TestWithParam<ContentEncoding> {
 protected:
  static std::string Compress(std::string_view text) { return CompressText(text, GetParam()); }
  static StatusOr<ParsedBatch> ParseBody(std::string_view body) {
    return ParseBatch(body, {.encoding = GetParam()});
  }
  // Returns count members or frames that each hold 1 MiB of one character.
  static std::string CompressRun(char character, size_t count) {
    const std::string member = Compress(std::string(kMiB, character));
    std::string body;
    for (size_t index = 0; index < count; ++index) body += member;
    return body;
  }
  static std::string MakeLines(int count) {
    std::string text;
    for (int index = 0; index < count; ++index) {
      text += MakeEvent(std::to_string(index), std::string(index % 500, 'x')) + "\n";
    }
    return text;
  }
};

TEST_P(CompressedBatchTest, StepsGiveTheRowsOfThePlainText) {
  const std::string text = MakeLines(30'000);
  const std::string body = Compress(text);
  BatchParser parser(body, {.encoding = GetParam()});
  size_t step_count = 1;
  for (; !parser.ParseStep().value(); ++step_count) {
    EXPECT_LT(parser.EstimateMemorySize(), 2 * text.size());
  }
  EXPECT_GE(step_count, text.size() / BatchParser::kStepSize);
  EXPECT_TRUE(parser.TakeBatch().rows == ParseBatch(text).value().rows);
  EXPECT_THAT(ListIds(ParseBody(body + Compress("{}"))), ElementsAre(StartsWith("line 30001: ")));
}

TEST_P(CompressedBatchTest, LimitAppliesAfterDecompression) {
  EXPECT_THAT(ListIds(ParseBody(CompressRun(' ', 64))), ElementsAre());
  EXPECT_EQ(ParseBody(CompressRun(' ', 64) + Compress(" ")).status().code(),
            StatusCode::kOutOfRange);
}

TEST_P(CompressedBatchTest, BombIsRefusedInConstantMemory) {
  for (const BatchFormat format : {BatchFormat::kNdjson, BatchFormat::kJson, BatchFormat::kCsv}) {
    const std::string body = CompressRun('\0', 10'000);
    BatchParser parser(body, {.format = format, .encoding = GetParam()});
    StatusOr<bool> is_complete = false;
    while (!is_complete.value_or(true)) {
      ASSERT_LT(parser.EstimateMemorySize(), 12 * kMiB);
      is_complete = parser.ParseStep();
    }
    EXPECT_EQ(is_complete.status().code(), StatusCode::kOutOfRange) << is_complete.status();
  }
}

TEST_P(CompressedBatchTest, DamageNeverGivesOtherEventsOrBlamesAnEvent) {
  const std::string text = MakeLines(20);
  const std::string body = Compress(text);
  for (size_t index = 0; index < body.size(); ++index) {
    EXPECT_THAT(ListIds(ParseBody(body.substr(0, index))), ElementsAre(HasSubstr("truncated")));
    std::string damaged_body = body;
    damaged_body[index] ^= 0x10;
    const auto batch = ParseBody(damaged_body);
    if (batch.ok()) {
      EXPECT_EQ(batch->rows, ParseBatch(text).value().rows);
    } else {
      EXPECT_THAT(GetMessage(batch.status()), testing::ContainsRegex("gzip data|zstd (data|win)"));
    }
  }
}

TEST_P(CompressedBatchTest, NamesAMissingOrWrongContentEncoding) {
  EXPECT_THAT(ListIds(ParseBatch(Compress(MakeEvent("a")))),
              ElementsAre(HasSubstr("add the header Content-Encoding")));
  EXPECT_THAT(ListIds(ParseBody(MakeEvent("a"))), ElementsAre(StartsWith("invalid ")));
}

INSTANTIATE_TEST_SUITE_P(Encodings, CompressedBatchTest,
                         testing::Values(ContentEncoding::kGzip, ContentEncoding::kZstd));

TEST(GzipBatchTest, RefusesADistanceBeyondTheStart) {
  using namespace std::string_view_literals;
  constexpr auto kBody =
      "\x1f\x8b\x08\0\0\0\0\0\0\0\x4b\x04\x9e\x9e\x9e\x9e\x9e\x9e\0\x43\xbe\xb7\xe8\1\0\0\0"sv;
  EXPECT_THAT(ListIds(ParseBatch(kBody, {.encoding = ContentEncoding::kGzip})),
              ElementsAre("invalid gzip data: a block is damaged"));
}

TEST(ZstdBatchTest, LimitsTheWindow) {
  const BatchOptions options{.encoding = ContentEncoding::kZstd};
  EXPECT_THAT(ListIds(ParseBatch(CompressZstd(MakeEvent("a"), 23), options)), ElementsAre("a"));
  const Status status = ParseBatch(CompressZstd(MakeEvent("a"), 24), options).status();
  EXPECT_EQ(status.code(), StatusCode::kOutOfRange);
  EXPECT_THAT(GetMessage(status), HasSubstr("window exceeds the limit of 8388608 bytes"));
  // An empty frame of format 0.7 with a 128 MiB window.
  EXPECT_THAT(ListIds(ParseBatch({"\x27\xb5\x2f\xfd\0\x88\xc0\0\0", 9}, options)),
              ElementsAre("invalid zstd data: Unknown frame descriptor"));
}

}  // namespace
}  // namespace waybill
