#include "part/part_writer.h"

#include "part/part_builder.h"

namespace waybill {

std::string EncodePart(const PartIdentity& identity, std::span<const RowView> rows,
                       std::span<const uint64_t> order_versions,
                       std::span<const uint64_t> commit_versions) {
  WAYBILL_CHECK(commit_versions.empty() || commit_versions.size() == rows.size());
  WAYBILL_CHECK(order_versions.empty() || order_versions.size() == rows.size());
  size_t row_byte_count = 0;
  for (const RowView row : rows) row_byte_count += row.GetBytes().size();
  PartBuilder builder(identity, ChooseInsertEncoding(identity.format_version, rows.size()));
  builder.GetOutput().reserve(row_byte_count + kKiB);
  for (size_t index = 0; index < rows.size(); ++index) {
    builder.AddRow(rows[index],
                   {commit_versions.empty() ? identity.commit_version : commit_versions[index],
                    order_versions.empty() ? identity.commit_version : order_versions[index]});
  }
  builder.FinishPart();
  // The part stays in memory until it is merged, and may be half as large as its rows.
  builder.GetOutput().shrink_to_fit();
  return std::move(builder.GetOutput());
}

}  // namespace waybill
