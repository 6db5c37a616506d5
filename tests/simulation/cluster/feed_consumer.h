#pragma once

#include <map>
#include <set>

#include "router/change_reader.h"
#include "simulation/cluster/manifest_checker.h"

namespace waybill {

// Follows the change feed from its oldest change, through random nodes, and checks every page.
class FeedConsumer {
 public:
  FeedConsumer(World& world, SimulatedCluster& cluster, EventModel& model,
               const ManifestChecker& manifest_checker, Verdict& verdict)
      : world_(world),
        cluster_(cluster),
        model_(model),
        manifest_checker_(manifest_checker),
        verdict_(verdict) {}

  void Start() { tasks_.Spawn(ReadPages()); }
  void Stop() { tasks_.CancelTasks(); }
  // The start of the last strong read that has found no change.
  Duration GetCaughtUpTime() const { return caught_up_time_; }
  // Once it has caught up, and while no restore runs.
  void CheckOrder();

 private:
  Task<> ReadPages();
  // Resolves to whether the page had a change.
  Task<bool> ReadPage();
  void CheckRow(RowView row, uint64_t order_version);
  void CheckAcknowledgementOrder(const ModelEvent& event);
  void CheckNothingIsMissing(Duration start_time);

  World& world_;
  SimulatedCluster& cluster_;
  EventModel& model_;
  const ManifestChecker& manifest_checker_;
  Verdict& verdict_;
  FeedCursor cursor_ = FeedCursor::MakeOldest({});
  // These are since the last invalidation.
  std::set<const ModelEvent*> received_events_;
  std::map<Fingerprint, uint64_t> order_versions_;       // By tie breaker.
  std::map<uint64_t, const ModelEvent*> last_events_;    // By shipment hash.
  std::map<uint64_t, const ModelEvent*> newest_events_;  // The same, by creation_time.
  Duration caught_up_time_{};
  TaskScope tasks_;
};

}  // namespace waybill
