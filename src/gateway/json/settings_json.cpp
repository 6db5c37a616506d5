#include "gateway/json/settings_json.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>

#include "event/json_text.h"
#include "manifest/settings.h"

namespace waybill {
namespace {

struct ByteUnit {
  std::string_view name;
  uint64_t byte_count;
};

// From the largest. The names are case-sensitive, because "Mb" means megabits.
constexpr auto kByteUnits = std::to_array<ByteUnit>({{"GiB", 1024 * kMiB},
                                                     {"GB", 1'000'000'000},
                                                     {"MiB", kMiB},
                                                     {"MB", 1'000'000},
                                                     {"KiB", kKiB},
                                                     {"KB", 1000},
                                                     {"kB", 1000},
                                                     {"B", 1},
                                                     {"", 1}});

StatusOr<uint64_t> ParseByteRate(std::string_view name, std::string_view text) {
  constexpr double kMaxRepresentableRate = 0x1p63;
  double count = 0;
  const auto [number_end, error] = std::from_chars(text.begin(), text.end(), count);
  std::string_view unit_name(number_end, text.end());
  if (unit_name.starts_with(' ')) unit_name.remove_prefix(1);
  if (unit_name.ends_with("B/s")) unit_name.remove_suffix(2);
  const auto* const unit = std::ranges::find(kByteUnits, unit_name, &ByteUnit::name);
  if (error == std::errc() && unit != kByteUnits.end()) {
    const double rate = std::round(count * double(unit->byte_count));
    if (rate >= 0 && rate < kMaxRepresentableRate) return uint64_t(rate);
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is {}; expected a rate such as 100MB/s, in B/s, KB/s, MB/s, GB/s, KiB/s, "
                   "MiB/s or GiB/s",
                   name, QuoteText(text));
}

// Uses the largest unit that divides the rate.
std::string FormatByteRate(uint64_t bytes_per_second) {
  const ByteUnit& unit = *std::ranges::find_if(kByteUnits, [&](const ByteUnit& candidate) {
    return bytes_per_second % candidate.byte_count == 0;
  });
  return fmt::format("{}{}/s", bytes_per_second / unit.byte_count, unit.name);
}

StatusOr<uint64_t> ParseMilliseconds(std::string_view name, const std::string& text) {
  absl::Duration duration;
  if (absl::ParseDuration(text, &duration) && duration >= absl::ZeroDuration() &&
      duration != absl::InfiniteDuration()) {
    return absl::ToInt64Milliseconds(duration);
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is {}; expected a duration with a unit, such as 90s, 30m or 1h30m", name,
                   QuoteText(text));
}

}  // namespace

StatusOr<proto::Settings> ParseSettings(const Parameters& parameters) {
  proto::Settings settings;
  if (const std::string* const text = parameters.FindValue("max_transfer_rate")) {
    ASSIGN_OR_RETURN(const uint64_t rate, ParseByteRate("max_transfer_rate", *text));
    settings.set_max_transfer_bytes_per_second(rate);
  }
  if (const std::string* const text = parameters.FindValue("min_transfer_rate")) {
    ASSIGN_OR_RETURN(const uint64_t rate, ParseByteRate("min_transfer_rate", *text));
    settings.set_min_transfer_bytes_per_second(rate);
  }
  ASSIGN_OR_RETURN(const auto seed_count,
                   parameters.GetInteger("max_concurrent_seeds", 1, kHighestSeedCount));
  if (seed_count) settings.set_max_concurrent_seeds(*seed_count);
  if (const std::string* const text = parameters.FindValue("rebuild_delay")) {
    ASSIGN_OR_RETURN(const uint64_t delay_ms, ParseMilliseconds("rebuild_delay", *text));
    settings.set_rebuild_delay_ms(delay_ms);
  }
  if (parameters.FindValue("maintenance_mode") != nullptr) {
    ASSIGN_OR_RETURN(const size_t choice_index,
                     parameters.GetChoice("maintenance_mode", {"false", "true", "off", "on"}));
    settings.set_is_maintenance_mode(choice_index % 2 == 1);
  }
  ASSIGN_OR_RETURN(const auto revision, parameters.GetInteger("revision", 0, UINT32_MAX));
  if (revision) settings.set_revision(*revision);
  RETURN_IF_ERROR(CheckSettings(settings));
  return settings;
}

nlohmann::ordered_json RenderSettings(const proto::Settings& settings) {
  const Settings values = FromProto(settings);
  return {{"max_transfer_rate", FormatByteRate(values.max_transfer_bytes_per_second)},
          {"min_transfer_rate", FormatByteRate(values.min_transfer_bytes_per_second)},
          {"max_concurrent_seeds", values.max_concurrent_seeds},
          {"rebuild_delay", absl::FormatDuration(absl::FromChrono(values.rebuild_delay))},
          {"maintenance_mode", values.is_maintenance_mode}};
}

}  // namespace waybill
