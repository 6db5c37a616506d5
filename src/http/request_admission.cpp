#include "http/request_admission.h"

#include "common/hash.h"
#include "common/late_events.h"

namespace waybill {
namespace {

constexpr Duration kMaxDelay = RequestAdmission::kMaxDelay;
// A request, or its refusal, takes about as much CPU time as this many bytes of events.
constexpr size_t kRequestCost = 8 * kKiB;
constexpr size_t kCompressionRatio = 8;
constexpr Duration kMaxRetryDelay = 4s;

// A refused batch returns older than most of its producer's. In the flow of its own class it takes
// turns with those, instead of queueing behind them again.
uint64_t GetAgeClass(Duration age) {
  return std::bit_width(uint64_t(std::clamp<Duration>(age, 0s, 2 * kMinLateAge) / 1s));
}

Task<> HoldTicket(Clock& clock, AdmissionQueue::Ticket /*ticket*/, Duration duration) {
  co_await SleepFor(clock, duration);
}

}  // namespace

ConnectionAdmission::ConnectionAdmission(RequestAdmission& shared, std::string_view peer_host)
    : shared_(shared), host_digest_(ComputeChecksum(peer_host)) {}

// If the client has left, the latency is a lower bound, and the shards may still work on its batch.
ConnectionAdmission::~ConnectionAdmission() {
  clock_.CancelTimer(outlier_timer_);
  EndLiveBatch();
  const Duration latency = clock_.GetTime() - body_end_time_.value_or(clock_.GetTime());
  if (cost_ == 0 || latency <= shared_.write_limit.GetTargetLatency()) return;
  shared_.write_limit.RecordBatch(latency, cost_, clock_.GetWallTimeUs(), shared_.writes);
  shared_.tasks.Spawn(HoldTicket(clock_, std::move(ticket_), std::min(latency, kMaxDelay)));
}

void ConnectionAdmission::RecordRequestStart() {
  start_time_ = clock_.GetTime();
  idle_surplus_ += start_time_ - idle_start_time_.value_or(start_time_);
  idle_surplus_ = std::min(idle_surplus_, 2 * kMaxDelay);
  cost_ = 0;
}

uint64_t ConnectionAdmission::ComputeFlowId(const ServerRequest& request, size_t body_size) const {
  return host_digest_ + request.producer_digest + 2 * GetSizeClass(body_size) + IsSparse();
}

Task<Status> ConnectionAdmission::AdmitWrite(const ServerRequest& request,
                                             std::optional<size_t> body_size, Duration age) {
  const size_t size = body_size.value_or(RequestAdmission::kMaxBatchCost / 4) *
                      (request.content_encoding.empty() ? 1 : kCompressionRatio);
  cost_ = std::min(size + kRequestCost, RequestAdmission::kMaxBatchCost);
  const AdmissionRequest admission = {cost_, ComputeFlowId(request, size) + GetAgeClass(age) * 128,
                                      clock_.GetTime() + kMaxDelay};
  if (age > kMinLateAge) {
    CO_RETURN_IF_ERROR(co_await shared_.backfills.WaitForStart({.cost = cost_}));
  }
  CO_ASSIGN_OR_RETURN(ticket_, co_await shared_.writes.Acquire(admission));
  outlier_timer_ = clock_.StartTimer(clock_.GetTime() + shared_.write_limit.GetOutlierLatency(),
                                     [this] { ticket_.reset(); });
  co_return OkStatus();
}

void ConnectionAdmission::RecordBodyEnd(Duration age) {
  body_end_time_ = clock_.GetTime();
  // A larger batch takes long by itself.
  is_live_ = ticket_ && age <= kMinLateAge && cost_ < RequestAdmission::kMaxBatchCost;
  if (is_live_) shared_.priority.StartBatch(*body_end_time_);
}

void ConnectionAdmission::EndLiveBatch() {
  if (std::exchange(is_live_, false)) shared_.priority.EndBatch(*body_end_time_);
}

void ConnectionAdmission::RecordResponse(const ServerResponse& response) {
  EndLiveBatch();
  const TimePoint now = clock_.GetTime();
  // A failure says nothing about the load.
  const auto end_time = response.status_code == 200 ? now : response.confirmation_time;
  if (cost_ > 0 && body_end_time_ && end_time) {
    shared_.write_limit.RecordBatch(*end_time - *body_end_time_, cost_, clock_.GetWallTimeUs(),
                                    shared_.writes);
  }
  clock_.CancelTimer(std::exchange(outlier_timer_, {}));
  ticket_.reset();
  body_end_time_.reset();
  idle_surplus_ = std::max(idle_surplus_ - (now - start_time_), -kMaxDelay);
  // The pause before a retry is no idle time.
  idle_start_time_ = response.status_code == 429 ? std::nullopt : std::optional(now);
}

// Each refused client gets its own time to return, so that refusals cost about a tenth of the
// useful work. The response waits only for what the advice cannot cover, as when clients ignore it.
Task<Duration> ConnectionAdmission::DelayRefusal() {
  const TimePoint now = clock_.GetTime();
  TimePoint& retry_time = shared_.retry_times[cost_ > 0];
  // Only a few lookups start in each of their pauses.
  retry_time += std::max(shared_.write_limit.EstimateServiceTime(10 * kRequestCost),
                         cost_ > 0 ? Duration() : 2 * shared_.priority.GetLookupPause());
  retry_time = std::clamp(retry_time, now, now + kMaxRetryDelay + kMaxDelay);
  const Duration retry_delay = std::min(retry_time - now, kMaxRetryDelay);
  co_await SleepUntil(clock_, std::min(retry_time - retry_delay, start_time_ + kMaxDelay));
  co_return retry_delay;
}

}  // namespace waybill
