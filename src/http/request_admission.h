#pragma once

#include <array>
#include <functional>
#include <optional>

#include "http/http_message.h"
#include "http/live_write_priority.h"
#include "http/write_limit.h"
#include "runtime/loop_admission.h"

namespace waybill {

// Returns the age of the newest event in the first bytes of a batch's body, or zero without one.
using BatchAgeEstimator = std::function<Duration(ServerRequest&, std::string_view body_prefix)>;

// The queues in front of one server's writes and lookups. See docs/routing.md.
struct RequestAdmission {
  static constexpr Duration kMaxDelay = 1s;  // Half of the commands' attempt timeout.
  // A larger batch counts as this, so that it does not block the others while it is parsed.
  static constexpr size_t kMaxBatchCost = kMiB;

  // body_prefix may be the whole body.
  Duration EstimateAge(ServerRequest& request, std::string_view body_prefix) const {
    return estimate_batch_age ? estimate_batch_age(request, body_prefix) : Duration();
  }
  // Whether the age of a batch can affect its admission.
  bool IsCongested() const {
    return priority.GetBackfillPause() > 0s || writes.GetUsedCapacity() >= writes.GetCapacity();
  }

  Clock& clock;
  BatchAgeEstimator estimate_batch_age;  // May be empty.
  WriteLimit write_limit;
  AdmissionQueue writes{clock, "the cluster's writers", write_limit.GetByteCount(), kMaxDelay,
                        2 * write_limit.GetByteCount()};
  LiveWritePriority priority{clock};
  LoopAdmission lookups{clock, LoopAdmission::kLookupCapacity,
                        [this] { return priority.GetLookupPause(); }};
  LoopAdmission backfills{clock, 256 * kKiB, [this] { return priority.GetBackfillPause(); }};
  std::array<TimePoint, 2> retry_times;  // Of the last refused read, and write.
  TaskScope tasks;
};

// Decides, from their headers, when the requests of one connection start.
class ConnectionAdmission {
 public:
  ConnectionAdmission(RequestAdmission& shared, std::string_view peer_host);
  ~ConnectionAdmission();

  void RecordRequestStart();
  // body_size is absent for a chunked body. age is as BatchAgeEstimator returns it.
  Task<Status> AdmitWrite(const ServerRequest& request, std::optional<size_t> body_size,
                          Duration age = {});
  Task<Status> AdmitLookup(const ServerRequest& request) {
    return shared_.lookups.WaitForStart({.flow_id = ComputeFlowId(request, 0)});
  }
  // age is that of a batch, which its first bytes may not have shown to AdmitWrite.
  void RecordBodyEnd(Duration age = {});
  void RecordResponse(const ServerResponse& response);
  // Precedes each 429. Returns the delay that it should advise.
  Task<Duration> DelayRefusal();
  // Tells apart the producers that share an address and their headers. One without a backlog leaves
  // its connections idle for most of the time.
  bool IsSparse() const { return idle_surplus_ > 0s; }

 private:
  uint64_t ComputeFlowId(const ServerRequest& request, size_t body_size) const;
  void EndLiveBatch();

  RequestAdmission& shared_;
  Clock& clock_ = shared_.clock;
  const uint64_t host_digest_;
  Duration idle_surplus_{};  // The recent idle time, less the time in requests.
  TimePoint start_time_ = clock_.GetTime();
  std::optional<TimePoint> idle_start_time_;
  size_t cost_ = 0;                // Of the request, if it is a batch.
  bool is_live_ = false;           // Whether shared_.priority counts the request.
  AdmissionQueue::Ticket ticket_;  // Until the batch is an outlier.
  TimerId outlier_timer_;
  std::optional<TimePoint> body_end_time_;  // Until the response.
};

}  // namespace waybill
