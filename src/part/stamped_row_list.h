#pragma once

#include <string>

#include "part/part.h"

namespace waybill {

// Owns copies of rows, with their stamps.
class StampedRowList {
 public:
  void Reserve(size_t row_count, size_t row_byte_count) {
    bytes_.reserve(bytes_.size() + row_count * sizeof(RowStamp) + row_byte_count);
  }
  void AddRow(const StampedRow& row) {
    AppendValue(bytes_, row.stamp);
    bytes_ += row.GetBytes();
  }

  // In the order of AddRow, until visitor returns false.
  void VisitRows(RowVisitor visitor) const {
    for (size_t offset = 0; offset < bytes_.size();) {
      const StampedRow row{RowView(bytes_.data() + offset + sizeof(RowStamp)),
                           LoadValue<RowStamp>(bytes_.data() + offset)};
      if (!visitor(row)) return;
      offset += sizeof(RowStamp) + row.GetBytes().size();
    }
  }

 private:
  std::string bytes_;
};

}  // namespace waybill
