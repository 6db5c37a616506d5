#include "recovery/omitted_erasures.h"

#include <map>

#include "manifest/proto_conversion.h"
#include "recovery/retry.h"
#include "rpc/methods.h"
#include "storage/decided_entries.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 10s;

struct Holder {
  const proto::Process* node = nullptr;
  std::string entry_id;
};

template <typename Request, typename Response>
Task<StatusOr<Response>> CallNode(Clock& clock, RpcClient& rpc, Method<Request, Response> method,
                                  const proto::Process& node, Request request, Duration timeout) {
  auto response = co_await RetryCall(clock, timeout, [&] {
    return rpc.Call(method, {node.rpc_address(), node.id()}, request, kCallTimeout);
  });
  CO_RETURN_IF_ERROR(AddContext(response.status(), "node " + node.name()));
  co_return response;
}

Task<StatusOr<uint64_t>> CountOmittedErasures(Runtime& runtime, RpcClient& rpc, Holder holder,
                                              Duration timeout) {
  proto::SalvageRequest request;
  request.set_job_id(runtime.random() | 1);
  request.set_entry_id(holder.entry_id);
  request.set_should_insert(true);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto progress, co_await CallNode(runtime.clock, rpc, kSalvageMethod,
                                                               *holder.node, request, timeout));
    if (!progress.is_finished()) continue;
    if (progress.error().empty()) co_return progress.omitted_erasure_count();
    co_return MakeError(StatusCode::kUnavailable, "entry {} on node {}: {}", holder.entry_id,
                        holder.node->name(), progress.error());
  }
}

}  // namespace

Task<StatusOr<std::vector<OmittedErasures>>> FindOmittedErasures(Runtime& runtime, RpcClient& rpc,
                                                                 std::vector<proto::Process> nodes,
                                                                 std::set<PartId> part_ids,
                                                                 Duration timeout) {
  std::map<PartId, Holder> holders;
  for (const proto::Process& node : nodes) {
    proto::ListQuarantineRequest request;
    request.set_after_id("");
    for (bool has_more = true; has_more && !part_ids.empty();) {
      CO_ASSIGN_OR_RETURN(
          const auto page,
          co_await CallNode(runtime.clock, rpc, kListQuarantineMethod, node, request, timeout));
      has_more = page.has_more();
      for (const proto::ListedQuarantineEntry& entry : page.entries()) {
        request.set_after_id(entry.id());
        const PartId id = FromProto(entry.record().part_id());
        if (entry.record().detail().ends_with(kDecidedDetailSuffix)) {
          part_ids.erase(id);
          holders.erase(id);
        } else if (part_ids.contains(id) && !node.binary_version().starts_with("4.0.") &&
                   entry.record().reason() == proto::QuarantineRecord::UNKNOWN) {
          holders.try_emplace(id, &node, entry.id());
        }
      }
    }
  }
  std::vector<OmittedErasures> omissions;
  for (const auto& [id, holder] : holders) {
    CO_ASSIGN_OR_RETURN(const uint64_t count,
                        co_await CountOmittedErasures(runtime, rpc, holder, timeout));
    if (count > 0) omissions.push_back({holder.node->name(), holder.entry_id, count});
  }
  co_return omissions;
}

}  // namespace waybill
