#pragma once

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "simulation/cluster/realistic_profile.h"
#include "simulation/cluster/simulation_logger.h"

namespace waybill {

// One shard and several gateways with realistic delays, under an open-loop load. Every request
// must succeed, with exact counts. All durations are simulated.
class LatencyFixture {
 public:
  struct Latencies {
    Duration write_p99{};
    Duration lookup_p99{};
    Duration longest_wait{};
  };

  explicit LatencyFixture(uint64_t seed, size_t gateway_count);
  ~LatencyFixture();

  // Sends a batch and two lookups in each mean_interval.
  void StartLoad(Duration mean_interval, size_t batch_row_count);
  // Of the requests that end within the next duration.
  Latencies MeasureLatencies(Duration duration);

  proto::ClusterStatusResponse GetStatus();
  // In assignment order.
  Server& GetReplica(int index);
  std::string GetWriterName();
  std::map<std::string, proto::SlowStage> ListSlowNodes();
  uint64_t CountQuarantinedParts();

 protected:
  World world_;
  SimulationLogger logger_;
  Scenario scenario_;
  Verdict verdict_;
  SimulatedCluster cluster_;

 private:
  Task<> RunLoad(Duration mean_interval, size_t batch_row_count);
  Task<> WriteBatch(size_t row_count);
  Task<> LookUpShipment();
  Server& DrawGateway();
  std::string DrawShipmentId();

  Random random_;  // So that two runs of one seed have the same load.
  proto::Topology topology_;
  int64_t sent_row_count_ = 0;
  std::vector<Duration> write_latencies_;
  std::vector<Duration> lookup_latencies_;
  TaskScope tasks_;
};

}  // namespace waybill
