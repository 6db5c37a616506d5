// Pure functions that compare the control hosts.
#pragma once

#include <span>
#include <string>

#include "proto/health.pb.h"
#include "runtime/slowness.h"

namespace waybill {

// A coordinator and the etcd member beside it.
struct ControlHost {
  std::string address;
  proto::ControlHostReport report;
};

// In each function, hosts starts with the caller's own.
using ControlHosts = std::span<const ControlHost>;

// Compares what the own host would add to a commit with what the others would.
Slowness UpdateHostSlowness(Slowness slowness, ControlHosts hosts, TimePoint now);
// The stage that contributes most to the latency of the own host.
proto::SlowStage FindSlowStage(ControlHosts hosts);

// The fastest other host that can append and is not slow, or null.
const ControlHost* SelectSuccessor(ControlHosts hosts);
// That host, if the own one is clearly more disturbed and etcd's leader can follow; or null.
const ControlHost* SelectLessDelayedSuccessor(ControlHosts hosts);
// Whether etcd's leadership may be transferred to the member of host, which is one of hosts.
bool CanReceiveLeadership(const ControlHost& host, ControlHosts hosts);

}  // namespace waybill
