#pragma once

#include <algorithm>
#include <bit>

#include "part/part_writer.h"
#include "query/snapshot_provider.h"
#include "simulation/world/simulated_disk.h"

namespace waybill {

using Rows = std::vector<std::string>;

inline RowView ViewRow(const std::string& row) { return RowView(row.data()); }

// Holds real parts, and the sorted list of their visible rows as the reference model.
class FakeSnapshots : public SnapshotProvider {
 public:
  explicit FakeSnapshots(SimulatedDisk& disk) : disk_(disk) {
    WAYBILL_CHECK(disk_.CreateDirectories("/parts").ok());
  }

  struct PartOptions {
    HashRange hash_range;
    HashRange visible_range;
    bool is_file = false;
  };

  // Ignores the rows outside options.hash_range.
  void AddPart(const Rows& rows, const PartOptions& options) {
    std::vector<RowView> views;
    for (const std::string& row : rows) {
      if (!options.hash_range.Contains(ViewRow(row).GetHash())) continue;
      views.push_back(ViewRow(row));
      if (options.visible_range.Contains(ViewRow(row).GetHash())) visible_rows_.push_back(row);
    }
    if (views.empty()) return;
    std::ranges::sort(views);
    const PartId id = GetPartId(parts_.size());
    // The parts have both formats, as after a finalize.
    const auto format = PartFormat::MakeForTesting(1 + std::popcount(id.serial) % 2);
    const std::string bytes = EncodePart({kClusterId, id, options.hash_range, format}, views);
    std::shared_ptr<const Part> part = Part::OpenFromMemory(bytes).value();
    if (options.is_file) {
      const std::string path = GetPath(parts_.size());
      WAYBILL_CHECK(disk_.OpenFile(path, OpenMode::kWrite).value()->WriteAt(0, bytes).ok());
      part = Part::OpenFromFile(disk_, cache_, path, kClusterId, part->GetInfo());
    }
    parts_.push_back({part, options.visible_range.Intersect(options.hash_range)});
  }
  void AddPart(const Rows& rows) { AddPart(rows, {}); }

  void RemoveParts() {
    parts_.clear();
    visible_rows_.clear();
  }

  static PartId GetPartId(size_t index) {
    return PartId::Make(1, 1, index + 1, PartOrigin::kInsert);
  }
  static std::string GetPath(size_t index) { return fmt::format("/parts/{}", index); }

  Rows GetExpectedRows(HashRange hash_range, TimeRange time_range) const {
    Rows rows;
    std::ranges::copy_if(visible_rows_, std::back_inserter(rows), [&](const std::string& row) {
      return hash_range.Contains(ViewRow(row).GetHash()) &&
             time_range.Contains(ViewRow(row).GetTime());
    });
    std::ranges::sort(rows, {}, ViewRow);
    return rows;
  }
  Rows GetExpectedTimeline(std::string_view shipment_id, TimeRange time_range = {}) const {
    const uint64_t hash = HashShipmentId(shipment_id);
    return GetExpectedRows({hash, hash}, time_range);
  }

  Task<Status> WaitUntilFresh(HashRange, const proto::ReadOptions& options) override {
    token_indexes.push_back(options.token_index());
    co_return freshness_status;
  }

  StatusOr<std::vector<VisiblePart>> SelectParts(HashRange hash_range,
                                                 TimeRange& time_range) override {
    RETURN_IF_ERROR(selection_status);
    std::vector<VisiblePart> selected;
    std::ranges::copy_if(parts_, std::back_inserter(selected), [&](const VisiblePart& part) {
      return part.visible_range.Overlaps(hash_range) &&
             part.part->GetInfo().time_range.Overlaps(time_range);
    });
    max_selected_count = std::max(max_selected_count, selected.size());
    return selected;
  }

  StatusOr<std::vector<VisiblePart>> SelectShipmentParts(uint64_t hash, TimeRange& time_range,
                                                         StampedRowList*,
                                                         ShipmentLocation&) override {
    return SelectParts({hash, hash}, time_range);
  }

  StatusOr<LogIndex> GetManifestVersion(HashRange) const override { return manifest_version; }

  void ReportReadError(PartId id, const Status&) override { failed_parts.push_back(id); }

  Status freshness_status;
  Status selection_status;
  LogIndex manifest_version = 1;
  std::vector<uint64_t> token_indexes;
  std::vector<PartId> failed_parts;
  size_t max_selected_count = 0;

 private:
  static constexpr ClusterId kClusterId = 7;

  SimulatedDisk& disk_;
  std::shared_ptr<PartCache> cache_ = std::make_shared<PartCache>(PartCacheLimits{});
  std::vector<VisiblePart> parts_;
  Rows visible_rows_;
};

}  // namespace waybill
