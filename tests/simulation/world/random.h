#pragma once

#include <cstdint>
#include <iterator>
#include <random>

#include "runtime/clock.h"

namespace waybill {

struct DurationRange {
  Duration min;
  Duration max;
};

// Seeded choices. It avoids the standard distributions, whose results depend on the library.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t DrawBits() { return engine_(); }
  // Both bounds are inclusive.
  int64_t DrawInteger(int64_t min, int64_t max) {
    return min + int64_t(engine_() % uint64_t(max - min + 1));
  }
  size_t DrawIndex(size_t size) { return engine_() % size; }
  bool DrawBool(double probability) {
    return probability > 0 && double(engine_() >> 11) * 0x1p-53 < probability;
  }
  Duration DrawDuration(DurationRange range) {
    return Duration(DrawInteger(range.min.count(), range.max.count()));
  }

  template <typename Container>
  auto& DrawElement(Container& elements) {
    return *std::next(std::begin(elements), DrawIndex(std::size(elements)));
  }
  template <typename Value>
  Value DrawChoice(std::initializer_list<Value> choices) {
    return DrawElement(choices);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace waybill
