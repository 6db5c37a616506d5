#include "query/key_filter.h"

namespace waybill {

StatusOr<std::shared_ptr<KeyFilter>> KeyFilter::Create(const proto::ReadOptions& options) {
  if (options.key_conditions().empty()) return nullptr;
  proto::Filter message;
  message.set_matching(proto::FIELD_MATCHING_VALUE_ORDER);
  RETURN_IF_ERROR(AddKeyConditions(options, message));
  ASSIGN_OR_RETURN(RowFilter filter, RowFilter::Create(message));
  return std::make_shared<KeyFilter>(std::move(filter));
}

bool KeyFilter::AcceptsRow(RowView row) {
  columns_.ClearRows();
  columns_.AddRow(row.DecodeFields());
  RowSelection rows = columns_.SelectAllRows();
  return filter_.FilterRows(columns_, rows).ok() && !rows.empty();
}

Status AddKeyConditions(const proto::ReadOptions& options, proto::Filter& filter) {
  if (options.key_conditions().empty()) return OkStatus();
  proto::ConditionList list;
  if (!list.ParseFromString(options.key_conditions()) || list.conditions().empty()) {
    return absl::InternalError("key_conditions is not a list of conditions");
  }
  filter.mutable_conditions()->MergeFrom(list.conditions());
  return OkStatus();
}

}  // namespace waybill
