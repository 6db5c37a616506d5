#include "gateway/partition.h"

#include "common/integer_text.h"
#include "event/json_text.h"

namespace waybill {

StatusOr<HashRange> GetPartitionRange(const Parameters& parameters) {
  const std::string* const value = parameters.FindValue("partition");
  if (value == nullptr) return HashRange{};
  const std::string_view text = *value;
  const size_t slash_index = text.find('/');
  const auto index = ParseInteger<uint32_t>(text.substr(0, slash_index));
  const auto count = ParseInteger<uint32_t>(text.substr(slash_index + 1));
  if (!index || !count || *index >= *count || *count > kMaxPartitionCount) {
    return MakeError(
        StatusCode::kInvalidArgument,
        R"(parameter "partition" is {}; expected I/N with 0 <= I < N <= {}, as in 0/4)",
        QuoteText(text), kMaxPartitionCount);
  }
  const auto get_first_hash = [&](uint32_t partition_index) {
    return uint64_t((__uint128_t{partition_index} << 64) / *count);
  };
  return HashRange{get_first_hash(*index), get_first_hash(*index + 1) - 1};
}

}  // namespace waybill
