// Synthetic tracking events and parts of them, for micro-benchmarks.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <random>

#include "part/part_builder.h"
#include "part/part_merger.h"
#include "runtime/posix_file_system.h"

namespace waybill {

inline constexpr ClusterId kClusterId = 1;
inline constexpr int64_t kStartTimeUs = 20'000 * kMicrosecondsPerDay + 3'600'000'000;

// Owns distinct rows in row order.
struct RowSet {
  std::unique_ptr<std::string> bytes = std::make_unique<std::string>();
  std::vector<RowView> rows;
};

inline std::string MakeShipmentId(uint64_t shipment) {
  const uint64_t bits = ComputeChecksum(GetValueBytes(shipment));
  if (bits % 3 == 0) return fmt::format("1Z{:016X}", bits);
  return fmt::format("{}{:015}", bits % 3 == 1 ? "" : "9400111", bits % 1'000'000'000'000'000);
}

// A shipment has one carrier, customer and weight. A facility has one city and position.
inline void AppendEvent(uint64_t shipment, int64_t time_us, std::mt19937_64& random,
                        std::string& rows) {
  static constexpr std::array kStatuses = {"picked_up", "in_transit", "arrived", "sorted",
                                           "departed"};
  static constexpr std::array kCarriers = {"Northline", "Air Parcel", "Postal", "Roadway"};
  static constexpr std::array kCountries = {"US", "US", "DE", "GB", "FR", "JP", "BR", "IN"};
  static constexpr std::array kPrefixes = {"Ash",  "Bel",  "Cor", "Dun",
                                           "Glen", "High", "Lin", "New"};
  static constexpr std::array kSuffixes = {"ton",  "field", "bridge", "mouth",
                                           "wick", "dale",  "ford"};
  const std::string shipment_id = MakeShipmentId(shipment);
  const uint64_t shipment_bits = ComputeChecksum(shipment_id, 1);
  const uint64_t facility = random() % (1 + random() % 2000);
  const uint64_t facility_bits = ComputeChecksum(GetValueBytes(facility));
  const char* status = kStatuses[random() % kStatuses.size()];
  const char* country = kCountries[facility_bits % kCountries.size()];
  const std::string city = fmt::format("{}{}", kPrefixes[facility % 8], kSuffixes[facility % 7]);
  const std::array<std::string, kStringFieldNames.size()> strings = {
      fmt::format("{:08x}-{:04x}-4{:03x}-{:04x}-{:012x}", random() >> 32, random() >> 48,
                  random() >> 52, random() >> 48, random() >> 16),
      status,
      kCarriers[shipment_bits % kCarriers.size()],
      fmt::format("C{:05}", shipment_bits % 20'000),
      fmt::format("{}-{:04}", country, facility),
      city,
      country,
      random() % 2 == 0 ? fmt::format("Scanned at {}", city)
                        : fmt::format("Loaded at dock {:04}", random() % 10'000)};
  RowFields fields{
      .shipment_id = shipment_id,
      .time_us = time_us,
      .presence_mask = kExtraFieldsBit - 1,
      .numbers = {double(facility_bits % 900'000) / 1e4, double(facility_bits % 1'799'999) / 1e4,
                  double(shipment_bits % 5'999) / 1e2}};
  std::ranges::copy(strings, fields.strings.begin());
  AppendRow(fields, rows);
}

// 2% of the events are up to three days late.
inline RowSet GenerateRows(size_t row_count, size_t shipment_count, uint64_t seed) {
  std::mt19937_64 random(seed);
  RowSet result;
  for (size_t index = 0; index < row_count; ++index) {
    const auto delay_ms = int64_t(random() % 50 == 0 ? random() % 259'200'000 : 0);
    const auto elapsed_ms = int64_t(seed * row_count + index) / 10;
    AppendEvent(random() % shipment_count, kStartTimeUs + 1000 * (elapsed_ms - delay_ms), random,
                *result.bytes);
  }
  result.rows = SplitRows(*result.bytes);
  std::ranges::sort(result.rows);
  return result;
}

inline PartIdentity MakeIdentity() {
  return {kClusterId, {1, 1}, HashRange{}, PartFormat::MakeForTesting(1)};
}

inline std::string BuildPart(const RowSet& rows, const PartEncoding& encoding) {
  PartBuilder builder(MakeIdentity(), encoding);
  for (const RowView row : rows.rows) builder.AddRow(row);
  builder.FinishPart();
  return std::move(builder.GetOutput());
}

// A temporary directory of part files.
class PartDirectory {
 public:
  PartDirectory() { std::filesystem::create_directories(path_); }
  ~PartDirectory() { std::filesystem::remove_all(path_); }

  std::shared_ptr<const Part> StorePart(const std::string& bytes) {
    const MergeOutputFile output = CreateFile().value();
    WAYBILL_CHECK(output.file->WriteAt(0, bytes).ok());
    return OpenPart(output.id);
  }
  std::shared_ptr<const Part> OpenPart(PartId id) {
    const std::string path = GetPath(id);
    auto part = Part::OpenFromFile(file_system_, cache_, path, kClusterId,
                                   Part::DescribeFile(file_system_, path).value().info);
    WAYBILL_CHECK(part->ReadEncodedBytes(0, 1).ok());  // Opens the descriptor.
    return part;
  }
  StatusOr<MergeOutputFile> CreateFile() {
    const PartId id{1, ++file_count_};
    ASSIGN_OR_RETURN(auto file, file_system_.OpenFile(GetPath(id), OpenMode::kTruncate));
    return MergeOutputFile{id, std::move(file)};
  }
  PartCache& GetCache() { return *cache_; }
  void RemoveFile(PartId id) { WAYBILL_CHECK(file_system_.RemoveFile(GetPath(id)).ok()); }

 private:
  std::string GetPath(PartId id) const { return path_ / FormatPartId(id); }

  std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / fmt::format("waybill-part-benchmark-{}", getpid());
  PosixFileSystem file_system_;
  std::shared_ptr<PartCache> cache_ = std::make_shared<PartCache>(PartCacheLimits{});
  uint64_t file_count_ = 0;
};

}  // namespace waybill
