#include "coordinator_client/coordinator_client.h"

#include <algorithm>

namespace waybill {
namespace {

void AppendCoordinatorAddresses(const proto::Topology& topology,
                                std::vector<std::string>& addresses) {
  for (const proto::Process& process : topology.processes()) {
    if (process.role() == proto::ROLE_COORDINATOR) addresses.push_back(process.rpc_address());
  }
}

}  // namespace

CoordinatorClient::CoordinatorClient(Runtime& runtime, RpcClient& rpc,
                                     std::vector<std::string> addresses)
    : rpc_(rpc), configured_addresses_(std::move(addresses)), cluster_clock_(runtime.clock) {
  WAYBILL_CHECK(!configured_addresses_.empty());
  preferred_address_ = configured_addresses_.front();
}

void CoordinatorClient::UpdateAddresses(const proto::Topology& topology) {
  registered_addresses_.clear();
  AppendCoordinatorAddresses(topology, registered_addresses_);
}

void CoordinatorClient::AddFallbackAddresses(const proto::Topology& topology) {
  AppendCoordinatorAddresses(topology, configured_addresses_);
}

// All callers use the same order, so that after a failure they turn to the same coordinator.
std::vector<std::string> CoordinatorClient::ListOtherAddresses(
    const std::string& excluded_address) const {
  std::vector<std::string> addresses;
  for (const auto* candidates : {&registered_addresses_, &configured_addresses_}) {
    for (const std::string& address : *candidates) {
      if (address != excluded_address && std::ranges::count(addresses, address) == 0) {
        addresses.push_back(address);
      }
    }
  }
  return addresses;
}

}  // namespace waybill
