// A piecewise linear function that predicts one column from another, so that a block stores only
// the errors. See journal/part-format-3.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "common/bytes.h"

namespace waybill {

// Borrows its bytes. Any bytes are a valid curve, and the arithmetic wraps around.
class Curve {
 public:
  struct Point {
    int64_t input = 0;
    int64_t output = 0;
  };

  static constexpr size_t kPointsPerKnot = 15;

  // Appends a curve through the medians of each kPointsPerKnot points, which it reorders.
  static void AppendFitted(std::span<Point> points, std::string& output);
  static void AppendAbsent(std::string& output) { AppendValue(output, uint16_t{0}); }
  static Curve Parse(ByteReader& reader);

  bool IsPresent() const { return knot_count_ > 0; }

  // Each requires IsPresent. An error is a zigzag code: 0, -1, 1, -2 and so on.
  void ComputeErrors(std::span<const int64_t> inputs, const int64_t* outputs,
                     uint64_t* errors) const;
  void RestoreOutputs(std::span<const int64_t> inputs, const uint64_t* errors,
                      int64_t* outputs) const;

 private:
  uint64_t PredictOutput(int64_t input) const;

  size_t knot_count_ = 0;
  const char* inputs_ = nullptr;    // An i64 for each knot.
  const char* segments_ = nullptr;  // A Segment for each knot.
};

}  // namespace waybill
