#include "replica/erasure_loader.h"

#include "common/log.h"
#include "part/erased_rows.h"

namespace waybill {
namespace {

constexpr Duration kRetryDelay = 500ms;

}  // namespace

Task<> LoadErasureRuns(NodeContext& context, ShardState& state, Reconciler& reconciler) {
  ErasureIndex& index = state.GetErasureIndex();
  while (true) {
    std::vector<std::shared_ptr<const Part>> parts;
    for (const LivePart* part : index.ListUnloadedParts()) parts.push_back(part->stored->part);
    if (parts.empty()) co_await index.GetLoadSignal().Wait();
    bool has_failure = false;
    for (std::shared_ptr<const Part>& part : parts) {
      const PartId id = part->GetInfo().id;
      auto run = co_await RunOnWorker(context.runtime.workers, Lane::kRead,
                                      [part = std::move(part)] { return ReadErasureRun(*part); });
      if (run.ok()) {
        index.SetRun(id, *std::move(run));
        state.GetChangeSignal().NotifyAll();
        continue;
      }
      LogWarning("cannot load the erasures of a part",
                 {{"shard", state.GetShardId()}, {"part", id}, {"error", run.status()}});
      reconciler.ReportReadError(id, run.status());
      has_failure = true;
    }
    if (has_failure) co_await SleepFor(context.runtime.clock, kRetryDelay);
  }
}

}  // namespace waybill
