// The processes that a rolling restart replaces, and the means to restart them.
#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <vector>

#include "cli/local/readiness.h"

namespace waybill {

struct FleetProcess {
  // Processes of two roles may have one name.
  std::string GetKey() const { return fmt::format("{}/{}", GetRoleName(role), name); }

  std::string name;
  ProcessRole role = ProcessRole::kNode;
  std::string rack;
  std::string rpc_address;
  std::string http_url;            // For an etcd member, the client URL.
  bool is_known_stopped = false;   // Its restart then costs no quorum.
  std::optional<bool> is_current;  // Whether it runs the target binary, if that is known.
};

using FleetBatch = std::vector<FleetProcess>;

struct FleetAccess {
  std::vector<std::string> coordinator_addresses;
  std::string tls_directory;
};

class Fleet {
 public:
  virtual ~Fleet() = default;

  // Distinguishes a repeated command from another one.
  virtual std::string DescribeTarget() const = 0;
  // A step selects a batch, checks it and restarts it. EndStep may be repeated.
  virtual StatusOr<FleetAccess> BeginStep() = 0;
  virtual void EndStep() {}

  // Fails if the restart cannot continue. Omits removed processes.
  virtual StatusOr<FleetBatch> ListProcesses(const proto::ClusterStatusResponse& status) = 0;
  // Ends the step. Returns once each of batch serves in a run that began after topology_version.
  // After start_deadline another run may have the permit, so no restart may start then.
  virtual Status RestartBatch(const FleetBatch& batch, LogIndex topology_version,
                              absl::Time start_deadline, ReadinessOptions readiness) = 0;
  // As StopRequest::is_single_machine.
  virtual bool IsSingleMachine() const = 0;
};

}  // namespace waybill
