#pragma once

#include <map>
#include <string>

#include "query/snapshot_provider.h"
#include "replica/index/index_updater.h"

namespace waybill {

// The local indexes of a node: the shipment directory, and one for each field in the settings.
class NodeIndexes {
 public:
  NodeIndexes(NodeContext& context, IndexUpdater::ReadErrorHandler report_read_error);
  ~NodeIndexes() { context_.on_edit = nullptr; }

  // Call it after each change of the topology.
  void FollowSettings() { settings_changed_.NotifyAll(); }

  const LocalIndex& GetShipmentDirectory() const { return directory_.GetIndex(); }
  // As in SnapshotProvider. The parts may be missing.
  IndexRuns GetFieldIndexRuns(const std::string& field) const;
  PartIndex::PartList SelectListedParts(const ShardState& state, HashRange hash_range,
                                        TimeRange time_range, const ShipmentList& list,
                                        PartHashes& part_hashes) const;
  proto::IndexStatusResponse GetStatus() const;
  // As in IndexUpdater, for each field. The directory has only the hashes of shipment ids.
  Status RemoveErasedValues(uint64_t purge_number);

 private:
  Task<> RunSettingsLoop();
  std::set<std::string> ListDeclaredFields() const;
  Task<Status> RemoveOtherDirectories(std::set<std::string> fields);
  void InheritCoverage(const ShardState& state, const proto::ShardEdit& edit);

  NodeContext& context_;
  const IndexUpdater::ReadErrorHandler report_read_error_;
  IndexBuildResources build_resources_{context_};
  IndexUpdater directory_;
  std::map<std::string, IndexUpdater> field_indexes_;
  Signal settings_changed_;
  TaskScope tasks_;
};

}  // namespace waybill
