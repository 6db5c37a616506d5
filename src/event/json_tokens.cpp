#include "event/json_tokens.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "event/event_limits.h"

namespace waybill {
namespace {

// Returns the size of the key or the value at the start of text.
size_t MeasureToken(std::string_view text) {
  int depth = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"') {
      for (++index; index < text.size() && text[index] != '"'; ++index) {
        if (text[index] == '\\') ++index;
      }
    } else if (character == '{' || character == '[') {
      ++depth;
    } else if (character == '}' || character == ']') {
      --depth;
    } else if (depth == 0 && (character == ',' || character == ':')) {
      return index;
    }
  }
  return text.size();
}

// False only if no key has an escape, or a character that sorts before the closing quote.
bool MayHaveMisplacedKey(std::string_view members) {
  bool is_irregular = false;  // Whether the text since the last quote has such a character.
  for (size_t index = 0; index < members.size(); ++index) {
    const char character = members[index];
    if (character == '"') {
      if (std::exchange(is_irregular, false) && members.substr(index + 1).starts_with(':'))
        return true;
    } else if (character == '\\') {
      is_irregular = true;
      ++index;
    } else {
      is_irregular |= character == ' ' || character == '!';
    }
  }
  return false;
}

void AppendSortedMembers(std::string_view members, int depth, std::string& output);

void AppendSortedValue(std::string_view value, int depth, std::string& output) {
  if (value.size() <= 2 || depth > kMaxNestingDepth || (value[0] != '{' && value[0] != '[')) {
    output += value;
    return;
  }
  output += value.front();
  std::string_view contents = GetJsonContents(value);
  if (value[0] == '{') {
    AppendSortedMembers(contents, depth + 1, output);
  } else {
    while (!contents.empty()) {
      AppendSortedValue(ConsumeJsonToken(contents), depth + 1, output);
      if (!contents.empty()) output += ',';
    }
  }
  output += value.back();
}

void AppendSortedMembers(std::string_view members, int depth, std::string& output) {
  struct Member {
    std::string name;
    std::string_view key;
    std::string_view value;
  };
  std::vector<Member> sorted_members;
  for (std::string buffer; !members.empty();) {
    const std::string_view key = ConsumeJsonToken(members);
    sorted_members.push_back(
        {std::string(UnquoteString(key, buffer)), key, ConsumeJsonToken(members)});
  }
  std::ranges::sort(sorted_members, {}, &Member::name);
  for (const Member& member : sorted_members) {
    if (&member != sorted_members.data()) output += ',';
    output.append(member.key).append(":");
    AppendSortedValue(member.value, depth, output);
  }
}

}  // namespace

std::string_view ConsumeJsonToken(std::string_view& text) {
  const std::string_view token = text.substr(0, MeasureToken(text));
  text.remove_prefix(std::min(token.size() + 1, text.size()));
  return token;
}

std::string_view UnquoteString(std::string_view cell, std::string& buffer) {
  const std::string_view text = GetJsonContents(cell);
  // Every escape of canonical JSON is also one of C.
  const bool is_unescaped = text.find('\\') != std::string_view::npos &&
                            absl::CUnescape({text.data(), text.size()}, &buffer);
  return is_unescaped ? buffer : text;
}

char* StoreSortedMembers(char* destination, std::string_view members) {
  std::string sorted_text;
  if (MayHaveMisplacedKey(members)) AppendSortedMembers(members, 0, sorted_text);
  // Only malformed text changes its size.
  if (sorted_text.size() == members.size()) members = sorted_text;
  return std::ranges::copy(members, destination).out;
}

}  // namespace waybill
