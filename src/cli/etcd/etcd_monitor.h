#pragma once

#include <map>
#include <optional>

#include "coordinator/etcd_log.h"
#include "metrics/metric_set.h"

namespace waybill {

// Reports the etcd voters as one coordinator sees them. It calls them only during a scrape.
class EtcdMonitor {
 public:
  EtcdMonitor(Runtime& runtime, EtcdLog& log, std::shared_ptr<TlsContext> tls)
      : runtime_(runtime), log_(log), tls_(std::move(tls)) {}

  Task<> AddMetrics(MetricSet& metrics);

 private:
  struct Quota {
    std::optional<double> byte_count;
    TimePoint expiry_time = TimePoint::min();
  };

  Task<> AddMemberMetrics(std::string endpoint, MetricSet& metrics);
  Task<std::optional<double>> GetQuota(std::string endpoint);

  Runtime& runtime_;
  EtcdLog& log_;
  const std::shared_ptr<TlsContext> tls_;  // Null without TLS.
  std::map<std::string, Quota> quotas_;    // By endpoint.
};

}  // namespace waybill
