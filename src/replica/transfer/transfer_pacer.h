#pragma once

#include <array>
#include <deque>
#include <list>
#include <optional>
#include <vector>

#include "manifest/topology.h"
#include "runtime/signal.h"

namespace waybill {

// Compares the latency of one kind of request with its steady value.
class LatencyMonitor {
 public:
  // A request is slow if it takes more than factor times the steady p99, plus margin. That p99 is
  // default_p99 until a window is complete.
  LatencyMonitor(double factor, Duration margin, Duration default_p99 = 4ms)
      : factor_(factor), margin_(margin), default_p99_(default_p99) {}

  // is_steady: no transfer, or only one at the lowest rate, can have delayed the request.
  void AddSample(Duration latency, bool is_steady);
  // For a request that another monitor has judged.
  void CountSample(bool is_slow);
  bool IsSlow(Duration latency) const { return latency > limit_; }
  bool HasSamples() const { return sample_count_ > 0; }  // In the current interval.
  // Returns the share of the samples since the last call that were slow.
  double FinishInterval();
  // The next complete window of steady samples then replaces the earlier ones.
  void MarkSteadyValueOutdated() { is_outdated_ = true; }

 private:
  Duration EstimateSteadyP99() const;

  const double factor_;
  const Duration margin_;
  const Duration default_p99_;
  std::vector<Duration> steady_window_;
  std::deque<Duration> window_p99s_;  // Of the last complete windows.
  bool is_outdated_ = false;
  Duration limit_ = Duration::max();
  size_t sample_count_ = 0;
  size_t slow_sample_count_ = 0;
};

// Each kind gets the pacer's whole rate, so that an index build does not slow a limited copy.
enum class PacedWork : uint8_t { kCopy, kIndexBuild };

// Limits the rate of a node's bulk transfers, backups and index builds. The rate rises additively
// while the node's lookups, syncs and commits are as fast as without a transfer, and otherwise
// falls multiplicatively, within the cluster's settings. See journal/seeding.md.
class TransferPacer {
 public:
  // After waiting this long, a caller checks that its chunk is still needed and still paced.
  static constexpr Duration kWaitTimeout = 1s;

  TransferPacer(Clock& clock, const SharedTopology& topology);

  // latency excludes the wait for the event loop, which the pacer samples itself.
  void RecordLookup(Duration latency);
  void RecordSync(Duration latency);
  // latency is of a writer's call to the coordinator. It shows the load on etcd's disks, which may
  // be those of a recipient. While the pacer is in use, returns whether the call was slow, for the
  // other donors' RecordPeerCommit.
  std::optional<bool> RecordCommit(Duration latency);
  void RecordPeerCommit(bool is_slow) { commits_.CountSample(is_slow); }
  // Whether the node has stored an insert part in the last seconds.
  bool HasRecentSyncs() const;
  // Slow syncs and commits do not lower the rate at its next adjustment, because no client waits
  // for them.
  void IgnoreSyncs() { should_ignore_syncs_ = true; }

  // Waits, in arrival order, until byte_count bytes may be sent. Returns false at deadline.
  Task<bool> AcquireBytes(uint64_t byte_count, TimePoint deadline,
                          PacedWork work = PacedWork::kCopy);
  // As AcquireBytes, without a deadline.
  Task<> WaitForBytes(uint64_t byte_count, PacedWork work = PacedWork::kCopy);
  // In bytes per second.
  double GetRate() const { return rate_; }

 private:
  struct Bucket {
    // In bytes. A chunk is sent when it is not negative, so a chunk may exceed the burst size.
    double balance = 0;
    std::list<Signal> waiters;
  };

  bool IsIdle(TimePoint now) const;
  bool IsSteady() const;
  Task<> SampleLoopDelay();
  void UpdateBalance(TimePoint now);
  void AdjustRate(TimePoint now);

  Clock& clock_;
  const SharedTopology& topology_;
  LatencyMonitor lookups_;
  LatencyMonitor syncs_;
  LatencyMonitor commits_;
  LatencyMonitor loop_delays_;
  TimePoint loop_sample_time_ = TimePoint::min();
  TimePoint last_sync_time_ = TimePoint::min();

  // In bytes per second.
  double rate_ = 0;
  double adaptive_rate_ = 0;        // Equals rate_ except during a probe.
  double increment_share_ = 1;      // Of the highest increment.
  bool has_delayed_chunk_ = false;  // Since adjustment_time_.
  bool should_ignore_syncs_ = false;
  TimePoint update_time_ = TimePoint::min();
  TimePoint adjustment_time_ = TimePoint::min();
  // A probe sends at the lowest rate, to measure the steady latencies again during a long transfer.
  TimePoint probe_end_time_ = TimePoint::min();
  std::array<Bucket, 2> buckets_;  // By PacedWork.
  TaskScope tasks_;
};

}  // namespace waybill
