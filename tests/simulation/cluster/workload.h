// The clients: they write and read through random nodes, and check every answer.
#pragma once

#include <set>

#include "simulation/cluster/event_generator.h"
#include "simulation/cluster/manifest_checker.h"
#include "simulation/cluster/read_checker.h"

namespace waybill {

class Workload {
 public:
  Workload(World& world, const Scenario& scenario, SimulatedCluster& cluster, EventModel& model,
           ManifestChecker& manifest_checker, Verdict& verdict);

  // Starts requests at random intervals, whether or not the earlier ones have finished.
  void StartClients();
  void SetErasuresEnabled(bool is_enabled) { are_erasures_enabled_ = is_enabled; }
  void StopClients() { clients_.CancelTasks(); }
  bool IsIdle() const { return requests_.IsEmpty(); }

  EventGenerator& GetGenerator() { return generator_; }
  // In a run without faults, after every unexpired event has been acknowledged.
  void CheckInsertedCount();

  // Sends batch once, and returns the events that were neither acknowledged nor found invalid.
  Task<EventList> WriteBatch(Server& node, EventList batch);
  // Resends the unacknowledged events until none is left or retry_window has passed, and returns
  // those left. Each attempt goes through node, or through a random one if it is null.
  Task<EventList> WriteWithRetries(Server* node, EventList batch, Duration retry_window);
  // Returns whether it reached the last page. node is as above.
  Task<bool> ExportEvents(Server* node, proto::ReadOptions options);
  // Cuts off node's replica of shard right after it has synchronized, writes an event,
  // and reads it through node at the earliest instant at which a bounded read must see it.
  Task<> ReadAtStalenessBound(Server& node, const ShardModel& shard);

 private:
  enum class ReadBackKind : uint8_t { kToken, kStrong, kBounded };
  static constexpr std::array kReadBackKinds = {ReadBackKind::kToken, ReadBackKind::kStrong,
                                                ReadBackKind::kBounded};

  Task<> RunClient(Duration mean_interval, Task<> (Workload::*make_request)());
  Task<> RunRandomWrite();
  Task<> RunRandomRead();
  Task<> WriteAndReadBack(EventList batch, Duration delay);
  Task<> ReadBack(Server* node, const ModelEvent& event, ReadBackKind kind);
  Task<> ReadTimeline(Server* node, std::string shipment_id, proto::ReadOptions options);
  Task<> ReadLatestRows(proto::ReadOptions options);
  Task<> CountRows(proto::ReadOptions options);

  // Sends request with a few retries. The result is empty if they all fail.
  template <typename Response>
  Task<std::optional<Response>> SendRead(
      std::string name, Server* node,
      std::function<Task<StatusOr<Response>>(NodeProgram&)> request);
  EventList RecordWriteResult(const EventList& batch, const WriteResult& result,
                              Duration start_time);
  ReadChecker MakeReadChecker(const proto::ReadOptions& options, std::string description);
  void CheckAcknowledgement(const ModelEvent& event, LogIndex token_index, Duration start_time);
  void CheckErasedCount(const EventList& saved_events, const WriteResult& result,
                        Duration start_time);
  void RecordCutoffRefusal(const EventList& unsaved_events, const Status& error);
  void CheckOutcome(std::string_view name, const Server& node, const Status& status,
                    Duration start_time);
  Server& SelectNode(Server* node);
  proto::ReadOptions DrawReadOptions();

  World& world_;
  Random& random_;
  const Scenario& scenario_;
  bool are_erasures_enabled_ = true;
  SimulatedCluster& cluster_;
  EventModel& model_;
  ManifestChecker& manifest_checker_;
  Verdict& verdict_;
  EventGenerator generator_;
  std::vector<LogIndex> tokens_;
  uint64_t inserted_count_ = 0;
  // The indexes of the events that a writer may have inserted before it refused their request.
  std::set<size_t> refused_event_indexes_;
  TaskScope requests_;
  TaskScope clients_;
};

}  // namespace waybill
