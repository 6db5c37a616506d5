#include "recovery/omitted_erasures.h"

#include <map>

#include "manifest/manifest.h"
#include "manifest/proto_conversion.h"
#include "part/erasure_set.h"
#include "recovery/retry.h"
#include "rpc/methods.h"
#include "storage/decided_entries.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 10s;
// A node of 4.0 lists its whole quarantine for each inspected entry. This many take about 10 s.
constexpr int kMaxInspectedEntryCount = 2000;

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

Task<StatusOr<proto::ListQuarantineResponse>> ListEntries(Clock& clock, RpcClient& rpc,
                                                          const proto::Process& node,
                                                          Duration timeout) {
  proto::ListQuarantineResponse list;
  proto::ListQuarantineRequest request;
  request.set_after_id("");
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await CallNode(clock, rpc, kListQuarantineMethod, node,
                                                           request, timeout));
    list.mutable_entries()->MergeFrom(page.entries());
    if (!page.has_more() || page.entries().empty()) co_return list;
    request.set_after_id(page.entries().rbegin()->id());
  }
}

Task<StatusOr<proto::SalvageResponse>> SalvageEntry(Runtime& runtime, RpcClient& rpc, Holder holder,
                                                    bool should_insert, Duration timeout) {
  proto::SalvageRequest request;
  request.set_job_id(runtime.random() | 1);
  request.set_entry_id(holder.entry_id);
  request.set_should_insert(should_insert);
  while (true) {
    auto progress =
        co_await CallNode(runtime.clock, rpc, kSalvageMethod, *holder.node, request, timeout);
    if (!progress.ok() || progress->is_finished()) co_return progress;
  }
}

}  // namespace

Task<StatusOr<bool>> HasQuarantinedErasures(Runtime& runtime, RpcClient& rpc, proto::Process node,
                                            ClusterId cluster_id, Duration timeout) {
  CO_ASSIGN_OR_RETURN(const auto list, co_await ListEntries(runtime.clock, rpc, node, 0s));
  if (list.entries_size() > kMaxInspectedEntryCount) co_return true;
  for (const proto::ListedQuarantineEntry& entry : list.entries()) {
    const PartId id = FromProto(entry.record().part_id());
    if (id == PartId{} || id.GetOrigin() != PartOrigin::kInsert) continue;
    const Holder holder{&node, entry.id()};
    CO_ASSIGN_OR_RETURN(
        const auto inspection,
        co_await SalvageEntry(runtime, rpc, holder, /*should_insert=*/false, timeout));
    if (inspection.cluster_id() == cluster_id &&
        HasErasureRows(FromProto(inspection.part()).part)) {
      co_return true;
    }
  }
  co_return false;
}

Task<StatusOr<std::vector<OmittedErasures>>> FindOmittedErasures(Runtime& runtime, RpcClient& rpc,
                                                                 std::vector<proto::Process> nodes,
                                                                 std::set<PartId> part_ids,
                                                                 Duration timeout) {
  std::map<PartId, Holder> holders;
  for (const proto::Process& node : nodes) {
    CO_ASSIGN_OR_RETURN(const auto list, co_await ListEntries(runtime.clock, rpc, node, timeout));
    for (const proto::ListedQuarantineEntry& entry : list.entries()) {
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
  std::vector<OmittedErasures> omissions;
  for (const auto& [id, holder] : holders) {
    CO_ASSIGN_OR_RETURN(const auto result, co_await SalvageEntry(runtime, rpc, holder,
                                                                 /*should_insert=*/true, timeout));
    if (!result.error().empty()) {
      co_return MakeError(StatusCode::kUnavailable, "entry {} on node {}: {}", holder.entry_id,
                          holder.node->name(), result.error());
    }
    if (result.omitted_erasure_count() == 0) continue;
    omissions.push_back({holder.node->name(), holder.entry_id, result.omitted_erasure_count()});
  }
  co_return omissions;
}

}  // namespace waybill
