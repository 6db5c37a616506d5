#include "event/extra_fields.h"

#include <algorithm>
#include <numeric>

#include "event/event_limits.h"
#include "event/json_number.h"

namespace waybill {

void ExtraFieldsBuilder::Clear() {
  text_.clear();
  members_.clear();
}

Status ExtraFieldsBuilder::AddField(std::string_view key, JsonValue& value) {
  RETURN_IF_ERROR(AppendMember(key, value, 1));
  if (value.IsNull()) members_.back().size = 0;
  return OkStatus();
}

void ExtraFieldsBuilder::AddStringField(std::string_view key, std::string_view value) {
  const Member member = StartMember(key);
  AppendJsonString(value, text_);
  FinishMember(member);
}

StatusOr<std::string_view> ExtraFieldsBuilder::FinishFields() {
  RETURN_IF_ERROR(SortMembers(0, event_order_));
  return std::string_view(text_);
}

ExtraFieldsBuilder::Member ExtraFieldsBuilder::StartMember(std::string_view key) {
  Member member{.offset = text_.size()};
  AppendJsonString(key, text_);
  member.key_size = text_.size() - member.offset;
  text_ += ':';
  return member;
}

void ExtraFieldsBuilder::FinishMember(Member member) {
  text_ += ',';
  member.size = text_.size() - member.offset;
  members_.push_back(member);
}

Status ExtraFieldsBuilder::AppendMember(std::string_view key, JsonValue& value, int depth) {
  const Member member = StartMember(key);
  RETURN_IF_ERROR(AppendJsonValue(value, depth));
  FinishMember(member);
  return OkStatus();
}

Status ExtraFieldsBuilder::AppendJsonValue(JsonValue& value, int depth) {
  if (value.IsString()) {
    std::string_view text;
    RETURN_IF_ERROR(reader_.ReadString(value, text));
    AppendJsonString(text, text_);
    return OkStatus();
  }
  if (!value.IsObject() && !value.IsArray()) return AppendLiteral(value);
  if (depth == kMaxNestingDepth) {
    return MakeError(StatusCode::kOutOfRange, "nesting exceeds the limit of {} levels",
                     kMaxNestingDepth);
  }
  return value.IsObject() ? AppendObject(value, depth + 1) : AppendArray(value, depth + 1);
}

Status ExtraFieldsBuilder::AppendObject(JsonValue& value, int depth) {
  const size_t first_index = members_.size();
  text_ += '{';
  RETURN_IF_ERROR(reader_.ReadMembers(value, [&](std::string_view key, JsonValue& member) {
    return AppendMember(key, member, depth);
  }));
  RETURN_IF_ERROR(SortMembers(first_index, nested_order_));
  text_ += '}';
  return OkStatus();
}

Status ExtraFieldsBuilder::AppendArray(JsonValue& value, int depth) {
  text_ += '[';
  RETURN_IF_ERROR(reader_.ReadElements(value, [&](JsonValue& element) {
    Status status = AppendJsonValue(element, depth);
    text_ += ',';
    return status;
  }));
  RemoveTrailingComma();
  text_ += ']';
  return OkStatus();
}

Status ExtraFieldsBuilder::AppendLiteral(const JsonValue& value) {
  if (value.IsNull() || value.token == "true" || value.token == "false") {
    text_ += value.token;
    return OkStatus();
  }
  const auto number = ParseJsonNumber(value.token);
  if (!number) return MakeTypeError("a JSON value", value);
  if (IsCanonicalNumber(*number)) {
    text_ += value.token;
  } else if (!AppendDecimal(NormalizeNumber(*number), text_)) {
    return MakeError(StatusCode::kInvalidArgument, "the exponent of {} exceeds {} in magnitude",
                     TruncateText(value.token), kMaxDecimalExponent);
  }
  return OkStatus();
}

Status ExtraFieldsBuilder::SortIndexes(std::span<const Member> members,
                                       std::vector<uint32_t>& order) const {
  const auto get_key = [&](uint32_t index) {
    return std::string_view(text_.data() + members[index].offset, members[index].key_size);
  };
  const auto find_unordered = [&] {
    return std::ranges::adjacent_find(order, std::greater_equal(), get_key);
  };
  if (order.size() != members.size()) {
    order.resize(members.size());
    std::iota(order.begin(), order.end(), 0);
  }
  if (find_unordered() == order.end()) return OkStatus();
  std::ranges::sort(order, {}, get_key);
  const auto duplicate = find_unordered();
  if (duplicate == order.end()) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "duplicate key {}",
                   TruncateText(get_key(*duplicate)));
}

Status ExtraFieldsBuilder::SortMembers(size_t first_index, std::vector<uint32_t>& order) {
  const auto members = std::span(members_).subspan(first_index);
  if (members.empty()) return OkStatus();
  RETURN_IF_ERROR(SortIndexes(members, order));
  const size_t start_offset = members.front().offset;
  unsorted_text_.assign(text_, start_offset);
  char* output = text_.data() + start_offset;
  for (const uint32_t index : order) {
    const Member& member = members[index];
    output =
        std::copy_n(unsorted_text_.data() + (member.offset - start_offset), member.size, output);
  }
  text_.resize(output - text_.data());
  RemoveTrailingComma();
  members_.resize(first_index);
  return OkStatus();
}

void ExtraFieldsBuilder::RemoveTrailingComma() {
  if (text_.ends_with(',')) text_.pop_back();
}

}  // namespace waybill
