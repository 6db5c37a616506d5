#include "cli/bench/event_generator.h"

#include <fmt/compile.h>

#include <algorithm>
#include <chrono>

#include "common/bytes.h"
#include "common/hash.h"
#include "common/ids.h"
#include "common/range.h"

namespace waybill {
namespace {

enum Stream : uint64_t {
  kRun,
  kIdHigh,
  kIdMask,
  kLateness,
  kDelay,
  kShipment,
  kFacility,
  kExtraField
};

constexpr int64_t kMaxLatenessUs = 3 * kMicrosecondsPerDay;
constexpr uint64_t kCustomerCount = 20'000;
constexpr uint64_t kFacilitiesPerCity = 24;
constexpr size_t kEventIdSize = 36;

struct JourneyStep {
  std::string_view status;
  std::string_view description;
};
constexpr std::array<JourneyStep, BenchEventGenerator::kEventsPerShipment> kJourney = {{
    {"label_created", "Booked"},
    {"picked_up", "Collected"},
    {"arrived", "At origin"},
    {"sorted", "Hub scan"},
    {"departed", "Left origin"},
    {"in_transit", "En route"},
    {"arrived", "At hub"},
    {"customs_cleared", "Duty paid"},
    {"departed", "Left hub"},
    {"arrived", "At local depot"},
    {"out_for_delivery", "With courier"},
    {"delivered", "Signed for"},
}};

struct City {
  std::string_view name;
  std::string_view code;
  std::string_view country;
  int latitude_e4;  // Ten-thousandths of a degree.
  int longitude_e4;
};
constexpr std::array<City, 16> kCities = {{
    {"Antwerp", "ANR", "BE", 512'200, 44'000},
    {"Atlanta", "ATL", "US", 337'500, -843'900},
    {"Busan", "PUS", "KR", 351'800, 1'290'800},
    {"Calgary", "YYC", "CA", 510'500, -1'140'700},
    {"Chennai", "MAA", "IN", 130'800, 802'700},
    {"Durban", "DUR", "ZA", -298'600, 310'200},
    {"Gdańsk", "GDN", "PL", 543'500, 186'500},
    {"Köln", "CGN", "DE", 509'400, 69'600},
    {"Leeds", "LBA", "GB", 538'000, -15'500},
    {"Louisville", "SDF", "US", 382'500, -857'600},
    {"Lyon", "LYS", "FR", 457'600, 48'400},
    {"Monterrey", "MTY", "MX", 256'900, -1'003'200},
    {"Nagoya", "NGO", "JP", 351'800, 1'369'100},
    {"Perth", "PER", "AU", -319'500, 1'158'600},
    {"São Paulo", "GRU", "BR", -235'500, -466'300},
    {"Valencia", "VLC", "ES", 394'700, -3'800},
}};
constexpr std::array<std::string_view, 6> kCarriers = {"Northline", "Bluehaul", "Parcelway",
                                                       "Aerocargo", "Railpost", "Citylink"};

// Takes a value below bound from bits.
uint64_t TakeDigit(uint64_t& bits, uint64_t bound) {
  const uint64_t digit = bits % bound;
  bits /= bound;
  return digit;
}

// Replaces output, reusing its capacity. The text must fit in 64 bytes.
template <typename Format, typename... Arguments>
void AssignFormatted(std::string& output, const Format& format, const Arguments&... arguments) {
  char buffer[64];
  output.assign(buffer, fmt::format_to(buffer, format, arguments...));
}

void AssignTime(std::string& output, int64_t time_us) {
  const int64_t day = GetDay(time_us);
  const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(day))};
  const std::chrono::hh_mm_ss time(std::chrono::microseconds(time_us - day * kMicrosecondsPerDay));
  AssignFormatted(output, FMT_COMPILE("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}.{:06}Z"),
                  int(date.year()), unsigned(date.month()), unsigned(date.day()),
                  time.hours().count(), time.minutes().count(), time.seconds().count(),
                  time.subseconds().count());
}

}  // namespace

void GeneratedEvent::AppendJson(std::string& output) const {
  for (size_t index = 0; index < texts.size(); ++index) {
    output.append(index == 0 ? "{\"" : ",\"").append(kTextNames[index]).append("\":\"");
    output.append(texts[index]).push_back('"');
  }
  for (size_t index = 0; index < numbers.size(); ++index) {
    char buffer[32];
    output.append(",\"").append(kNumberNames[index]).append("\":");
    output.append(buffer, fmt::format_to(buffer, FMT_COMPILE("{}"), numbers[index]));
  }
  for (const auto& [name, value] : extra_fields) {
    output.append(",\"").append(name).append("\":").append(fmt::format_int(value).c_str());
  }
  output += '}';
}

BenchEventGenerator::BenchEventGenerator(const GeneratorConfig& config)
    : config_(config), shipment_id_prefix_(fmt::format("{:012X}-", HashValue(kRun, 0) >> 16)) {}

uint64_t BenchEventGenerator::HashValue(uint64_t stream, uint64_t value) const {
  return ComputeChecksum(GetValueBytes(std::array{config_.seed, stream, value}));
}

// Event i goes to slot i % live_shipment_count, and each slot holds one shipment after another.
// Slots start at different steps, so that shipments begin and end at a steady rate.
BenchEventGenerator::Position BenchEventGenerator::GetPosition(uint64_t index) const {
  const uint64_t slot = index % config_.live_shipment_count;
  const uint64_t slot_step = index / config_.live_shipment_count + slot % kEventsPerShipment;
  return {slot_step / kEventsPerShipment * config_.live_shipment_count + slot,
          slot_step % kEventsPerShipment};
}

uint64_t BenchEventGenerator::GetShipment(uint64_t index) const {
  return GetPosition(index).shipment;
}

BenchEventGenerator::IndexList BenchEventGenerator::ListEventIndexes(uint64_t shipment) const {
  const uint64_t slot = shipment % config_.live_shipment_count;
  const uint64_t first_step = shipment / config_.live_shipment_count * kEventsPerShipment;
  const uint64_t skipped_steps = slot % kEventsPerShipment;
  IndexList indexes;
  for (uint64_t step = std::max(first_step, skipped_steps); step < first_step + kEventsPerShipment;
       ++step) {
    indexes.push_back((step - skipped_steps) * config_.live_shipment_count + slot);
  }
  return indexes;
}

std::string BenchEventGenerator::FormatShipmentId(uint64_t shipment) const {
  std::string id = shipment_id_prefix_ + fmt::format_int(shipment).c_str();
  const size_t size = id.size();
  for (uint64_t suffix = 0; !config_.hash_range.Contains(HashShipmentId(id)); ++suffix) {
    id.resize(size);
    id.append("-").append(fmt::format_int(suffix).c_str());
  }
  return id;
}

bool BenchEventGenerator::IsOwnShipmentId(std::string_view shipment_id) const {
  return shipment_id.starts_with(shipment_id_prefix_);
}

void BenchEventGenerator::GenerateEvent(uint64_t index, GeneratedEvent& event) const {
  auto& [shipment_id, event_time, event_id, status, carrier, customer_id, facility, city, country,
         description] = event.texts;
  auto& [latitude, longitude, weight_kg] = event.numbers;
  const auto [shipment, step] = GetPosition(index);
  shipment_id = FormatShipmentId(shipment);
  status = kJourney[step].status;
  description = kJourney[step].description;

  event.time_us = config_.first_time_us + int64_t(double(index) * 1e6 / config_.events_per_second);
  if (HashValue(kLateness, index) % 100 < config_.late_percent) {
    event.time_us -= int64_t(HashValue(kDelay, index) % kMaxLatenessUs);
  }
  AssignTime(event_time, event.time_us);

  // The id is as incompressible as a random UUID, but ParseEventId recovers the index from it.
  const uint64_t high = HashValue(kIdHigh, index);
  const uint64_t low = index ^ HashValue(kIdMask, high);
  AssignFormatted(event_id, FMT_COMPILE("{:08x}-{:04x}-{:04x}-{:04x}-{:012x}"), high >> 32,
                  uint16_t(high >> 16), uint16_t(high), low >> 48, low << 16 >> 16);

  uint64_t bits = HashValue(kShipment, shipment);
  carrier = kCarriers[TakeDigit(bits, kCarriers.size())];
  // A uniform bound and a uniform value below it favour the low numbers: a few large customers.
  const uint64_t customer_bound = 1 + TakeDigit(bits, kCustomerCount);
  AssignFormatted(customer_id, FMT_COMPILE("C{:05}"), TakeDigit(bits, customer_bound));
  weight_kg = double(10 + TakeDigit(bits, 3000)) / 100;

  // A shipment spends three steps at each facility.
  bits = HashValue(kFacility, shipment * kEventsPerShipment + step / 3);
  const City& location = kCities[TakeDigit(bits, kCities.size())];
  const int facility_number = int(TakeDigit(bits, kFacilitiesPerCity));
  AssignFormatted(facility, FMT_COMPILE("{}-{:02}"), location.code, facility_number);
  city = location.name;
  country = location.country;
  latitude = (location.latitude_e4 + 37 * facility_number) / 1e4;
  longitude = (location.longitude_e4 - 53 * facility_number) / 1e4;

  for (size_t field = event.extra_fields.size(); field < config_.extra_field_count; ++field) {
    event.extra_fields.emplace_back(fmt::format("sensor_{:04}", field), 0);
  }
  bits = index * config_.extra_field_count;
  for (auto& [name, value] : event.extra_fields) value = HashValue(kExtraField, bits++) % 100'000;
}

std::string BenchEventGenerator::GenerateBatch(uint64_t first_index, uint64_t end_index) const {
  constexpr size_t kMaxLineSize = 384;
  constexpr size_t kMaxExtraFieldSize = 20;
  std::string batch;
  batch.reserve((end_index - first_index) *
                (kMaxLineSize + config_.extra_field_count * kMaxExtraFieldSize));
  GeneratedEvent event;
  for (uint64_t index = first_index; index < end_index; ++index) {
    GenerateEvent(index, event);
    event.AppendJson(batch);
    batch += '\n';
  }
  return batch;
}

std::optional<uint64_t> BenchEventGenerator::ParseEventId(std::string_view event_id) const {
  if (event_id.size() != kEventIdSize) return std::nullopt;
  char buffer[kEventIdSize];
  const std::string_view digits(buffer, std::ranges::remove_copy(event_id, buffer, '-').out);
  if (digits.size() != 32) return std::nullopt;
  const std::optional<uint64_t> high = ParseHex64(digits.substr(0, 16));
  const std::optional<uint64_t> low = ParseHex64(digits.substr(16));
  if (!high || !low) return std::nullopt;
  const uint64_t index = *low ^ HashValue(kIdMask, *high);
  if (HashValue(kIdHigh, index) != *high) return std::nullopt;
  return index;
}

std::string BenchEventGenerator::FormatEarliestTime() const {
  std::string text;
  AssignTime(text, config_.first_time_us - kMaxLatenessUs);
  return text;
}

}  // namespace waybill
