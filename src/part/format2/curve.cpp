#include "part/format2/curve.h"

#include <algorithm>
#include <vector>

namespace waybill {
namespace {

constexpr int kSlopeFractionBits = 32;

struct Segment {
  int64_t output = 0;  // At the knot.
  int64_t slope = 0;
};

int64_t ComputeSlope(Curve::Point left, Curve::Point right) {
  return int64_t((__int128{right.output} - left.output) * (int64_t{1} << kSlopeFractionBits) /
                 (__int128{right.input} - left.input));
}

}  // namespace

void Curve::AppendFitted(std::span<Point> points, std::string& output) {
  std::ranges::sort(points, {}, [](Point point) { return std::pair(point.input, point.output); });
  // Medians ignore the few late events, whose versions are far from their neighbours'.
  std::vector<Point> knots;
  for (; points.size() >= kPointsPerKnot; points = points.subspan(kPointsPerKnot)) {
    const std::span group = points.first(kPointsPerKnot);
    const auto middle = group.begin() + kPointsPerKnot / 2;
    const int64_t input = middle->input;
    std::ranges::nth_element(group, middle, {}, &Point::output);
    if (knots.empty() || knots.back().input != input) knots.push_back({input, middle->output});
  }
  AppendValue(output, uint16_t(knots.size()));
  for (const Point knot : knots) AppendValue(output, knot.input);
  int64_t slope = 0;
  for (size_t index = 0; index < knots.size(); ++index) {
    if (index + 1 < knots.size()) slope = ComputeSlope(knots[index], knots[index + 1]);
    AppendValue(output, Segment{knots[index].output, slope});
  }
}

Curve Curve::Parse(ByteReader& reader) {
  Curve curve;
  curve.knot_count_ = reader.ReadValue<uint16_t>();
  curve.inputs_ = reader.ReadBytes(curve.knot_count_ * sizeof(int64_t)).data();
  curve.segments_ = reader.ReadBytes(curve.knot_count_ * sizeof(Segment)).data();
  return reader.HasFailed() ? Curve() : curve;
}

inline uint64_t Curve::PredictOutput(int64_t input) const {
  const auto get_input = [this](size_t index) {
    return LoadValue<int64_t>(inputs_ + index * sizeof(int64_t));
  };
  size_t index = 0;
  for (size_t count = knot_count_; count > 1; count -= count / 2) {
    const size_t middle = index + count / 2;
    index = __builtin_unpredictable(get_input(middle) <= input) ? middle : index;
  }
  const auto segment = LoadValue<Segment>(segments_ + index * sizeof(Segment));
  const auto distance = int64_t(uint64_t(input) - uint64_t(get_input(index)));
  return uint64_t(segment.output) +
         uint64_t(__int128{distance} * segment.slope >> kSlopeFractionBits);
}

void Curve::ComputeErrors(std::span<const int64_t> inputs, const int64_t* outputs,
                          uint64_t* errors) const {
  for (size_t index = 0; index < inputs.size(); ++index) {
    const uint64_t error = uint64_t(outputs[index]) - PredictOutput(inputs[index]);
    errors[index] = error << 1 ^ -(error >> 63);
  }
}

void Curve::RestoreOutputs(std::span<const int64_t> inputs, const uint64_t* errors,
                           int64_t* outputs) const {
  for (size_t index = 0; index < inputs.size(); ++index) {
    const uint64_t error = errors[index] >> 1 ^ -(errors[index] & 1);
    outputs[index] = int64_t(PredictOutput(inputs[index]) + error);
  }
}

}  // namespace waybill
