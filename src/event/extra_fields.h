#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "event/json_reader.h"

namespace waybill {

// Builds RowFields::extra_fields: JSON members in which equal values have equal bytes. There is no
// white space, members are sorted by the bytes of their quoted keys at every level, and strings
// and numbers have their canonical spelling. Rows store it, so it never changes between versions.
class ExtraFieldsBuilder {
 public:
  explicit ExtraFieldsBuilder(JsonReader& reader) : reader_(reader) {}

  void Clear();
  // Adds a top-level member. A null one is dropped, but still counts as a use of its key.
  Status AddField(std::string_view key, JsonValue& value);
  void AddStringField(std::string_view key, std::string_view value);
  // Fails on a duplicate key. The view is valid until Clear.
  StatusOr<std::string_view> FinishFields();
  // Of the text that was built since Clear.
  size_t GetSize() const { return text_.size(); }
  size_t GetCapacity() const { return text_.capacity(); }

 private:
  // A range of text_ that holds `"key":value,`.
  struct Member {
    size_t offset = 0;
    size_t key_size = 0;
    size_t size = 0;  // 0 for a dropped member.
  };

  // The member's value is appended between these.
  Member StartMember(std::string_view key);
  void FinishMember(Member member);
  // depth is the nesting level of the object or array that contains value.
  Status AppendMember(std::string_view key, JsonValue& value, int depth);
  Status AppendJsonValue(JsonValue& value, int depth);
  Status AppendObject(JsonValue& value, int depth);
  Status AppendArray(JsonValue& value, int depth);
  Status AppendLiteral(const JsonValue& value);
  // Rewrites the members from first_index on in key order, and removes them from members_.
  Status SortMembers(size_t first_index, std::vector<uint32_t>& order);
  // Sorts order, the indexes of members. Fails on a duplicate key.
  Status SortIndexes(std::span<const Member> members, std::vector<uint32_t>& order) const;
  void RemoveTrailingComma();

  JsonReader& reader_;
  std::string text_;
  std::string unsorted_text_;
  std::vector<Member> members_;  // Of the objects that are open, outermost first.
  // The key orders of the last event and of the last nested object. The next one mostly has the
  // same.
  std::vector<uint32_t> event_order_;
  std::vector<uint32_t> nested_order_;
};

}  // namespace waybill
