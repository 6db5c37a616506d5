#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/log/coordination_log.h"
#include "coordinator/log/probe_pacer.h"
#include "metrics/metric_set.h"
#include "rpc/rpc_client.h"
#include "runtime/runtime.h"

namespace waybill {

struct CoordinatorOptions {
  std::string name;
  std::string rack;
  std::string listen_address;
  std::string advertised_address;
  std::string data_directory;  // Of LastInsertStore.
  ProbeOptions probe;
  // The least mean time between the starts of appends. Each append costs etcd the same CPU time,
  // however many commands it carries.
  Duration min_append_interval = 4ms;
  // Below the 16 records that the etcd launcher allows for when it proves a log complete.
  size_t max_appends_in_flight = 2;
  // A checkpoint round starts after this many records.
  uint64_t checkpoint_interval_records = 5000;
  // A replica that is further behind than this receives a snapshot.
  size_t retained_edits_per_shard = 8192;
  // The metrics of what lies outside the Runtime, such as the process and etcd.
  std::vector<MetricSource> metric_sources;
  // Adds the state of the log's servers to each cluster status.
  std::function<void(proto::ClusterStatusResponse&)> add_log_status = [](auto&) {};
  // Serves kCheckEtcdMembersMethod, if it is set.
  std::function<Task<StatusOr<proto::CheckEtcdMembersResponse>>(proto::CheckEtcdMembersRequest)>
      check_log_servers;
  // If it is set, a finalize also needs the consent of the log's servers.
  std::function<Task<Status>(ClusterVersion)> check_log_versions;
  // Adds what this host measures about the log's servers.
  std::function<void(proto::ControlHostReport&)> add_log_latencies = [](auto&) {};
  // Shared with whatever takes those measurements.
  std::shared_ptr<ProbePacer> probe_pacer = std::make_shared<ProbePacer>();
  // Makes a server the leader. Only called with a member_id that add_log_latencies has reported.
  std::function<Task<Status>(uint64_t member_id)> move_log_leader;
  // Receives the RPC address of each node that waits for a coordinator.
  std::function<void(const std::string&)> on_waiting_node = [](auto&) {};
  // Why the log's servers do not start, with the remedy, or an empty string.
  std::function<std::string()> get_log_wait_reason = [] { return ""; };
};

// One coordinator process. Destroying it at any moment is equivalent to a crash.
class Coordinator {
 public:
  // on_fatal_error is called at most once, if the process must exit. It must not destroy this.
  Coordinator(Runtime& runtime, CoordinationLog& log, CoordinatorOptions options,
              std::function<void(Status)> on_fatal_error);
  ~Coordinator();

  // Listens, then loads the log and registers in the background.
  Status Start();
  // Answers the requests that it has accepted, refuses others, and makes another coordinator the
  // appender. Returns within a few seconds; the caller then destroys this.
  Task<> Stop();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace waybill
