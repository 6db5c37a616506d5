// The input of a mapping, as a tree that keeps the digits of every number.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "event/json_reader.h"

namespace waybill {

struct PayloadNode {
  enum class Kind : uint8_t { kNull, kString, kLiteral, kObject, kArray };

  void AppendJson(std::string& output) const;

  Kind kind = Kind::kNull;
  std::string_view key;   // In its parent object.
  std::string_view text;  // The contents of a string, or the token of a number or a boolean.
  std::vector<PayloadNode> children;
};

// The result borrows from reader and text.
StatusOr<PayloadNode> ParsePayload(JsonReader& reader, std::string_view text);

// Takes one step of path, KEY or [INDEX], and removes it. A key may contain dots: the longest one
// applies. Returns null if node has no such child.
StatusOr<const PayloadNode*> FindChild(const PayloadNode& node, std::string_view& path);

}  // namespace waybill
