#pragma once

#include "simulation/cluster/event_generator.h"
#include "simulation/cluster/quarantine_checker.h"
#include "simulation/cluster/replica_checker.h"

namespace waybill {

// Changes the files of a node, and tells the checkers what was changed. The caller decides whether
// the cluster can afford the loss.
class DamageInjector {
 public:
  DamageInjector(World& world, SimulatedCluster& cluster, EventGenerator& generator,
                 ManifestChecker& manifest_checker, ReplicaChecker& replica_checker,
                 QuarantineChecker& quarantine_checker);

  // Inverts one byte of a live part that all replicas hold and that no earlier call has chosen.
  void CorruptReplicatedPart(Server& node);
  // These may leave the node running.
  void DamageOnePart(Server& node);
  void DamageAllParts(Server& node);
  void DamageSegments(Server& node);
  void DamageJournals(Server& node);
  void DamageIndexes(Server& node);
  void AddStrayFile(Server& node, bool has_operations);
  // These crash the node first.
  void RemoveAllParts(Server& node);
  // Takes the files that its journals list and that another replica lacks.
  void DamageUnderreplicatedParts(Server& node);
  void RemovePart(Server& node, PartId id);

 private:
  enum class Damage : uint8_t { kInversion, kTruncation, kEmptying, kRemoval, kReadError };

  // Omits the files that AddStrayFile wrote.
  static std::vector<std::string> ListFiles(const Server& node, std::string_view directory_name);
  Damage DrawDamage();
  // Without damage, each file gets a random one.
  void DamageFiles(Server& node, const std::vector<std::string>& paths,
                   std::optional<Damage> damage);
  void DamageFile(Server& node, const std::string& path, std::string bytes, Damage damage);
  // Removes the files of a subdirectory, and at times the subdirectory too.
  void RemoveUnderRunningNode(Server& node, std::string_view directory_name);
  void DamageSomeFiles(Server& node, std::string_view directory_name,
                       std::string_view counter_name);

  World& world_;
  Random& random_;
  SimulatedCluster& cluster_;
  EventGenerator& generator_;
  ManifestChecker& manifest_checker_;
  ReplicaChecker& replica_checker_;
  QuarantineChecker& quarantine_checker_;
  std::set<PartId> corrupted_parts_;
  uint64_t stray_file_count_ = 0;
};

}  // namespace waybill
