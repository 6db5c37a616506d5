#include "coordinator/coordinator_client.h"

#include <algorithm>

namespace waybill {

CoordinatorClient::CoordinatorClient(Runtime& /*runtime*/, RpcClient& rpc,
                                     std::vector<std::string> addresses)
    : rpc_(rpc), configured_addresses_(std::move(addresses)) {
  WAYBILL_CHECK(!configured_addresses_.empty());
  preferred_address_ = configured_addresses_.front();
}

void CoordinatorClient::UpdateAddresses(const proto::Topology& topology) {
  registered_addresses_.clear();
  for (const proto::Process& process : topology.processes()) {
    if (process.role() == proto::ROLE_COORDINATOR) {
      registered_addresses_.push_back(process.rpc_address());
    }
  }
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
