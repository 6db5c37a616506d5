#include "query/field_projection.h"

#include <algorithm>

#include "event/event_parser.h"
#include "event/json_text.h"
#include "query/field_path.h"
#include "query/json_cell.h"

namespace waybill {
namespace {

std::string QuoteName(std::string_view name) {
  std::string quoted_name;
  AppendJsonString(name, quoted_name);
  return quoted_name;
}

}  // namespace

std::shared_ptr<const FieldProjection> FieldProjection::Create(const FieldNames& names) {
  return names.empty() ? nullptr : std::make_shared<const FieldProjection>(names);
}

FieldProjection::FieldProjection(const FieldNames& names) {
  field_names_ = {"shipment_id", "event_time"};
  for (const std::string& name : names) {
    field_names_.push_back(NormalizeFieldName(GetJsonContents(QuoteName(name))));
  }
  for (size_t index = 0; index < kStringFieldNames.size(); ++index) {
    if (IsFieldVisible(QuoteName(kStringFieldNames[index])))
      presence_mask_ |= GetStringFieldBit(index);
  }
  for (size_t index = 0; index < kNumberFieldNames.size(); ++index) {
    if (IsFieldVisible(QuoteName(kNumberFieldNames[index])))
      presence_mask_ |= GetNumberFieldBit(index);
  }
}

// One rule serves the names in a query and the keys of an event, so whatever a visible name can
// select is visible too. A name with a leading dot can select the empty key. A known field has no
// members, so a longer name is that of another field.
bool FieldProjection::IsFieldVisible(std::string_view quoted_name) const {
  const std::string name = NormalizeFieldName(GetJsonContents(quoted_name));
  const bool is_path = name.find_first_of(".[") != std::string::npos;
  return !name.starts_with('.') && std::ranges::any_of(field_names_, [&](const std::string& field) {
    return StartsWithKey(name, field) && (!is_path || FindEventField(field) == kExtraFieldIndex);
  });
}

bool FieldProjection::IsNameVisible(std::string_view name) const {
  return IsFieldVisible(QuoteName(name));
}

RowView FieldProjection::ProjectRow(RowView row, std::string& buffer) const {
  RowFields fields = row.DecodeFields();
  std::string members;
  for (std::string_view rest = fields.extra_fields; !rest.empty();) {
    const std::string_view name = ConsumeJsonToken(rest);
    const std::string_view value = ConsumeJsonToken(rest);
    if (!IsFieldVisible(name)) continue;
    fmt::format_to(std::back_inserter(members), "{}{}:{}", members.empty() ? "" : ",", name, value);
  }
  fields.extra_fields = members;
  fields.presence_mask =
      (fields.presence_mask & presence_mask_) | (members.empty() ? 0 : kExtraFieldsBit);
  buffer.clear();
  AppendRow(fields, buffer);
  return RowView(buffer.data());
}

void AppendTieBreaker(Fingerprint tie_breaker, TieBreakerWords& words) {
  words.Add(tie_breaker.high);
  words.Add(tie_breaker.low);
}

Fingerprint GetTieBreaker(const TieBreakerWords& words, std::span<const RowView> rows,
                          size_t index) {
  if (size_t(words.size()) != 2 * rows.size()) return rows[index].ComputeTieBreaker();
  return {words[int(2 * index)], words[int(2 * index + 1)]};
}

}  // namespace waybill
