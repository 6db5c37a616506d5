#pragma once

#include <array>
#include <optional>
#include <set>

#include "http/http_message.h"
#include "http/write_limit.h"
#include "runtime/loop_admission.h"

namespace waybill {

// The queues in front of one server's writes and lookups. See docs/routing.md.
struct RequestAdmission {
  static constexpr Duration kMaxDelay = 1s;  // Half of the commands' attempt timeout.
  // A larger batch counts as this, so that it does not block the others while it is parsed.
  static constexpr size_t kMaxBatchCost = kMiB;

  Duration GetLookupPause() const;
  size_t GetWaitingBound() const;

  Clock& clock;
  Duration write_latency{};
  TimePoint write_time;
  std::multiset<TimePoint> write_start_times;
  WriteLimit write_limit;
  AdmissionQueue writes{clock, "the cluster's writers", write_limit.GetByteCount(), kMaxDelay,
                        GetWaitingBound()};
  LoopAdmission lookups{clock, [this] { return GetLookupPause(); }};
  std::array<TimePoint, 2> retry_times;  // Of the last refused read, and write.
  TaskScope tasks;
};

// Decides, from their headers, when the requests of one connection start.
class ConnectionAdmission {
 public:
  ConnectionAdmission(RequestAdmission& shared, std::string_view peer_host);
  ~ConnectionAdmission();

  void RecordRequestStart();
  // body_size is absent for a chunked body.
  Task<Status> AdmitWrite(const ServerRequest& request, std::optional<size_t> body_size);
  Task<Status> AdmitLookup(const ServerRequest& request) {
    return shared_.lookups.WaitForStart({.flow_id = ComputeFlowId(request, 0)});
  }
  void RecordBodyEnd();
  void EndWrite();
  void RecordResponse(const ServerResponse& response);
  // Precedes each 429. Returns the delay that it should advise.
  Task<Duration> DelayRefusal();
  // Tells apart the producers that share an address and their headers. One without a backlog leaves
  // its connections idle for most of the time.
  bool IsSparse() const { return idle_surplus_ > 0s; }

 private:
  uint64_t ComputeFlowId(const ServerRequest& request, size_t body_size) const;

  RequestAdmission& shared_;
  Clock& clock_ = shared_.clock;
  const uint64_t host_digest_;
  Duration idle_surplus_{};  // The recent idle time, less the time in requests.
  TimePoint start_time_ = clock_.GetTime();
  std::optional<TimePoint> idle_start_time_;
  size_t cost_ = 0;                // Of the request, if it is a batch.
  AdmissionQueue::Ticket ticket_;  // Until the batch is an outlier.
  TimerId outlier_timer_;
  std::optional<TimePoint> body_end_time_;  // Until the response.
};

}  // namespace waybill
