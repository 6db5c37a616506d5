#include "cli/etcd/etcd_monitor.h"

#include <cstdlib>

#include "cli/http_client.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 750ms;
constexpr Duration kPollInterval = 1s;
// A single failure can be a leader election.
constexpr int kMinDownFailureCount = 2;
// etcd states its quota only in its own metrics, which are large. It changes only at a restart.
constexpr Duration kQuotaLifetime = 60s;

Task<StatusOr<double>> FetchQuota(Runtime& runtime, std::string endpoint,
                                  std::shared_ptr<TlsContext> tls) {
  CO_ASSIGN_OR_RETURN(const auto client,
                      HttpClient::Create(runtime, {.endpoints = {std::move(endpoint)},
                                                   .tls = std::move(tls),
                                                   .attempt_timeout = kCallTimeout,
                                                   .total_timeout = 0s}));
  CO_ASSIGN_OR_RETURN(const std::string text, co_await client->FetchBody({.target = "/metrics"}));
  constexpr std::string_view kPrefix = "\netcd_server_quota_backend_bytes ";
  const size_t offset = text.find(kPrefix);
  if (offset == std::string::npos) co_return absl::NotFoundError("etcd's metrics lack its quota");
  co_return std::strtod(text.c_str() + offset + kPrefix.size(), nullptr);
}

}  // namespace

Task<> EtcdMonitor::PollMembers() {
  while (true) {
    const std::vector<std::string> endpoints = log_.ListEndpoints();
    std::erase_if(consecutive_failure_counts_, [&](const auto& entry) {
      return std::ranges::count(endpoints, entry.first) == 0;
    });
    TaskGroup members;
    for (const std::string& endpoint : endpoints) {
      members.Spawn(PollMember(endpoint, consecutive_failure_counts_[endpoint]));
    }
    co_await members.WaitForAll();
    co_await SleepFor(runtime_.clock, kPollInterval);
  }
}

Task<> EtcdMonitor::PollMember(std::string endpoint, int& failure_count) {
  const bool is_up = (co_await log_.GetMemberStatus(std::move(endpoint), kCallTimeout)).ok();
  failure_count = is_up ? 0 : failure_count + 1;
}

void EtcdMonitor::AddClusterStatus(proto::ClusterStatusResponse& status) const {
  for (const auto& [endpoint, failure_count] : consecutive_failure_counts_) {
    proto::EtcdMemberStatus& member = *status.add_etcd_members();
    member.set_endpoint(endpoint);
    member.set_is_up(failure_count < kMinDownFailureCount);
  }
}

Task<> EtcdMonitor::AddMetrics(MetricSet& metrics) {
  const std::vector<std::string> endpoints = log_.ListEndpoints();
  std::erase_if(quotas_,
                [&](const auto& entry) { return std::ranges::count(endpoints, entry.first) == 0; });
  TaskGroup members;
  for (const std::string& endpoint : endpoints) members.Spawn(AddMemberMetrics(endpoint, metrics));
  co_await members.WaitForAll();
}

Task<> EtcdMonitor::AddMemberMetrics(std::string endpoint, MetricSet& metrics) {
  const StatusOr<etcd::StatusResponse> status =
      co_await log_.GetMemberStatus(endpoint, kCallTimeout);
  const MetricLabels labels = {{"member", endpoint}};
  metrics.AddGauge("waybill_etcd_member_up", "1 if the etcd voter answers and knows a leader.",
                   status.ok(), labels);
  if (!status.ok()) {
    quotas_.erase(endpoint);
    co_return;
  }
  metrics.AddGauge("waybill_etcd_database_bytes", "Size of the member's database file.",
                   status->database_byte_count(), labels);
  if (const std::optional<double> quota = co_await GetQuota(endpoint)) {
    metrics.AddGauge("waybill_etcd_quota_bytes", "The size at which the member refuses writes.",
                     *quota, labels);
  }
}

Task<std::optional<double>> EtcdMonitor::GetQuota(std::string endpoint) {
  if (runtime_.clock.GetTime() >= quotas_[endpoint].expiry_time) {
    const StatusOr<double> byte_count = co_await FetchQuota(runtime_, endpoint, tls_);
    if (byte_count.ok())
      quotas_[endpoint] = {*byte_count, runtime_.clock.GetTime() + kQuotaLifetime};
  }
  co_return quotas_[endpoint].byte_count;
}

}  // namespace waybill
