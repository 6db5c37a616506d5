#pragma once

#include <array>
#include <optional>

#include "http/http_message.h"
#include "http/write_limit.h"
#include "runtime/loop_admission.h"

namespace waybill {

// Decides, from their headers, when the writes and lookups of clients start. See docs/routing.md.
class RequestAdmission {
 public:
  // Half of the commands' attempt timeout.
  static constexpr Duration kMaxDelay = 1s;
  // A larger batch counts as this, so that it does not block the others while it is parsed.
  static constexpr size_t kMaxBatchCost = kMiB;

  // An admitted batch. Destruction without a response means that its client has left.
  class WritePermit {
   public:
    WritePermit(RequestAdmission& owner, AdmissionQueue::Ticket ticket, size_t cost);
    WritePermit(const WritePermit&) = delete;
    WritePermit& operator=(const WritePermit&) = delete;
    ~WritePermit();

    void RecordBodyEnd() { body_end_time_ = owner_.clock_.GetTime(); }
    void RecordResponse(const ServerResponse& response);

   private:
    RequestAdmission& owner_;
    AdmissionQueue::Ticket ticket_;  // Until the batch is an outlier.
    const size_t cost_;
    bool has_response_ = false;
    TimerId outlier_timer_;
    std::optional<TimePoint> body_end_time_;
    std::optional<TimePoint> confirmation_time_;
  };

  // Tells apart the producers that share an address and their headers. One without a backlog leaves
  // its connections idle for most of the time.
  class ConnectionUsage {
   public:
    void RecordRequestStart(TimePoint now);
    void RecordResponse(bool is_refusal, TimePoint now);
    bool IsSparse() const { return idle_surplus_ > 0s; }

   private:
    Duration idle_surplus_{};  // The recent idle time, less the time in requests.
    std::optional<TimePoint> change_time_;
  };

  struct ConnectionState {
    std::string_view peer_host;
    bool is_sparse = false;
  };

  explicit RequestAdmission(Clock& clock) : clock_(clock) {}

  // body_size is absent for a chunked body. Sets permit unless the result is a refusal.
  Task<Status> AdmitWrite(const ServerRequest& request, std::optional<size_t> body_size,
                          ConnectionState connection, std::optional<WritePermit>& permit);
  // Returns false if AdmitLookup must decide.
  bool TryAdmitLookup() { return lookups_.TryStart(); }
  Task<Status> AdmitLookup(const ServerRequest& request, ConnectionState connection);
  // Precedes each 429. Returns the delay that it should advise.
  Task<Duration> DelayRefusal(bool is_write, TimePoint arrival_time);

  const WriteLimit& GetWriteLimit() const { return write_limit_; }
  const AdmissionQueue& GetWriteQueue() const { return writes_; }
  const AdmissionQueue& GetLookupQueue() const { return lookups_.GetQueue(); }

 private:
  Clock& clock_;
  WriteLimit write_limit_;
  AdmissionQueue writes_{clock_, "the cluster's writers", write_limit_.GetByteCount(), kMaxDelay,
                         2 * write_limit_.GetByteCount()};
  LoopAdmission lookups_{clock_};
  std::array<TimePoint, 2> retry_times_;  // Of the last refused read, and write.
  TaskScope tasks_;
};

}  // namespace waybill
