#include "query/local_lookups.h"

namespace waybill {
namespace {

using TimelineResult = StatusOr<proto::TimelineResponse>;

Task<> StoreResult(Task<TimelineResult> handler, Future<TimelineResult> result) {
  result.SetValue(co_await handler);
}

}  // namespace

Task<TimelineResult> LocalLookups::CallTimeline(proto::TimelineRequest request, Duration timeout) {
  const Future<TimelineResult> result;
  handlers_.Spawn(StoreResult(service_.HandleTimeline(std::move(request)), result));
  if (!result.IsReady() && !co_await result.WaitUntil(clock_, clock_.GetTime() + timeout)) {
    co_return MakeError(StatusCode::kDeadlineExceeded,
                        "the local replica did not answer within {} ms", timeout / 1ms);
  }
  co_return co_await result.TakeValue();
}

}  // namespace waybill
