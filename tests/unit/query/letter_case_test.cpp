#include "query/letter_case.h"

#include <gtest/gtest.h>

#include <cstdint>
#include <locale>

namespace waybill {
namespace {

// Unicode keeps the case pairs of assigned characters, so any newer locale agrees on these blocks.
TEST(LetterCaseTest, AgreesWithTheLocaleOnGreekCyrillicAndArmenian) {
  const std::locale locale("C.UTF-8");
  for (uint32_t code_point = 0x370; code_point < 0x590; ++code_point) {
    const wchar_t expected = std::tolower(std::toupper(wchar_t(code_point), locale), locale);
    ASSERT_EQ(FoldLetterCase(code_point), uint32_t(expected)) << code_point;
  }
}

TEST(LetterCaseTest, FoldsOnlyLetters) {
  EXPECT_EQ(FoldLetterCase(U'\u00c4'), U'\u00e4');
  EXPECT_EQ(FoldLetterCase(U'\u00d7'), U'\u00d7');
  EXPECT_EQ(FoldLetterCase(U'\U00010400'), U'\U00010428');
  EXPECT_EQ(FoldLetterCase(UINT32_MAX), UINT32_MAX);
}

}  // namespace
}  // namespace waybill
