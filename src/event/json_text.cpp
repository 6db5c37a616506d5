#include "event/json_text.h"

#include <cstdint>

#include "common/bytes.h"

namespace waybill {
namespace {

constexpr size_t kMaxExcerptSize = 64;

// Returns nonzero exactly when some byte of word must be escaped.
template <typename Word>
Word FindEscapedBytes(Word word) {
  constexpr Word kOnes = Word(~Word{0}) / 0xff;
  const auto find_below = [](Word bytes, Word limit) { return (bytes - kOnes * limit) & ~bytes; };
  return (find_below(word, 0x20) | find_below(word ^ (kOnes * '"'), 1) |
          find_below(word ^ (kOnes * '\\'), 1)) &
         (kOnes * 0x80);
}

// Copies text, of at least one Word, and returns whether it needs no escapes. The last word
// overlaps the previous one.
template <typename Word>
bool CopyWords(char* destination, std::string_view text) {
  Word escaped_bytes = 0;
  const auto copy_word = [&](size_t offset) {
    const auto word = LoadValue<Word>(text.data() + offset);
    escaped_bytes |= FindEscapedBytes(word);
    StoreValue(destination + offset, word);
  };
  const size_t last_offset = text.size() - sizeof(Word);
  for (size_t offset = 0; offset < last_offset; offset += sizeof(Word)) copy_word(offset);
  copy_word(last_offset);
  return escaped_bytes == 0;
}

char* StoreEscapedCharacter(char* destination, char character) {
  constexpr std::string_view kShortEscapeInputs = "\"\\\b\f\n\r\t";
  constexpr std::string_view kShortEscapeLetters = "\"\\bfnrt";
  constexpr std::string_view kHexDigits = "0123456789abcdef";
  const auto byte = uint8_t(character);
  if (byte >= 0x20 && character != '"' && character != '\\') {
    return StoreValue(destination, character);
  }
  *destination++ = '\\';
  if (const size_t index = kShortEscapeInputs.find(character); index != std::string_view::npos) {
    return StoreValue(destination, kShortEscapeLetters[index]);
  }
  const char escape[] = {'u', '0', '0', kHexDigits[byte >> 4], kHexDigits[byte & 15]};
  return StoreValue(destination, escape);
}

}  // namespace

char* StoreJsonString(char* destination, std::string_view text) {
  *destination++ = '"';
  const bool is_copied =
      text.size() >= sizeof(uint64_t)
          ? CopyWords<uint64_t>(destination, text)
          : text.size() >= sizeof(uint32_t) && CopyWords<uint32_t>(destination, text);
  if (is_copied) {
    destination += text.size();
  } else {
    for (const char character : text) destination = StoreEscapedCharacter(destination, character);
  }
  *destination++ = '"';
  return destination;
}

void AppendJsonString(std::string_view text, std::string& output) {
  const size_t offset = output.size();
  output.resize(offset + GetMaxJsonStringSize(text.size()));
  output.resize(StoreJsonString(output.data() + offset, text) - output.data());
}

std::string TruncateText(std::string_view text) {
  if (text.size() <= kMaxExcerptSize) return std::string(text);
  size_t size = kMaxExcerptSize;
  // Do not cut a UTF-8 sequence.
  while (size > 0 && (uint8_t(text[size]) & 0xc0) == 0x80) --size;
  return std::string(text.substr(0, size)) + "...";
}

std::string QuoteText(std::string_view text) {
  std::string quoted;
  AppendJsonString(TruncateText(text), quoted);
  return quoted;
}

}  // namespace waybill
