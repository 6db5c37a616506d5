#include "backup/offset_import.h"

#include <string>
#include <utility>
#include <vector>

#include "coordinator/coordinator_client.h"
#include "manifest/used_offsets.h"

namespace waybill {

Task<Status> ImportUsedOffsets(NodeContext& node, const proto::UsedOffsets& used) {
  const proto::Topology& topology = node.topology->GetMessage();
  if (ContainsUsedOffsets(topology.used_offsets(), used)) co_return OkStatus();
  CO_RETURN_IF_ERROR(node.topology->CheckFeature(kUsedOffsetsFeature));
  std::vector<std::string> addresses;
  for (const proto::Process& process : topology.processes()) {
    if (process.role() == proto::ROLE_COORDINATOR) addresses.push_back(process.rpc_address());
  }
  if (addresses.empty()) co_return absl::UnavailableError("no coordinator has registered");
  CoordinatorClient coordinators(node.runtime, node.rpc, std::move(addresses));
  proto::AddUsedOffsetsRequest request;
  *request.mutable_change()->mutable_added() = used;
  request.mutable_change()->set_current_time_us(node.runtime.clock.GetWallTimeUs());
  co_return (co_await coordinators.Call(kAddUsedOffsetsMethod, std::move(request))).status();
}

}  // namespace waybill
