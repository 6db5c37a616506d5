#include "coordinator/failover/host_selection.h"

#include <algorithm>
#include <vector>

#include "runtime/wake_up_delay.h"

namespace waybill {
namespace {

using proto::LatencyRange;
using Estimator = uint64_t (LatencyRange::*)() const;

// A commit pays a control host's latency twice. Below this, that is a quarter of its p99.
constexpr Duration kSlownessMargin = 5ms;
// A transfer is an election, which fails unless two syncs and a round trip fit in etcd's timeout.
constexpr Duration kMaxTransfereeLatency = 30ms;

// What each of observers measures for calls to the member of host, in ascending order.
std::vector<Duration> ListMemberLatencies(const ControlHost& host, ControlHosts observers,
                                          Estimator estimator) {
  std::vector<Duration> latencies;
  for (const ControlHost& observer : observers) {
    for (const proto::MemberLatency& member : observer.report.members()) {
      if (member.member_id() != host.report.member_id()) continue;
      latencies.emplace_back(1us * (member.latency().*estimator)());
    }
  }
  std::ranges::sort(latencies);
  return latencies;
}

// Each stage is 0 if it is unknown.
using StageReader = Duration (*)(const ControlHost& host, ControlHosts hosts, Estimator estimator);

Duration GetNetworkLatency(const ControlHost& host, ControlHosts /*hosts*/, Estimator estimator) {
  return 1us * (host.report.network().*estimator)();
}

Duration GetSyncLatency(const ControlHost& host, ControlHosts /*hosts*/, Estimator estimator) {
  return 1us * (host.report.sync().*estimator)();
}

// The lowest latency bypasses the network, and the highest may be that of a slow observer.
Duration GetMemberLatency(const ControlHost& host, ControlHosts hosts, Estimator estimator) {
  const std::vector<Duration> latencies = ListMemberLatencies(host, hosts, estimator);
  return latencies.size() > 1 ? latencies[1] : Duration();
}

Duration ComputeTotalLatency(const ControlHost& host, ControlHosts hosts, Estimator estimator) {
  return std::max(GetNetworkLatency(host, hosts, estimator),
                  GetMemberLatency(host, hosts, estimator)) +
         GetSyncLatency(host, hosts, estimator);
}

bool HasMeasuredMember(const ControlHost& host, ControlHosts hosts) {
  return host.report.has_sync() &&
         ListMemberLatencies(host, hosts, &LatencyRange::recent_us).size() > 1;
}

// Otherwise host could look fast only because less is known about it than about the own host.
bool IsComparable(const ControlHost& host, ControlHosts hosts) {
  const proto::ControlHostReport& own_report = hosts.front().report;
  const bool needs_member = own_report.has_sync() || own_report.member_id() != 0;
  return host.report.has_network() && (!needs_member || HasMeasuredMember(host, hosts));
}

}  // namespace

// In a sum, the noise of all the stages would hide a slow one.
Slowness UpdateHostSlowness(Slowness slowness, ControlHosts hosts, TimePoint now) {
  for (const StageReader get_latency : {GetMemberLatency, GetNetworkLatency, GetSyncLatency}) {
    std::vector<AlternativeLatency> alternatives;
    for (const ControlHost& host : hosts.subspan(1)) {
      if (!IsComparable(host, hosts)) continue;
      alternatives.push_back({get_latency(host, hosts, &LatencyRange::recent_us),
                              1us * host.report.loaded_latency_us()});
    }
    const TimePoint previous_end_time = slowness.end_time;
    slowness =
        UpdateSlowness(slowness, get_latency(hosts.front(), hosts, &LatencyRange::sustained_us),
                       alternatives, kSlownessMargin, now);
    if (slowness.end_time == previous_end_time || slowness.loaded_latency == Duration()) continue;
    // The roles leave before the low estimate has reached the full latency.
    slowness.loaded_latency = std::max(slowness.loaded_latency,
                                       get_latency(hosts.front(), hosts, &LatencyRange::recent_us));
  }
  return slowness;
}

// A starved process lengthens every stage, and a slow disk lengthens the calls to its member.
proto::SlowStage FindSlowStage(ControlHosts hosts) {
  const ControlHost& host = hosts.front();
  const Duration min_latency = ComputeTotalLatency(host, hosts, &LatencyRange::sustained_us) / 3;
  if (1us * host.report.loop_delay().recent_us() > min_latency) return proto::SLOW_STAGE_CPU;
  if (1us * host.report.sync().recent_us() > min_latency) return proto::SLOW_STAGE_DISK;
  const std::vector<Duration> local_calls =
      ListMemberLatencies(host, hosts.first(1), &LatencyRange::recent_us);
  return !local_calls.empty() && local_calls.front() > min_latency ? proto::SLOW_STAGE_CPU
                                                                   : proto::SLOW_STAGE_NETWORK;
}

const ControlHost* SelectSuccessor(ControlHosts hosts) {
  const ControlHost* successor = nullptr;
  Duration min_latency = Duration::max();
  for (const ControlHost& host : hosts.subspan(1)) {
    if (!IsComparable(host, hosts) || !host.report.can_append() || host.report.has_slowness()) {
      continue;
    }
    const auto latency =
        std::max<Duration>(ComputeTotalLatency(host, hosts, &LatencyRange::recent_us),
                           1us * host.report.loaded_latency_us());
    if (latency >= min_latency) continue;
    min_latency = latency;
    successor = &host;
  }
  return successor;
}

const ControlHost* SelectLessDelayedSuccessor(ControlHosts hosts) {
  const auto get_delay = [](const ControlHost& host) {
    return MachineDelay{host.address, host.report.wake_up_delay_us()};
  };
  const ControlHost* const successor = SelectSuccessor(hosts);
  if (successor == nullptr || !ShouldMoveRole(get_delay(hosts.front()), get_delay(*successor))) {
    return nullptr;
  }
  const bool would_leave_leader =
      hosts.front().report.is_leader() &&
      !(successor->report.can_lead() && CanReceiveLeadership(*successor, hosts));
  return would_leave_leader ? nullptr : successor;
}

bool CanReceiveLeadership(const ControlHost& host, ControlHosts hosts) {
  const auto get_member_id = [](const ControlHost& other) { return other.report.member_id(); };
  // If several coordinators list one member first, its host is unknown.
  return HasMeasuredMember(host, hosts) &&
         ComputeTotalLatency(host, hosts, &LatencyRange::sustained_us) <= kMaxTransfereeLatency &&
         std::ranges::count(hosts, get_member_id(host), get_member_id) == 1;
}

}  // namespace waybill
