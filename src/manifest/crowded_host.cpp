#include "manifest/crowded_host.h"

#include <algorithm>

namespace waybill {
namespace {

std::string_view GetHost(const proto::Process& process) {
  const std::string_view address = process.rpc_address();
  return address.substr(0, address.rfind(':'));
}

}  // namespace

int64_t CountNodesOnSameHost(const Topology& topology, NodeId node_id) {
  const proto::Process* const node = topology.FindProcess(node_id);
  if (node == nullptr) return 0;
  return std::ranges::count_if(topology.GetMessage().processes(), [&](const proto::Process& other) {
    return other.role() == proto::ROLE_NODE && GetHost(other) == GetHost(*node);
  });
}

}  // namespace waybill
