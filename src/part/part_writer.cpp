#include "part/part_writer.h"

#include "part/part_builder.h"

namespace waybill {

std::string EncodePart(const PartIdentity& identity, std::span<const RowView> rows) {
  size_t row_byte_count = 0;
  for (const RowView row : rows) row_byte_count += row.GetBytes().size();
  PartBuilder builder(identity, PartEncoding{});
  builder.GetOutput().reserve(row_byte_count + kKiB);
  for (const RowView row : rows) builder.AddRow(row);
  builder.FinishPart();
  return std::move(builder.GetOutput());
}

}  // namespace waybill
