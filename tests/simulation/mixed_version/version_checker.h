#pragma once

#include <map>
#include <set>
#include <string>

#include "simulation/cluster/simulation_run.h"

namespace waybill {

// Follows the registrations and the finalize record in the log. Before that record, it checks that
// the previous release can read the log, the disks and the messages; afterwards, that it changes
// nothing.
class VersionChecker {
 public:
  explicit VersionChecker(SimulationRun& run);
  ~VersionChecker();

  bool IsFinalized() const { return is_finalized_; }
  // The processes whose last registration is one of the previous release.
  const std::set<std::string>& GetOutdatedNames() const { return outdated_names_; }

  // It also calls this for every node at the scenario's disk_check_interval.
  void CheckDisk(const Server& node);
  void CheckPreviousFileChange(const Server& node, std::string_view path);

 private:
  void ApplyRecord(const LogAppend& append);
  void ApplyProcess(const proto::Process& process);
  void CheckQuarantineEntry(const Server& node, const proto::QuarantineRecord& record,
                            std::string_view bytes);
  void ReportEarlyFormat(std::string_view subject, const Status& error);
  Task<> RunDiskChecks();

  SimulationRun& run_;
  bool is_finalized_ = false;
  std::set<std::string> outdated_names_;
  // The checksum of each file at its last check, by node name and path.
  std::map<std::string, std::map<std::string, uint64_t>> checked_files_;
  TaskScope tasks_;
};

}  // namespace waybill
