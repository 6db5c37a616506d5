// Removes the fields that a limited API key may not see. See journal/limited-keys.md.
#pragma once

#include <google/protobuf/repeated_field.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "event/row.h"

namespace waybill {

// Immutable.
class FieldProjection {
 public:
  using FieldNames = google::protobuf::RepeatedPtrField<std::string>;

  // names are those of KeyLimit::fields. Returns null if there are none.
  static std::shared_ptr<const FieldProjection> Create(const FieldNames& names);
  explicit FieldProjection(const FieldNames& names);

  // Whether name, in a query, can select only visible fields.
  bool IsNameVisible(std::string_view name) const;
  // The result borrows from buffer. Projecting it again changes nothing.
  RowView ProjectRow(RowView row, std::string& buffer) const;

 private:
  bool IsFieldVisible(std::string_view quoted_name) const;

  std::vector<std::string> field_names_;  // Normalized contents of JSON strings.
  uint16_t presence_mask_ = 0;            // Of the visible known fields.
};

// A response with projected rows has the tie breakers of the whole ones, as two words each.
using TieBreakerWords = google::protobuf::RepeatedField<uint64_t>;
void AppendTieBreaker(Fingerprint tie_breaker, TieBreakerWords& words);
// Returns that of rows[index], which is computed if words lacks it.
Fingerprint GetTieBreaker(const TieBreakerWords& words, std::span<const RowView> rows,
                          size_t index);

}  // namespace waybill
