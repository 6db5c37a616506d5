#include "http/request_admission.h"

#include <array>

#include "common/hash.h"

namespace waybill {
namespace {

// A request takes about as much CPU time as this many bytes of events.
constexpr size_t kRequestCost = 8 * kKiB;
// A refusal takes up to 200 us of CPU time, and a lower value costs goodput (journal/admission.md).
constexpr Duration kRefusalInterval = 2ms;
constexpr Duration kMaxRetryDelay = 4s;
constexpr size_t kCompressionRatio = 8;

uint64_t ComputeFlowId(const ServerRequest& request, RequestAdmission::ConnectionState connection,
                       size_t body_size) {
  return ComputeChecksum(
      connection.peer_host,
      ComputeChecksum(GetValueBytes(std::array<uint64_t, 3>{
          request.producer_digest, connection.is_sparse, GetSizeClass(body_size)})));
}

Task<> HoldTicket(Clock& clock, AdmissionQueue::Ticket /*ticket*/, Duration duration) {
  co_await SleepFor(clock, duration);
}

}  // namespace

void RequestAdmission::ConnectionUsage::RecordRequestStart(TimePoint now) {
  idle_surplus_ = std::min(idle_surplus_ + (now - change_time_.value_or(now)), 2 * kMaxDelay);
  change_time_ = now;
}

// The pause before a retry is no idle time.
void RequestAdmission::ConnectionUsage::RecordResponse(bool is_refusal, TimePoint now) {
  idle_surplus_ = std::max(idle_surplus_ - (now - change_time_.value_or(now)), -kMaxDelay);
  change_time_ = is_refusal ? std::nullopt : std::optional(now);
}

RequestAdmission::WritePermit::WritePermit(RequestAdmission& owner, AdmissionQueue::Ticket ticket,
                                           size_t cost)
    : owner_(owner),
      ticket_(std::move(ticket)),
      cost_(cost),
      outlier_timer_(
          owner.clock_.StartTimer(owner.clock_.GetTime() + owner.write_limit_.GetOutlierLatency(),
                                  [this] { ticket_.reset(); })) {}

void RequestAdmission::WritePermit::RecordResponse(const ServerResponse& response) {
  has_response_ = true;
  confirmation_time_ = response.confirmation_time;
  if (response.status_code == 200) confirmation_time_ = owner_.clock_.GetTime();
}

RequestAdmission::WritePermit::~WritePermit() {
  Clock& clock = owner_.clock_;
  clock.CancelTimer(outlier_timer_);
  // A failure says nothing about the load.
  if (!body_end_time_ || (has_response_ && !confirmation_time_)) return;
  const Duration latency = confirmation_time_.value_or(clock.GetTime()) - *body_end_time_;
  // If the client has left, the latency is only a lower bound.
  if (!has_response_ && latency <= owner_.write_limit_.GetTargetLatency()) return;
  owner_.write_limit_.RecordBatch(latency, cost_, clock.GetWallTimeUs(), owner_.writes_);
  if (has_response_) return;
  // The shards may still work for that client.
  owner_.tasks_.Spawn(HoldTicket(clock, std::move(ticket_), std::min(latency, kMaxDelay)));
}

Task<Status> RequestAdmission::AdmitWrite(const ServerRequest& request,
                                          std::optional<size_t> body_size,
                                          ConnectionState connection,
                                          std::optional<WritePermit>& permit) {
  const size_t size = body_size.value_or(kMaxBatchCost / 4) *
                      (request.content_encoding.empty() ? 1 : kCompressionRatio);
  const size_t cost = std::min(size + kRequestCost, kMaxBatchCost);
  CO_ASSIGN_OR_RETURN(AdmissionQueue::Ticket ticket,
                      co_await writes_.Acquire({cost, ComputeFlowId(request, connection, size)}));
  permit.emplace(*this, std::move(ticket), cost);
  co_return OkStatus();
}

Task<Status> RequestAdmission::AdmitLookup(const ServerRequest& request,
                                           ConnectionState connection) {
  return lookups_.WaitForStart({.flow_id = ComputeFlowId(request, connection, 0)});
}

// Each refused client gets its own time to return, so that refusals cost a tenth of the useful
// work. The response waits only for what the advice cannot cover, as when clients ignore it.
Task<Duration> RequestAdmission::DelayRefusal(bool is_write, TimePoint arrival_time) {
  const TimePoint now = clock_.GetTime();
  TimePoint& retry_time = retry_times_[is_write];
  retry_time += std::max(kRefusalInterval, writes_.EstimateServiceTime(10 * kRequestCost));
  retry_time = std::clamp(retry_time, now, now + kMaxRetryDelay + kMaxDelay);
  const Duration retry_delay = std::min(retry_time - now, kMaxRetryDelay);
  co_await SleepUntil(clock_, std::min(retry_time - retry_delay, arrival_time + kMaxDelay));
  co_return retry_delay;
}

}  // namespace waybill
