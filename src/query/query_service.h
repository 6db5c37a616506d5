#pragma once

#include <functional>

#include "query/lookup.h"
#include "query/match_index.h"
#include "query/query_scheduler.h"
#include "query/scan.h"
#include "query/snapshot_provider.h"
#include "rpc/rpc_server.h"
#include "runtime/admission_queue.h"

namespace waybill {

// Serves the timeline, latest, export, aggregate and scan procedures from a node's replicas.
class QueryService {
 public:
  // Queued and running worker jobs. Further requests that need one get kResourceExhausted.
  static constexpr size_t kMaxLookupJobCount = 256;
  static constexpr size_t kMaxScanJobCount = 16;
  // Below the read lane's thread count, so that a live transfer always finds a thread.
  static constexpr size_t kLookupSlotCount = 8;
  static constexpr size_t kScanSlotCount = 4;
  // A lookup with more bytes of rows starts again, in one of kLargeLookupSlotCount slots.
  static constexpr size_t kMaxSmallResponseBytes = kMiB;
  static constexpr size_t kLargeLookupSlotCount = 2;

  QueryService(Runtime& runtime, SnapshotProvider& snapshots);

  void AddMethods(RpcServer& server);
  void AddMetrics(MetricSet& metrics) const { scheduler_.AddMetrics(metrics); }
  uint64_t GetDiskOverloadCount() const { return lookup_jobs_.GetOverloadCount(); }
  // observer receives the time that each timeline lookup took to read its parts.
  void SetLookupObserver(std::function<void(Duration)> observer) {
    lookup_observer_ = std::move(observer);
  }

  void SetQueryThreadCount(size_t count) { scheduler_.SetThreadCount(count); }

  // While has_slow_disk returns true, a query with a stall timeout is left to the other replicas.
  void SetSlowDiskCheck(std::function<bool()> has_slow_disk) {
    has_slow_disk_ = std::move(has_slow_disk);
  }

  // The procedures. The service must outlive their tasks.
  Task<StatusOr<proto::TimelineResponse>> HandleTimeline(proto::TimelineRequest request,
                                                         RpcServer::Caller caller = {});
  Task<StatusOr<proto::LatestResponse>> HandleLatest(proto::LatestRequest request,
                                                     RpcServer::Caller caller = {});
  Task<StatusOr<proto::ExportResponse>> HandleExport(proto::ExportRequest request);
  Task<StatusOr<proto::AggregateResponse>> HandleAggregate(proto::AggregateRequest request);
  Task<StatusOr<proto::ScanResponse>> HandleScan(proto::ScanRequest request,
                                                 RpcServer::Caller caller = {});
  Task<StatusOr<proto::CancelQueryResponse>> HandleCancelQuery(proto::CancelQueryRequest request);

 private:
  // A Query is callable with a ReadContext&, returns a StatusOr, and owns what it reads.
  template <typename Query>
  using QueryTask = Task<std::invoke_result_t<Query&, ReadContext&>>;

  // Runs query on the event loop, and again on a worker if it would block.
  template <typename Query>
  QueryTask<Query> RunLookup(Query query, bool has_part_files, RpcServer::Caller caller);
  template <typename Query>
  QueryTask<Query> RunJob(AdmissionQueue& queue, Lane lane, Duration timeout, Query query,
                          size_t max_result_bytes = SIZE_MAX);
  // An IndexProber, once stall_timeout is bound. Unless that is zero, a job that takes longer ends
  // it with a stall error, and keeps its slot until the disk answers.
  Task<StatusOr<std::vector<KeyMatch>>> ProbeRuns(Duration stall_timeout, IndexRuns runs,
                                                  std::vector<uint64_t> hashes);
  // Returns the match of each hash in the shipment directory, as SnapshotProvider needs it if the
  // caller does not suspend first.
  Task<StatusOr<std::vector<KeyMatch>>> ProbeDirectory(std::vector<uint64_t> hashes);
  // Returns false if the caller's connection still has a backlog of responses at deadline.
  Task<bool> WaitForSendQueue(const RpcServer::Caller& caller, TimePoint deadline);

  // Runs an Execution that is constructed from the request's QueryInput and arguments.
  template <typename Execution, typename Request, typename... Arguments>
  Task<StatusOr<std::shared_ptr<Execution>>> RunQuery(const Request& request,
                                                      RpcServer::Caller caller,
                                                      Arguments&&... arguments);
  // The same for a LatestExecution.
  template <typename Execution, typename Request, typename Argument>
  Task<StatusOr<typename Execution::Response>> RunLatestQuery(const Request& request,
                                                              RpcServer::Caller caller,
                                                              Argument argument);

  // Selects the parts of a prefix of hash_range.
  StatusOr<RangeScan> SelectExportWindow(HashRange hash_range, TimeRange time_range);
  // Reports error, and returns the retryable error that sends the caller to another replica.
  Status HandleReadError(PartId part_id, const Status& error);

  Runtime& runtime_;
  SnapshotProvider& snapshots_;
  AdmissionQueue lookup_jobs_{runtime_.clock, "the disk", kLookupSlotCount, kLookupTimeout / 4,
                              kMaxLookupJobCount - kLookupSlotCount};
  AdmissionQueue large_lookups_{runtime_.clock, "the memory for large responses",
                                kLargeLookupSlotCount, kLookupTimeout / 2, kMaxLookupJobCount};
  AdmissionQueue scan_jobs_{runtime_.clock, "the disk", kScanSlotCount, kExportPageTimeout / 5,
                            kMaxScanJobCount - kScanSlotCount};
  QueryScheduler scheduler_{runtime_};
  std::shared_ptr<MatchIndexCache> match_indexes_ = std::make_shared<MatchIndexCache>();
  std::function<void(Duration)> lookup_observer_;
  std::function<bool()> has_slow_disk_ = [] { return false; };
  TaskScope probe_tasks_;
};

}  // namespace waybill
