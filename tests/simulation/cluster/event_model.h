// What the clients have sent, what they were told, and what the log has committed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "common/ids.h"
#include "common/range.h"
#include "event/erasure.h"
#include "part/row_stamp.h"
#include "runtime/clock.h"

namespace waybill {

struct Acknowledgement {
  Duration time;
  LogIndex token_index;
};

struct ModelEvent {
  RowView GetRow() const { return RowView(bytes.data()); }
  bool IsCommitted() const { return commit_version != 0; }
  // Whether an erasure that covers it has committed.
  bool IsErased() const { return std::ranges::any_of(erasures, &ModelEvent::IsCommitted); }
  // Whether it is an erasure that a merge under cutoff_us may drop.
  bool IsExpiredErasure(int64_t cutoff_us) const;
  // Whether an erasure that covers it has committed by version. A write then stores nothing.
  bool IsErasedAt(LogIndex version) const;
  std::string Describe() const;

  size_t index = 0;  // In EventModel::GetEvents.
  std::string bytes;
  Duration creation_time{};  // No client has sent it earlier. 0 for an erasure.
  std::vector<Acknowledgement> acknowledgements;
  LogIndex commit_version = 0;
  RowStamp stored_stamp;  // In its last committed part.
  RowStamp stamp;         // What a read sees: stored_stamp, lowered by reorder_versions.
  std::set<int64_t> reorder_versions;  // Of the committed kReorder rows that name it.
  LogIndex last_reorder_index = 0;     // Of the record that committed the last of them.
  // Every order version with which it has committed. A reorder may lower it to one of them.
  std::set<uint64_t> order_versions;
  // Its order version in each insert part. ManifestChecker::LoadAttempts fills it.
  std::set<std::pair<uint64_t, PartId>> attempts;
  std::set<std::pair<uint64_t, PartId>> commit_versions;  // The same for its commit versions.
  std::set<uint64_t> earlier_epoch_versions;              // Those from before the last recovery.
  // Above those of the shipment's events that were acknowledged before it was created.
  int64_t min_order_version = 0;
  // AddStrayFile has planted it in a part of format 1, which has no versions.
  bool is_stray = false;
  // It was inserted again with a new commit version, so the feed has it out of order.
  bool has_new_commit_version = false;
  int visible_entry_count = 0;  // Erasures do not hide an entry. Meaningless once it has expired.
  // The sent erasures that cover it. Each is in the model as an event at kErasureTime.
  std::vector<const ModelEvent*> erasures;
  // Its part has had no copy, and a writer may still lack it. Such an erasure keeps no event out.
  bool is_withheld = false;
  // A merge has dropped it for an erasure whose loss was accepted later. A new insert clears it.
  bool was_dropped_by_lost_erasure = false;
  std::vector<PartId> part_ids;  // Every committed part that has contained it, oldest first.
};

// A log record that has raised the cutoff of one shard.
struct Expiry {
  HashRange hash_range;
  int64_t cutoff_us = 0;
  LogIndex version = 0;
  Duration time;
};

using EventList = std::vector<ModelEvent*>;
using OrderedEvents = std::map<RowView, const ModelEvent*>;

// In the order of an export.
std::vector<const ModelEvent*> ListEvents(const OrderedEvents& events, bool has_timeline_order);

class EventModel {
 public:
  ModelEvent& AddEvent(const RowFields& fields);
  // Returns the earlier one if it is equal.
  ModelEvent& AddErasure(const Erasure& erasure);
  // Null if no client sent row.
  ModelEvent* FindEvent(RowView row) const;

  // In the order of their creation.
  std::deque<ModelEvent>& GetEvents() { return events_; }
  const OrderedEvents& GetOrderedEvents() const { return ordered_events_; }
  // By time, and then in commit order.
  const std::vector<const ModelEvent*>& ListTimeline(std::string_view shipment_id);
  // Those of the shipment whose stamps have commit_version or a higher one.
  std::vector<const ModelEvent*> ListLaterCommits(std::string_view shipment_id,
                                                  uint64_t commit_version);
  void SetStamp(ModelEvent& event, RowStamp stored_stamp);
  // Null if no client sent the event that erasure, a kRetract or a kReorder, names.
  ModelEvent* FindNamedEvent(const Erasure& erasure);

  // The highest cutoff that any topology has had. A write of an earlier event may be refused.
  int64_t GetIngestCutoff() const { return ingest_cutoff_us_; }
  void RaiseIngestCutoff(int64_t cutoff_us) {
    ingest_cutoff_us_ = std::max(ingest_cutoff_us_, cutoff_us);
  }
  void AddExpiry(const Expiry& expiry) { expiries_.push_back(expiry); }
  // The first one that covers event, or null. The pointer is valid until the next AddExpiry.
  const Expiry* FindExpiry(const ModelEvent& event) const;
  bool HasExpired(const ModelEvent& event) const { return FindExpiry(event) != nullptr; }
  // Whether the cluster need not keep event.
  bool MayBeRemoved(const ModelEvent& event) const {
    return HasExpired(event) || event.IsErased() || event.IsExpiredErasure(ingest_cutoff_us_);
  }

 private:
  // A hot shipment has tens of thousands of events, so no step may visit all of them.
  struct Shipment {
    void InsertEvent(const ModelEvent& event);
    void RemoveEvent(const ModelEvent& event);

    std::vector<const ModelEvent*> timeline;
    // Each pair ends with ModelEvent::index.
    std::set<std::pair<int64_t, size_t>> order_versions;
    std::set<std::pair<uint64_t, size_t>> commit_versions;
  };

  std::deque<ModelEvent> events_;
  absl::flat_hash_map<std::string_view, ModelEvent*> events_by_bytes_;
  OrderedEvents ordered_events_;
  std::map<std::string, Shipment> shipments_;  // By id.
  int64_t ingest_cutoff_us_ = kNoCutoff;
  std::vector<Expiry> expiries_;
};

std::string DescribeRow(RowView row);

}  // namespace waybill
