// Splits the canonical JSON that rows store. Malformed text gives an unspecified result, but is
// never read out of bounds.
#pragma once

#include <string>
#include <string_view>

namespace waybill {

// Removes a key, a value or an element, and its separator, from the start of text.
std::string_view ConsumeJsonToken(std::string_view& text);

// Returns the text between the quotes, brackets or braces of cell.
constexpr std::string_view GetJsonContents(std::string_view cell) {
  return cell.size() < 2 ? std::string_view() : cell.substr(1, cell.size() - 2);
}

// cell is a string. The result refers to it or to buffer.
std::string_view UnquoteString(std::string_view cell, std::string& buffer);

// Rows order the keys of an object by their quoted and escaped text, which puts "a b" before "a".
// Stores members with the keys of every object in the order of their own bytes, and returns the
// address after them. The size does not change.
char* StoreSortedMembers(char* destination, std::string_view members);

}  // namespace waybill
