#include "part/format2/number_column.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "part/format2/packed_integers.h"

namespace waybill {
namespace {

// A stored exponent beyond these means that the integers are the bits of the doubles.
constexpr std::array kPowersOfTen = {1e0, 1e1, 1e2, 1e3,  1e4,  1e5, 1e6,
                                     1e7, 1e8, 1e9, 1e10, 1e11, 1e12};
// Added to each scaled value, whose magnitude is smaller, so that the integers are in order.
constexpr uint64_t kIntegerBias = uint64_t{1} << 48;

// IEEE 754 rounds a quotient correctly, so this gives the same bits on every machine.
double RestoreDecimal(uint64_t integer, size_t exponent) {
  return double(int64_t(integer - kIntegerBias)) / kPowersOfTen[exponent];
}

// Returns false unless every value is restored exactly from its element of integers.
bool ScaleDecimals(std::span<const uint64_t> value_bits, size_t exponent, uint64_t* integers) {
  for (const uint64_t bits : value_bits) {
    const double scaled = std::bit_cast<double>(bits) * kPowersOfTen[exponent];
    if (!(std::abs(scaled) < double(kIntegerBias - 1))) return false;
    *integers = kIntegerBias + uint64_t(int64_t(scaled + std::copysign(0.5, scaled)));
    if (std::bit_cast<uint64_t>(RestoreDecimal(*integers++, exponent)) != bits) return false;
  }
  return true;
}

}  // namespace

void NumberColumnEncoder::AddBatch(RunBatch batch,
                                   std::span<const std::optional<uint64_t>> values) {
  runs_.AddBatch(batch);
  values_.insert(values_.end(), values.begin(), values.end());
}

void NumberColumnEncoder::FinishColumn(std::string& output) {
  runs_.FinishRuns(output);
  uint64_t* const integers = integers_.Reserve(2 * values_.size());
  uint64_t* const bits = integers + values_.size();
  size_t present_count = 0;
  for (const std::optional<uint64_t>& value : values_) {
    if (value) bits[present_count++] = *value;
  }
  AppendVarint(output, present_count);
  if (present_count < values_.size()) {
    std::ranges::transform(values_, integers, [](const auto& value) { return value ? 1 : 0; });
    AppendPackedIntegers({integers, values_.size()}, output);
  }

  size_t exponent = 0;
  while (exponent < kPowersOfTen.size() &&
         !ScaleDecimals({bits, present_count}, exponent, integers))
    ++exponent;
  AppendValue(output, uint8_t(exponent));
  AppendPackedIntegers({exponent < kPowersOfTen.size() ? integers : bits, present_count}, output);
  values_.clear();
}

std::optional<IndexedValues<std::optional<double>>> NumberColumnReader::ReadRows(
    std::string_view bytes, size_t row_count, IndexRange rows) {
  ByteReader reader(bytes);
  if (!runs_.Parse(reader, row_count)) return std::nullopt;
  const IndexRange runs = runs_.FindRuns(rows);
  const uint64_t present_count = reader.ReadVarint();
  if (present_count > runs_.GetRunCount()) return std::nullopt;

  IndexRange present_values = runs;
  uint8_t* flags = nullptr;
  PackedIntegers packed;
  if (present_count < runs_.GetRunCount()) {
    if (!packed.Parse(reader, runs_.GetRunCount())) return std::nullopt;
    flags = presence_flags_.Reserve(runs.end);
    packed.DecodeRange(0, runs.end, flags);
    present_values.begin = std::count(flags, flags + runs.begin, 1);
    present_values.end = present_values.begin + std::count(flags + runs.begin, flags + runs.end, 1);
  }
  const auto exponent = reader.ReadValue<uint8_t>();
  if (present_values.end > present_count || !packed.Parse(reader, present_count))
    return std::nullopt;
  uint64_t* integer = integers_.Reserve(present_values.GetSize());
  packed.DecodeRange(present_values.begin, present_values.end, integer);

  const std::span values(values_.Reserve(runs.GetSize()), runs.GetSize());
  for (size_t index = 0; index < values.size(); ++index) {
    if (flags != nullptr && flags[runs.begin + index] != 1) {
      values[index].reset();
      continue;
    }
    values[index] = exponent < kPowersOfTen.size() ? RestoreDecimal(*integer, exponent)
                                                   : std::bit_cast<double>(*integer);
    ++integer;
  }
  return {{values, runs_.ListRunOffsets(rows, runs)}};
}

}  // namespace waybill
