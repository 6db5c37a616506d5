#pragma once

#include "simulation/cluster/manifest_checker.h"

namespace waybill {

// A second machine, on which an operator starts a node under a name that is in use. It runs one
// process at a time; a start has no effect while the previous one is running.
class DuplicateProcess {
 public:
  DuplicateProcess(World& world, SimulatedCluster& cluster, ManifestChecker& manifest_checker,
                   Verdict& verdict);
  ~DuplicateProcess();

  // Uses a copy of another node's or cluster's directory. The process must halt, with an error that
  // names both identities, and must change no file.
  void StartOnWrongDirectory(Server& node);
  // Uses an empty directory or a copy of node's. The process
  // may supersede node, and is then a replica whose disk is lost. Returns whether it started.
  bool StartAsDuplicate(Server& node);
  bool IsRunning() const { return node_ != nullptr; }
  // Whether its own topology has it under the original's name.
  bool IsRegistered() const;
  // Ends a process that StartAsDuplicate started, and crashes the original.
  void StopDuplicate();
  SimulatedDisk& GetDisk() { return process_.GetDisk(); }

 private:
  void StartProcess(const Server& original);
  void HandleFatalError(const Status& error);
  Server& DrawOtherNode(const Server& node);

  World& world_;
  SimulatedCluster& cluster_;
  ManifestChecker& manifest_checker_;
  Verdict& verdict_;
  SimulatedProcess& process_;
  std::unique_ptr<Node> node_;
  const Server* original_ = nullptr;  // The node with the same name.
  Server* duplicated_node_ = nullptr;
  // Only for a process that must halt.
  std::optional<DiskSnapshot> expected_disk_;
  std::vector<std::string> expected_words_;
  std::string_view counter_name_;
};

}  // namespace waybill
