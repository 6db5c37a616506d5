#include "coordinator/host_selection.h"

#include <algorithm>
#include <vector>

#include "health/stage_latencies.h"

namespace waybill {
namespace {

// A transfer is an election, which fails unless two syncs and a round trip fit in etcd's timeout.
constexpr Duration kMaxTransfereeLatency = 30ms;

uint32_t FindLatencyUs(const RoundTripList& round_trips, uint64_t peer_id) {
  const auto entry = std::ranges::find(round_trips, peer_id, &proto::RoundTrip::peer_id);
  return entry == round_trips.end() ? 0 : entry->latency_us();
}

uint32_t GetRoundTripUs(const ControlHost& caller, const ControlHost& callee) {
  return FindLatencyUs(caller.report.coordinator_round_trips(), callee.report.coordinator_id());
}

// Returns the known value with the given index in ascending order, or 0.
uint32_t SelectKnownValue(std::vector<uint32_t> values, size_t index) {
  std::erase(values, 0);
  std::ranges::sort(values);
  return index < values.size() ? values[index] : 0;
}

}  // namespace

void AddRoundTrip(RoundTripList& round_trips, uint64_t peer_id, uint32_t latency_us) {
  if (latency_us == 0) return;
  proto::RoundTrip& round_trip = *round_trips.Add();
  round_trip.set_peer_id(peer_id);
  round_trip.set_latency_us(latency_us);
}

void AttributeLatencies(std::span<ControlHost> hosts) {
  for (ControlHost& host : hosts) {
    std::vector<uint32_t> link_latencies;
    std::vector<uint32_t> member_latencies;
    for (const ControlHost& other : hosts) {
      link_latencies.push_back(std::max(GetRoundTripUs(host, other), GetRoundTripUs(other, host)));
      member_latencies.push_back(
          FindLatencyUs(other.report.member_round_trips(), host.report.member_id()));
    }
    host.latencies.set_network_us(SelectKnownValue(link_latencies, 0));
    // The lowest is that of the member's own host, which bypasses the network.
    host.latencies.set_etcd_us(SelectKnownValue(member_latencies, 1));
    host.latencies.set_disk_us(host.report.sync_us());
  }
}

bool CanReceiveLeadership(const ControlHost& host, std::span<const ControlHost> hosts) {
  const auto get_member_id = [](const ControlHost& other) { return other.report.member_id(); };
  // If several coordinators list one member first, its host is unknown.
  return host.latencies.etcd_us() != 0 && host.latencies.disk_us() != 0 &&
         GetTotalLatency(host.latencies) <= kMaxTransfereeLatency &&
         std::ranges::count(hosts, get_member_id(host), get_member_id) == 1;
}

}  // namespace waybill
