// Usage: part_lifecycle [FORMAT] < EVENTS.jsonl
//
// Stores the events as the insert parts of one busy shard, and merges them tier by tier. Prints
// each tier's size and CPU times, with the files in the page cache. The events must be valid and
// distinct, and in the order of their arrival.
#include <ctime>
#include <iostream>

#include "event/event_parser.h"
#include "part/row_order.h"
#include "query/aggregate_execution.h"
#include "synthetic_parts.h"

namespace waybill {
namespace {

using Tier = std::vector<VisiblePart>;

constexpr size_t kInsertPartRows = 100;
// The rows of one merge of each tier, on a shard that receives 10,000 events a second.
constexpr std::array<size_t, 3> kMergeRowCounts = {40'000, 320'000, SIZE_MAX};
// Versions are indexes in the log that all shards share, which has up to 250 records a second.
constexpr int64_t kMeanRecordIntervalUs = 5000;
constexpr int64_t kMaxCommitDelayUs = 20'000;
constexpr size_t kProbeCount = 30'000;

template <typename Function>
double MeasureNanoseconds(size_t operation_count, Function function) {
  const std::clock_t start = std::clock();
  function();
  return double(std::clock() - start) * 1e9 / CLOCKS_PER_SEC / double(operation_count);
}

class Lifecycle {
 public:
  Lifecycle(std::vector<RowView> rows, uint16_t format_version)
      : rows_(std::move(rows)), format_version_(PartFormat::MakeForTesting(format_version)) {}

  void MeasureTiers() {
    fmt::print(
        "format {}\n   parts  bytes/row  write ns/row  verify ns/row  lookup us  resend us  "
        "status Mrows/s  customer Mrows/s  cached %\n",
        uint16_t{format_version_});
    PrintTier(EncodeInserts());
    for (const size_t row_count : kMergeRowCounts) PrintTier(MergeTier(row_count));
  }

 private:
  struct Probe {
    const Part* part;
    std::string row;
  };

  // This and MergeTier replace tier_, and return the nanoseconds for each row.
  double EncodeInserts() {
    std::vector<std::pair<std::string, RowStamp>> batches;
    std::mt19937_64 random(1);
    int64_t log_time_us = rows_.front().GetTime();
    RowStamp stamp{.commit_version = GetFirstIndex(1)};
    for (size_t begin = 0; begin < rows_.size(); begin += kInsertPartRows) {
      const auto batch =
          std::span(rows_).subspan(begin, std::min(kInsertPartRows, rows_.size() - begin));
      std::ranges::sort(batch);
      const int64_t commit_time_us = std::ranges::max(batch, {}, &RowView::GetTime).GetTime() +
                                     int64_t(random() % kMaxCommitDelayUs);
      do {
        ++stamp.commit_version;
        log_time_us += int64_t(random() % (2 * kMeanRecordIntervalUs));
      } while (log_time_us < commit_time_us);
      stamp.order_version = format_version_ < 3 ? stamp.commit_version
                                                : std::max(stamp.order_version + 1,
                                                           ComputeClockOrder(commit_time_us));
      std::string& bytes = batches.emplace_back("", stamp).first;
      for (const RowView row : batch) bytes += row.GetBytes();
    }
    return MeasureNanoseconds(rows_.size(), [&] {
      for (const auto& [bytes, batch_stamp] : batches) {
        const PartIdentity identity{
            kClusterId, {1, 1}, {}, format_version_, batch_stamp.commit_version};
        const std::vector<RowView> rows = SplitRows(bytes);
        const std::vector<uint64_t> order_versions(rows.size(), batch_stamp.order_version);
        tier_.push_back({Part::OpenFromMemory(EncodePart(identity, rows, order_versions)).value()});
      }
    });
  }

  double MergeTier(size_t merge_row_count) {
    MergeOptions options{.cluster_id = kClusterId,
                         .format_version = format_version_,
                         .create_output = [this] { return directory_.CreateFile(); }};
    if (merge_row_count == kMergeRowCounts.front()) options.min_day_row_count = UINT64_MAX;
    const Tier inputs = std::exchange(tier_, {});
    return MeasureNanoseconds(rows_.size(), [&] {
      for (auto begin = inputs.begin(), end = begin; begin != inputs.end(); begin = end) {
        for (size_t count = 0; end != inputs.end() && count < merge_row_count; ++end)
          count += end->part->GetInfo().row_count;
        PartId failed_part;
        const auto outputs = MergeParts({begin, end}, options, failed_part).value();
        for (const PartInfo& output : outputs) tier_.push_back({directory_.OpenPart(output.id)});
      }
    });
  }

  std::vector<Probe> SampleRows() const {
    std::vector<Probe> probes;
    std::mt19937_64 random(1);
    for (const VisiblePart& part : tier_) {
      const auto sample_row = [&](RowView row) {
        if (random() % rows_.size() < kProbeCount)
          probes.push_back({part.part.get(), std::string(row.GetBytes())});
        return true;
      };
      PartId failed_part;
      WAYBILL_CHECK(ScanParts({&part, 1}, {}, std::nullopt, sample_row, failed_part).ok());
    }
    std::ranges::shuffle(probes, random);
    return probes;
  }

  static double MeasureLookups(const std::vector<Probe>& probes) {
    return MeasureNanoseconds(probes.size(), [&] {
      for (const auto& [part, bytes] : probes) {
        const RowView expected(bytes.data());
        bool is_found = false;
        const auto compare_row = [&](RowView row) {
          is_found |= row == expected;
          return true;
        };
        const ShipmentScan scan{expected.GetShipmentId(), expected.GetHash()};
        WAYBILL_CHECK(part->ScanShipment(scan, ReadMode::kBlocking, compare_row).ok() && is_found);
      }
    });
  }

  static double MeasureResends(const std::vector<Probe>& probes) {
    return MeasureNanoseconds(probes.size(), [&] {
      std::vector<uint32_t> indexes;
      for (const auto& [part, bytes] : probes) {
        const RowView row(bytes.data());
        const uint64_t digest = row.ComputeDigest();
        WAYBILL_CHECK(part->FindRows({&row, 1}, {&digest, 1}, ReadMode::kBlocking, indexes).ok());
      }
      WAYBILL_CHECK(indexes.size() == probes.size());
    });
  }

  // Returns millions of rows a second.
  double MeasureAggregate(const proto::Filter& filter, const proto::Grouping& grouping) const {
    constexpr size_t kRepetitionCount = 3;
    return 1e3 / MeasureNanoseconds(kRepetitionCount * rows_.size(), [&] {
             for (size_t repetition = 0; repetition < kRepetitionCount; ++repetition) {
               AggregateExecution execution(
                   {.parts = tier_, .filter = RowFilter::Create(filter).value()},
                   GroupTable::Create(grouping).value());
               while (execution.RunSlice().value()) continue;
             }
           });
  }

  double MeasureAverageByStatusAndHour() const {
    proto::Grouping grouping;
    for (const char* key : {"status", "hour"}) grouping.add_keys(key);
    for (const char* name : {"count", "avg:weight_kg"})
      *grouping.add_aggregates() = ParseAggregateName(name).value();
    return MeasureAggregate({}, grouping);
  }

  double MeasureCountOfOneCustomer() const {
    proto::Filter filter;
    filter.add_conditions()->set_field("customer_id");
    filter.mutable_conditions(0)->add_cells("C00042");
    proto::Grouping grouping;
    grouping.add_aggregates();
    return MeasureAggregate(filter, grouping);
  }

  void PrintTier(double write_ns) {
    double byte_count = 0;
    for (const VisiblePart& part : tier_) byte_count += double(part.part->GetInfo().byte_count);
    const double verify_ns = MeasureNanoseconds(rows_.size(), [&] {
      for (const VisiblePart& part : tier_) WAYBILL_CHECK(part.part->VerifyRows().ok());
    });
    const std::vector<Probe> probes = SampleRows();
    const double lookup_ns = MeasureLookups(probes);
    // With these pages cached, a lookup makes one read.
    const auto cached_byte_count = double(directory_.GetCache().GetUsage().byte_count);
    fmt::print("{:8} {:10.2f} {:13.0f} {:14.0f} {:10.1f} {:10.1f} {:15.0f} {:17.0f} {:9.2f}\n",
               tier_.size(), byte_count / double(rows_.size()), write_ns, verify_ns,
               lookup_ns / 1e3, MeasureResends(probes) / 1e3, MeasureAverageByStatusAndHour(),
               MeasureCountOfOneCustomer(), 100 * cached_byte_count / byte_count);
  }

  std::vector<RowView> rows_;
  PartFormat format_version_;
  PartDirectory directory_;
  Tier tier_;
};

}  // namespace
}  // namespace waybill

int main(int argument_count, char** arguments) {
  std::ios::sync_with_stdio(false);
  waybill::EventParser parser;
  std::string rows;
  for (std::string line; std::getline(std::cin, line);)
    WAYBILL_CHECK(parser.ParseEvent(line, rows).ok());
  for (const uint16_t format_version : {1, 2, 3}) {
    if (argument_count > 1 && std::to_string(format_version) != arguments[1]) continue;
    waybill::Lifecycle(waybill::SplitRows(rows), format_version).MeasureTiers();
  }
}
