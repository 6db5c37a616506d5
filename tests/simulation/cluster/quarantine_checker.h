#pragma once

#include "simulation/cluster/manifest_checker.h"
#include "storage/quarantine.h"

namespace waybill {

// Checks that what a node cannot explain reaches its quarantine, and stays there byte for byte. It
// also counts the file moves that show a recovery path.
class QuarantineChecker {
 public:
  struct Entry {
    std::string bytes;
    // What the node saw, which differs from the durable bytes after a failed or missing sync.
    std::string cached_bytes;
    PartId part_id;
    bool awaits_refetch = false;
  };
  using EntryMap = std::map<std::string, Entry>;  // By entry id.

  QuarantineChecker(World& world, const Scenario& scenario, SimulatedCluster& cluster,
                    const ManifestChecker& manifest_checker, Verdict& verdict);
  ~QuarantineChecker();

  // Compares each quarantine with the previous call's, unless that disk was replaced meanwhile.
  void CheckEntries();
  // As of the last CheckEntries.
  const EntryMap& GetEntries(const Server& node) { return nodes_[node.GetName()].entries; }
  // The entry may disappear once. The request may arrive after a rollback of the disk.
  void RecordPurgeRequest(const Server& node, const std::string& entry_id) {
    purge_requests_.emplace(node.GetName(), entry_id);
  }

  // The file must stay at path until it is in the quarantine, with one of reasons.
  void RecordStrayFile(const Server& node, std::string path, std::string bytes,
                       std::set<QuarantineReason> reasons);
  // As of the last CheckEntries.
  bool HasStrayFile(const Server& node) { return !GetState(node).stray_files.empty(); }
  // The damaged file must not be removed or replaced while its part is live.
  void RecordDamagedLivePart(const Server& node, PartId id);

 private:
  struct StrayFile {
    std::string path;
    std::string bytes;
    std::set<QuarantineReason> reasons;
  };
  struct NodeState {
    uint64_t restore_count = 0;
    EntryMap entries;
    std::vector<StrayFile> stray_files;
    std::set<PartId> damaged_parts;
  };
  using FileMap = std::map<std::string, std::string_view>;

  NodeState& GetState(const Server& node);
  void CheckKnownEntries(const Server& node, const FileMap& files);
  void AddNewEntries(const Server& node, const FileMap& files);
  void CheckStrayFiles(const Server& node, const FileMap& files);
  void HandleMove(const Server& node, const std::string& source_path,
                  const std::string& target_path, std::string_view bytes);

  World& world_;
  const Scenario& scenario_;
  SimulatedCluster& cluster_;
  const ManifestChecker& manifest_checker_;
  Verdict& verdict_;
  std::map<std::string, NodeState> nodes_;                        // By node name.
  std::set<std::pair<std::string, std::string>> purge_requests_;  // Node names and entry ids.
  // The node name and the path of each file that may have entered the quarantine without a sync.
  std::set<std::pair<std::string, std::string>> unsynced_moves_;
};

}  // namespace waybill
