#pragma once

#include <span>
#include <vector>

#include "part/column_batch.h"

namespace waybill {

// Presents decoded rows as a batch, so that conditions and aggregates can read them.
class RowColumns final : public ColumnBatch {
 public:
  static constexpr size_t kMaxRowCount = 1024;

  // The viewed bytes must stay valid until ClearRows. IsFull must be false.
  void AddRow(const RowFields& fields);
  void ClearRows();
  bool IsFull() const { return rows_.size() == kMaxRowCount; }
  RowSelection SelectAllRows() const { return codes_; }

  std::span<const int64_t> ReadTimes() override;
  StringColumn ReadShipmentIds() override;
  StringColumn ReadStrings(size_t field_index) override;
  std::span<const double> ReadNumbers(size_t field_index) override;
  StringColumn ReadExtraFields() override;
  // The rows have no stamps.
  void VisitRows(const RowSelection& rows,
                 absl::FunctionRef<void(const StampedRow&)> visitor) override;

 private:
  // Appends the values that column lacks.
  template <typename Value, typename ValueGetter>
  std::span<const Value> FillColumn(std::vector<Value>& column, ValueGetter get_value);

  std::vector<RowFields> rows_;
  std::vector<uint16_t> codes_;
  std::vector<int64_t> times_;
  std::vector<std::string_view> shipment_ids_;
  std::array<std::vector<std::string_view>, kStringFieldNames.size()> strings_;
  std::array<std::vector<double>, kNumberFieldNames.size()> numbers_;
  std::vector<std::string_view> extra_fields_;
};

}  // namespace waybill
