#include "cli/client/payload.h"

#include <charconv>

#include "event/event_limits.h"
#include "event/json_number.h"

namespace waybill {
namespace {

using Kind = PayloadNode::Kind;

Status ReadNode(JsonReader& reader, JsonValue& value, int depth, PayloadNode& node) {
  if (depth > kMaxNestingDepth) {
    return MakeError(StatusCode::kOutOfRange, "the payload has more than {} levels",
                     kMaxNestingDepth);
  }
  const auto read_child = [&](std::string_view key, JsonValue& child) {
    return ReadNode(reader, child, depth + 1, node.children.emplace_back(PayloadNode{.key = key}));
  };
  if (value.IsObject()) {
    node.kind = Kind::kObject;
    return reader.ReadMembers(value, read_child);
  }
  if (value.IsArray()) {
    node.kind = Kind::kArray;
    return reader.ReadElements(value, [&](JsonValue& element) { return read_child("", element); });
  }
  if (value.IsString()) {
    node.kind = Kind::kString;
    return reader.ReadString(value, node.text);
  }
  if (value.IsNull()) return OkStatus();
  node.kind = Kind::kLiteral;
  node.text = value.token;
  if (node.text == "true" || node.text == "false" || ParseJsonNumber(node.text)) return OkStatus();
  return MakeTypeError("a JSON value", value);
}

void RemoveStep(std::string_view& path, size_t size) {
  path.remove_prefix(size);
  // A last period belongs to a key.
  if (path.starts_with('.') && path.size() > 1) path.remove_prefix(1);
}

}  // namespace

void PayloadNode::AppendJson(std::string& output) const {
  if (kind == Kind::kString) return AppendJsonString(text, output);
  if (kind == Kind::kNull || kind == Kind::kLiteral) {
    output += kind == Kind::kNull ? "null" : text;
    return;
  }
  output += kind == Kind::kObject ? '{' : '[';
  for (const PayloadNode& child : children) {
    if (&child != children.data()) output += ',';
    if (kind == Kind::kObject) {
      AppendJsonString(child.key, output);
      output += ':';
    }
    child.AppendJson(output);
  }
  output += kind == Kind::kObject ? '}' : ']';
}

StatusOr<PayloadNode> ParsePayload(JsonReader& reader, std::string_view text) {
  PayloadNode root{.kind = Kind::kObject};
  RETURN_IF_ERROR(reader.ReadDocument(text, 0, [&](std::string_view key, JsonValue& value) {
    return ReadNode(reader, value, 2, root.children.emplace_back(PayloadNode{.key = key}));
  }));
  return root;
}

StatusOr<const PayloadNode*> FindChild(const PayloadNode& node, std::string_view& path) {
  if (node.kind == Kind::kArray) {
    size_t index = 0;
    const char* const end = std::from_chars(path.begin() + 1, path.end(), index).ptr;
    if (!path.starts_with('[') || end == path.begin() + 1 || end == path.end() || *end != ']') {
      return MakeError(StatusCode::kInvalidArgument,
                       "an array precedes the step {}; select an element with [INDEX]",
                       QuoteText(path));
    }
    RemoveStep(path, end + 1 - path.begin());
    return index < node.children.size() ? &node.children[index] : nullptr;
  }
  const PayloadNode* match = nullptr;
  for (const PayloadNode& child : node.children) {
    const size_t size = child.key.size();
    if (size == 0 || !path.starts_with(child.key) ||
        (size < path.size() && path[size] != '.' && path[size] != '[')) {
      continue;
    }
    if (match != nullptr && match->key == child.key) {
      return MakeError(StatusCode::kInvalidArgument, "duplicate key {}", QuoteText(child.key));
    }
    if (match == nullptr || size > match->key.size()) match = &child;
  }
  if (match != nullptr) RemoveStep(path, match->key.size());
  return match;
}

}  // namespace waybill
