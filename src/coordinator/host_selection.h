// Pure functions that find the slow one among the control hosts.
#pragma once

#include <span>
#include <string>

#include "proto/health.pb.h"

namespace waybill {

// A coordinator and the etcd member beside it.
struct ControlHost {
  std::string address;
  proto::ControlHostReport report;
  proto::StageLatencies latencies;
};

using RoundTripList = google::protobuf::RepeatedPtrField<proto::RoundTrip>;

// Does nothing if latency_us is 0.
void AddRoundTrip(RoundTripList& round_trips, uint64_t peer_id, uint32_t latency_us);

// Derives each host's latencies from all the reports. A round trip does not tell which end is slow,
// but a slow host has only slow links, and each of the others has a fast one.
void AttributeLatencies(std::span<ControlHost> hosts);

// Whether etcd's leadership may be transferred to the member of host, which is one of hosts.
bool CanReceiveLeadership(const ControlHost& host, std::span<const ControlHost> hosts);

}  // namespace waybill
