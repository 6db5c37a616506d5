// The commit and the order versions of a block. From format 3, a part's dictionary may have a curve
// for each: most events commit soon after their time, and both versions rise together.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "part/format2/curve.h"
#include "part/format2/delta_column.h"
#include "part/row_stamp.h"

namespace waybill {

struct StampCurves {
  // Appends those curves, of about knot_count knots, that make the stamps of sample smaller.
  static void AppendTrained(std::span<const RowView> sample, std::span<const RowStamp> stamps,
                            size_t knot_count, std::string& output);
  static StampCurves Parse(ByteReader& reader) {
    return {Curve::Parse(reader), Curve::Parse(reader)};
  }

  Curve commit_version;  // From the event time.
  Curve order_tick;      // From the commit version: the order version without kOrderTickBits.
};

// The columns of consecutive rows.
struct StampColumns {
  void AddRow(int64_t time_us, RowStamp stamp) {
    times.push_back(time_us);
    commit_versions.push_back(int64_t(stamp.commit_version));
    order_versions.push_back(stamp.order_version);
  }
  void Clear();

  // shipment_lengths is as for AppendDeltaColumn.
  void AppendCommitVersions(const Curve& curve, std::span<const uint64_t> shipment_lengths,
                            std::string& output) const;
  void AppendOrderVersions(const Curve& curve, std::string& output) const;

  std::vector<int64_t> times;
  std::vector<int64_t> commit_versions;
  std::vector<uint64_t> order_versions;
};

// Both methods read rows of a block of row_count rows, whose bytes are padded. They return nothing
// if the column is malformed. A result is valid until the next call of the same method.
class StampReader {
 public:
  // times are those of rows.
  std::span<const int64_t> ReadCommitVersions(std::string_view bytes, size_t row_count,
                                              const Curve& curve, const RunReader& shipments,
                                              IndexRange rows, std::span<const int64_t> times);
  std::span<const int64_t> ReadOrderVersions(std::string_view bytes, size_t row_count,
                                             const Curve& curve, IndexRange rows,
                                             std::span<const int64_t> commit_versions);

 private:
  // Returns null if the next array of reader is malformed.
  const uint64_t* ReadArray(ByteReader& reader, size_t row_count, IndexRange rows);

  DeltaColumnReader deltas_;
  ScratchArray<uint64_t> integers_;
  ScratchArray<int64_t> commit_versions_;
  ScratchArray<int64_t> order_versions_;
};

}  // namespace waybill
