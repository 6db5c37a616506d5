#include "event/json_number.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <cstdlib>
#include <random>

namespace waybill {
namespace {

uint64_t ParseBitsWithStrtod(const std::string& text) {
  return std::bit_cast<uint64_t>(std::strtod(text.c_str(), nullptr));
}

TEST(JsonNumberTest, CanonicalNumbersAreSpelledAsTheirTokens) {
  size_t canonical_count = 0;
  for (const std::string& integer : std::vector<std::string>{
           "0", "-0", "7", "-120", "1" + std::string(63, '0'), "1" + std::string(65, '0')}) {
    for (const char* suffix : {"", ".0", ".5", ".50", ".000000000001", "e0", ".5E2"}) {
      const std::string token = integer + suffix;
      const JsonNumber number = ParseJsonNumber(token).value();
      if (!IsCanonicalNumber(number)) continue;
      std::string text;
      ASSERT_TRUE(AppendDecimal(NormalizeNumber(number), text));
      EXPECT_EQ(text, token);
      ++canonical_count;
    }
  }
  EXPECT_EQ(canonical_count, 9);
}

TEST(JsonNumberTest, ShortDecimalsFollowTheNumberGrammar) {
  constexpr std::string_view kAlphabet = "-.019x";
  std::vector<std::string> tokens = {""};
  for (size_t index = 0; index < tokens.size(); ++index) {
    const std::string token = tokens[index];
    ASSERT_EQ(ParseJsonDouble(token).has_value(), ParseJsonNumber(token).has_value()) << token;
    if (token.size() == 6) continue;
    for (const char character : kAlphabet) tokens.push_back(token + character);
  }
}

TEST(JsonNumberTest, DoublesAgreeWithStrtodInBothDirections) {
  std::mt19937_64 random(1);
  for (int count = 0; count < 200'000; ++count) {
    const double magnitude = std::pow(10.0, double(random() % 24) - 8);
    const double value = double(int64_t(random())) / 0x1p63 * magnitude;
    const std::string token = fmt::format("{:.{}f}", value, random() % 18);
    const double number = ParseJsonDouble(token).value();
    ASSERT_EQ(std::bit_cast<uint64_t>(number), ParseBitsWithStrtod(token)) << token;

    std::string text(kMaxDoubleTextSize, '\0');
    text.resize(StoreJsonDouble(text.data(), number) - text.data());
    ASSERT_TRUE(ParseJsonNumber(text)) << text;
    ASSERT_EQ(ParseBitsWithStrtod(text), std::bit_cast<uint64_t>(number)) << token;
  }
}

}  // namespace
}  // namespace waybill
