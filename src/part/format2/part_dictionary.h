// The patterns that the blocks of one part share. They are chosen from the part's first rows, which
// are a uniform sample of its shipments because rows are in hash order.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <string>

#include "common/status.h"
#include "part/format2/columns.h"
#include "part/format2/pattern_table.h"
#include "part/format2/stamp_columns.h"
#include "part/scratch.h"

namespace waybill {

// The encoder's form.
struct TrainedDictionary {
  // is_whole_part tells whether sample has all of the part's rows. curve_bytes is a result of
  // StampCurves::AppendTrained, or empty.
  TrainedDictionary(std::span<const RowView> sample, bool is_whole_part,
                    std::string_view curve_bytes);
  TrainedDictionary(const TrainedDictionary&) = delete;
  TrainedDictionary& operator=(const TrainedDictionary&) = delete;

  std::array<PatternTable, kStringColumnCount> columns;  // The most frequent patterns are first.
  bool has_coordinates = false;                          // Whether the locations include them.
  std::string page;
  StampCurves curves;  // They borrow from page.
  uint32_t id = 0;     // As PartDictionary::GetId.
};

// The reader's form. The page is used as it is, so a cache miss costs little more than the read.
class PartDictionary {
 public:
  // The page's size and the checksum of the rest, with which it is readable without the footer.
  static constexpr size_t kHeaderSize = sizeof(uint32_t) + sizeof(uint64_t);

  // page points into buffer. A damaged or malformed page is kDataLoss.
  static StatusOr<std::shared_ptr<const PartDictionary>> Parse(std::string_view page,
                                                               ScratchBuffer buffer);

  // Not zero. Each block repeats it.
  uint32_t GetId() const { return id_; }
  const PatternList& GetPatterns(ColumnId column) const { return columns_[column]; }
  const StampCurves& GetCurves() const { return curves_; }

 private:
  ScratchBuffer buffer_;
  uint32_t id_ = 0;
  std::array<PatternList, kStringColumnCount> columns_;
  StampCurves curves_;
};

}  // namespace waybill
