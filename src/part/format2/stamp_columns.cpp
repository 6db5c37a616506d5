#include "part/format2/stamp_columns.h"

#include <algorithm>

#include "part/format2/packed_integers.h"
#include "part/row_order.h"

namespace waybill {
namespace {

// The rows on which a curve is compared with the encoding without it.
constexpr size_t kTrialRowCount = 512;

int64_t GetOrderTick(uint64_t order_version) { return int64_t(order_version) >> kOrderTickBits; }

// append_column(curve, output) encodes the trial rows.
template <typename ColumnWriter>
void AppendCurveIfUseful(std::span<Curve::Point> points, ColumnWriter append_column,
                         std::string& output) {
  std::string curve_bytes;
  Curve::AppendFitted(points, curve_bytes);
  ByteReader reader(curve_bytes);
  std::string with_curve;
  std::string without_curve;
  append_column(Curve::Parse(reader), with_curve);
  append_column(Curve(), without_curve);
  if (with_curve.size() >= without_curve.size()) return Curve::AppendAbsent(output);
  output += curve_bytes;
}

}  // namespace

void StampCurves::AppendTrained(std::span<const RowView> sample, std::span<const RowStamp> stamps,
                                size_t knot_count, std::string& output) {
  StampColumns trial;
  std::vector<uint64_t> shipment_lengths;
  for (size_t index = 0; index < std::min(sample.size(), kTrialRowCount); ++index) {
    trial.AddRow(sample[index].GetTime(), stamps[index]);
    if (index == 0 || sample[index].GetHash() != sample[index - 1].GetHash()) {
      shipment_lengths.push_back(0);
    }
    ++shipment_lengths.back();
  }
  const size_t point_count = std::min(sample.size(), knot_count * Curve::kPointsPerKnot);
  std::vector<Curve::Point> commit_points;
  std::vector<Curve::Point> order_points;
  for (size_t point_index = 0; point_index < point_count; ++point_index) {
    const size_t index = point_index * sample.size() / point_count;
    const auto commit_version = int64_t(stamps[index].commit_version);
    commit_points.push_back({sample[index].GetTime(), commit_version});
    order_points.push_back({commit_version, GetOrderTick(stamps[index].order_version)});
  }
  const auto append_commit_versions = [&](const Curve& curve, std::string& column) {
    trial.AppendCommitVersions(curve, shipment_lengths, column);
  };
  const auto append_order_versions = [&](const Curve& curve, std::string& column) {
    trial.AppendOrderVersions(curve, column);
  };
  AppendCurveIfUseful(commit_points, append_commit_versions, output);
  AppendCurveIfUseful(order_points, append_order_versions, output);
}

void StampColumns::Clear() {
  times.clear();
  commit_versions.clear();
  order_versions.clear();
}

void StampColumns::AppendCommitVersions(const Curve& curve,
                                        std::span<const uint64_t> shipment_lengths,
                                        std::string& output) const {
  if (!curve.IsPresent()) return AppendDeltaColumn(commit_versions, shipment_lengths, output);
  const ScratchLease<ScratchArray<uint64_t>> buffer;
  const std::span errors(buffer->Reserve(times.size()), times.size());
  curve.ComputeErrors(times, commit_versions.data(), errors.data());
  AppendPackedIntegers(errors, output);
}

void StampColumns::AppendOrderVersions(const Curve& curve, std::string& output) const {
  const ScratchLease<ScratchArray<uint64_t>> buffer;
  const std::span integers(buffer->Reserve(times.size()), times.size());
  if (!curve.IsPresent()) {
    std::ranges::transform(commit_versions, order_versions, integers.begin(),
                           std::minus<uint64_t>());
    return AppendPackedIntegers(integers, output);
  }
  const ScratchLease<ScratchArray<int64_t>> tick_buffer;
  int64_t* const ticks = tick_buffer->Reserve(times.size());
  std::ranges::transform(order_versions, ticks, GetOrderTick);
  curve.ComputeErrors(commit_versions, ticks, integers.data());
  AppendPackedIntegers(integers, output);
  std::ranges::transform(order_versions, integers.begin(),
                         [](uint64_t version) { return version & MakeBitMask(kOrderTickBits); });
  AppendPackedIntegers(integers, output);
}

const uint64_t* StampReader::ReadArray(ByteReader& reader, size_t row_count, IndexRange rows) {
  PackedIntegers packed;
  if (!packed.Parse(reader, row_count)) return nullptr;
  uint64_t* const integers = integers_.Reserve(rows.GetSize());
  packed.DecodeRange(rows.begin, rows.end, integers);
  return integers;
}

std::span<const int64_t> StampReader::ReadCommitVersions(std::string_view bytes, size_t row_count,
                                                         const Curve& curve,
                                                         const RunReader& shipments,
                                                         IndexRange rows,
                                                         std::span<const int64_t> times) {
  if (!curve.IsPresent()) return deltas_.ReadRows(bytes, row_count, shipments, rows);
  ByteReader reader(bytes);
  const uint64_t* const errors = ReadArray(reader, row_count, rows);
  if (errors == nullptr) return {};
  const std::span versions(commit_versions_.Reserve(rows.GetSize()), rows.GetSize());
  curve.RestoreOutputs(times, errors, versions.data());
  return versions;
}

std::span<const int64_t> StampReader::ReadOrderVersions(std::string_view bytes, size_t row_count,
                                                        const Curve& curve, IndexRange rows,
                                                        std::span<const int64_t> commit_versions) {
  ByteReader reader(bytes);
  const uint64_t* integers = ReadArray(reader, row_count, rows);
  if (integers == nullptr) return {};
  const std::span versions(order_versions_.Reserve(rows.GetSize()), rows.GetSize());
  if (!curve.IsPresent()) {
    for (size_t index = 0; index < versions.size(); ++index) {
      versions[index] = int64_t(uint64_t(commit_versions[index]) - integers[index]);
    }
    return versions;
  }
  curve.RestoreOutputs(commit_versions, integers, versions.data());
  integers = ReadArray(reader, row_count, rows);
  if (integers == nullptr) return {};
  for (size_t index = 0; index < versions.size(); ++index) {
    versions[index] = int64_t((uint64_t(versions[index]) << kOrderTickBits) + integers[index]);
  }
  return versions;
}

}  // namespace waybill
