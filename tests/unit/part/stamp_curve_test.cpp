// The curves with which part format 3 predicts the versions of a row.
#include <algorithm>

#include "part/format2/curve.h"
#include "part/part_builder.h"
#include "part/row_order.h"
#include "unit/part/part_test_support.h"

namespace waybill {
namespace {

constexpr int64_t kStartTimeUs = 1'800'000'000'000'000;
constexpr size_t kRowCount = 40'000;

using StampFunction = std::function<RowStamp(RowView)>;

// Shipments of 20 events, over one day.
RowList MakeRowsOfOneDay() {
  RowList rows;
  for (uint64_t index = 0; index < kRowCount; ++index) {
    const uint64_t offset_ms = ComputeChecksum(GetValueBytes(index)) % (kMicrosecondsPerDay / 1000);
    rows.push_back(
        MakeRow(fmt::format("S{}", index / 20), kStartTimeUs + int64_t(offset_ms) * 1000));
  }
  return SortRows(std::move(rows));
}

// Checks that the part returns each stamp, and returns its bytes for each row.
double MeasureRowSize(const RowList& rows, uint16_t format_version,
                      const StampFunction& get_stamp) {
  PartBuilder builder(
      {kTestClusterId, {1, 1}, {}, PartFormat::MakeForTesting(format_version)},
      {.target_block_rows = 1024, .dictionary_sample_bytes = 256 * kKiB, .curve_knot_count = 16});
  for (const RowView row : GetViews(rows)) builder.AddRow(row, get_stamp(row));
  builder.FinishPart();
  const VisiblePart part{Part::OpenFromMemory(builder.GetOutput()).value()};
  EXPECT_EQ(part.part->VerifyRows(), OkStatus());
  size_t wrong_count = 0;
  const auto compare_stamp = [&](const StampedRow& row) {
    wrong_count += row.stamp != get_stamp(row) ? 1 : 0;
    return true;
  };
  PartId failed_part;
  EXPECT_EQ(ScanParts({&part, 1}, {}, std::nullopt, compare_stamp, failed_part), OkStatus());
  // A lookup decodes a range within a block.
  for (size_t index = 0; index < rows.size(); index += 997) {
    const RowView row = GetView(rows[index]);
    EXPECT_EQ(part.part->ScanShipment({row.GetShipmentId(), row.GetHash()}, ReadMode::kBlocking,
                                      compare_stamp),
              OkStatus());
  }
  EXPECT_EQ(wrong_count, 0);
  return double(builder.GetOutput().size()) / double(rows.size());
}

// The log has 200 records a second. One event in 50 is a day late, and the others up to a second.
RowStamp MakeLiveStamp(RowView row) {
  const uint64_t digest = row.ComputeDigest();
  const int64_t commit_time_us =
      row.GetTime() + int64_t(digest % 1'000'000) + (digest % 50 == 0 ? kMicrosecondsPerDay : 0);
  return {GetFirstIndex(1) + (commit_time_us - kStartTimeUs) / 5000,
          ComputeClockOrder(commit_time_us)};
}

TEST(StampCurveTest, VersionsOfLiveEventsTakeUnderThreeBytes) {
  const RowList rows = MakeRowsOfOneDay();
  const double base_size = MeasureRowSize(rows, 3, [](RowView) { return RowStamp{}; });
  EXPECT_GT(MeasureRowSize(rows, 2, MakeLiveStamp) - base_size, 7);
  EXPECT_LT(MeasureRowSize(rows, 3, MakeLiveStamp) - base_size, 3);
}

TEST(StampCurveTest, UnpredictableVersionsTakeNoMoreThanInFormat2) {
  const RowList rows = MakeRowsOfOneDay();
  const StampFunction functions[] = {
      [](RowView row) { return RowStamp{row.ComputeDigest(), row.ComputeDigest() * 3}; },
      [](RowView row) { return RowStamp{row.GetHash() % 1000, row.GetHash() % 1000}; }};
  for (const StampFunction& get_stamp : functions) {
    EXPECT_LT(MeasureRowSize(rows, 3, get_stamp), MeasureRowSize(rows, 2, get_stamp) + 0.01);
  }
}

TEST(StampCurveTest, KeepsVersionsThatAreFarFromTheCurves) {
  MeasureRowSize(MakeRowsOfOneDay(), 3, [](RowView row) {
    const uint64_t digest = row.ComputeDigest();
    return digest % 64 == 0 ? RowStamp{digest, ~digest} : MakeLiveStamp(row);
  });
}

TEST(StampCurveTest, AnyCurveRestoresAnyOutputs) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    const auto draw_value = [&] {
      return random.DrawChoice<int64_t>(
          {INT64_MIN, INT64_MAX, 0, int64_t(random.DrawBits()), int64_t(random.DrawBits() % 100)});
    };
    std::vector<Curve::Point> points(Curve::kPointsPerKnot * (1 + seed % 9));
    for (Curve::Point& point : points) point = {draw_value(), draw_value()};
    std::string bytes;
    Curve::AppendFitted(points, bytes);
    ByteReader reader(bytes);
    const Curve curve = Curve::Parse(reader);
    ASSERT_TRUE(curve.IsPresent() && reader.IsAtEnd()) << seed;

    std::vector<int64_t> inputs(50);
    std::vector<int64_t> outputs(inputs.size());
    std::ranges::generate(inputs, draw_value);
    std::ranges::generate(outputs, draw_value);
    std::vector<uint64_t> errors(inputs.size());
    std::vector<int64_t> restored(inputs.size());
    curve.ComputeErrors(inputs, outputs.data(), errors.data());
    curve.RestoreOutputs(inputs, errors.data(), restored.data());
    ASSERT_EQ(restored, outputs) << seed;
  }
}

}  // namespace
}  // namespace waybill
