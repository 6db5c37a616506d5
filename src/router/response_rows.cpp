#include "router/response_rows.h"

namespace waybill {

StatusOr<std::vector<RowView>> ParseResponseRows(std::string_view rows) {
  auto views = ParseRows(rows);
  if (views.ok()) return views;
  return MakeError(StatusCode::kInternal, "invalid response from a replica: {}", views.status());
}

}  // namespace waybill
