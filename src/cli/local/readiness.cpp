#include "cli/local/readiness.h"

#include <nlohmann/json.hpp>

#include "cli/http_client.h"
#include "cli/run_task.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 25ms;
constexpr Duration kAttemptTimeout = 2s;
constexpr std::string_view kClusterTarget = "/v1/cluster";

struct Probe {
  const LocalProcess* process;
  std::string_view target;
};

std::vector<Probe> ListProbes(const ClusterLayout& layout) {
  std::vector<Probe> probes;
  const LocalProcess* node = nullptr;
  for (const LocalProcess& process : layout.processes) {
    if (process.role == ProcessRole::kEtcd) probes.push_back({&process, "/health"});
    if (process.role == ProcessRole::kNode) {
      probes.push_back({&process, "/readyz"});
      node = &process;
    }
  }
  if (node != nullptr) probes.push_back({node, kClusterTarget});
  return probes;
}

Task<Status> SendProbe(Runtime& runtime, Probe probe) {
  CO_ASSIGN_OR_RETURN(const auto client,
                      HttpClient::Create(runtime, {.endpoints = {probe.process->GetHttpUrl()},
                                                   .attempt_timeout = kAttemptTimeout,
                                                   .total_timeout = 0s}));
  CO_ASSIGN_OR_RETURN(const std::string body,
                      co_await client->FetchBody({.target = std::string(probe.target)}));
  if (probe.target != kClusterTarget) co_return OkStatus();
  auto status = nlohmann::json::parse(body, nullptr, false);
  if (status.is_object() && status["healthy"] == true) co_return OkStatus();
  co_return MakeError(StatusCode::kUnavailable, "the cluster is not healthy; see `waybill status`");
}

Task<Status> PollUntilReady(Runtime& runtime, const ClusterLayout& layout, Duration timeout,
                            const std::function<Status()>& check_progress) {
  const TimePoint deadline = runtime.clock.GetTime() + timeout;
  for (const Probe& probe : ListProbes(layout)) {
    while (true) {
      const Status status = co_await SendProbe(runtime, probe);
      if (status.ok()) break;
      CO_RETURN_IF_ERROR(check_progress());
      if (runtime.clock.GetTime() >= deadline) {
        co_return MakeError(StatusCode::kDeadlineExceeded,
                            "the cluster is not ready after {} s: GET {} on {}: {}", timeout / 1.0s,
                            probe.target, probe.process->name, status);
      }
      co_await SleepFor(runtime.clock, kPollInterval);
    }
  }
  co_return check_progress();
}

}  // namespace

Status WaitUntilReady(const ClusterLayout& layout, Duration timeout,
                      const std::function<Status()>& check_progress) {
  return RunTask(PollUntilReady, layout, timeout, check_progress);
}

}  // namespace waybill
