#include "replica/transfer/transfer_pacer.h"

#include <absl/cleanup/cleanup.h>
#include <algorithm>

#include "common/log.h"
#include "manifest/settings.h"

namespace waybill {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr size_t kWindowSampleCount = 128;
constexpr size_t kMaxWindowCount = 16;
constexpr size_t kSamplesPerSlowSample = 100;
// High, because a commit's steady latency depends on the distances and on the shard count.
constexpr Duration kDefaultCommitP99 = 100ms;

constexpr Duration kLoopSampleDelay = 2ms;
// Each sample costs a wake-up, so a node takes few while it sends no bulk chunks.
constexpr Duration kIdleLoopSampleInterval = 100ms;

constexpr Duration kAdjustmentInterval = 250ms;
constexpr Duration kIdleDelay = 1s;
constexpr Duration kRecentSyncAge = 2s;
// The event loop handles the chunks of a burst in a row.
constexpr Seconds kBurstDuration = 2ms;
// Low, because a short transfer ends before the first sign that its rate is too high.
constexpr double kInitialRate = 16 * kMiB;
constexpr double kMaxRateIncrement = 25 * kMiB;
constexpr double kMinIncrementsToCeiling = 16;
// A constant increment would exceed a low limit of the disk in every other interval. So an interval
// in which this share of the requests is slow halves it, while a few slow ones change little.
constexpr double kHalvingSlowShare = 0.1;
constexpr double kIncrementIncreaseFactor = 1.2;
constexpr double kMinIncrementShare = 1.0 / 8;
// While the node has no request that a transfer could delay.
constexpr double kIdleRateIncreaseFactor = 5;
constexpr double kRateDecreaseFactor = 0.7;
constexpr Duration kMinProbeInterval = 30s;
// The samples of a probe count after the earlier chunks have left the queues.
constexpr Duration kProbeSettlingDuration = 500ms;
constexpr Duration kProbeSamplingDuration = 1500ms;

Duration SelectGreatest(std::vector<Duration> values, size_t skipped_count) {
  std::ranges::nth_element(values, values.begin() + int64_t(skipped_count), std::greater());
  return values[skipped_count];
}

}  // namespace

void LatencyMonitor::CountSample(bool is_slow) {
  ++sample_count_;
  if (is_slow) ++slow_sample_count_;
}

void LatencyMonitor::AddSample(Duration latency, bool is_steady) {
  CountSample(IsSlow(latency));
  if (!is_steady) return;
  steady_window_.push_back(latency);
  if (steady_window_.size() < kWindowSampleCount) return;
  if (std::exchange(is_outdated_, false)) window_p99s_.clear();
  window_p99s_.push_back(SelectGreatest(std::exchange(steady_window_, {}),
                                        kWindowSampleCount / kSamplesPerSlowSample));
  if (window_p99s_.size() > kMaxWindowCount) window_p99s_.pop_front();
}

// The upper quartile of the windows. With one p99 over all samples, a single stall, such as that of
// a start-up, would raise the limit until it had left the history.
Duration LatencyMonitor::EstimateSteadyP99() const {
  if (window_p99s_.empty()) return default_p99_;
  return SelectGreatest({window_p99s_.begin(), window_p99s_.end()}, (window_p99s_.size() + 1) / 4);
}

double LatencyMonitor::FinishInterval() {
  limit_ = std::chrono::duration_cast<Duration>(EstimateSteadyP99() * factor_) + margin_;
  return double(std::exchange(slow_sample_count_, 0)) /
         double(std::max<size_t>(1, std::exchange(sample_count_, 0)));
}

TransferPacer::TransferPacer(Clock& clock, const SharedTopology& topology)
    : clock_(clock),
      topology_(topology),
      lookups_(1.25, 1ms),
      syncs_(1.5, 2ms),
      commits_(1.5, 5ms, kDefaultCommitP99),
      loop_delays_(1.25, 500us) {}

void TransferPacer::RecordLookup(Duration latency) {
  lookups_.AddSample(latency, IsSteady());
  const TimePoint now = clock_.GetTime();
  if (!tasks_.IsEmpty() || (IsIdle(now) && loop_sample_time_ > now - kIdleLoopSampleInterval))
    return;
  loop_sample_time_ = now;
  tasks_.Spawn(SampleLoopDelay());
}

void TransferPacer::RecordSync(Duration latency) {
  syncs_.AddSample(latency, IsSteady());
  last_sync_time_ = clock_.GetTime();
}

std::optional<bool> TransferPacer::RecordCommit(Duration latency) {
  commits_.AddSample(latency, IsSteady());
  return IsIdle(clock_.GetTime()) ? std::nullopt : std::optional(commits_.IsSlow(latency));
}

bool TransferPacer::HasRecentSyncs() const {
  return last_sync_time_ > clock_.GetTime() - kRecentSyncAge;
}

// A timer is as late as a request that arrives at its deadline.
Task<> TransferPacer::SampleLoopDelay() {
  const TimePoint deadline = loop_sample_time_ + kLoopSampleDelay;
  co_await SleepUntil(clock_, deadline);
  loop_delays_.AddSample(clock_.GetTime() - deadline, IsSteady());
}

Task<bool> TransferPacer::AcquireBytes(uint64_t byte_count, TimePoint deadline, PacedWork work) {
  Bucket& bucket = buckets_[size_t(work)];
  const auto waiter = bucket.waiters.emplace(bucket.waiters.end());
  const absl::Cleanup remove_waiter = [&bucket, waiter] {
    bucket.waiters.erase(waiter);
    if (!bucket.waiters.empty()) bucket.waiters.front().NotifyAll();
  };
  while (true) {
    const TimePoint now = clock_.GetTime();
    UpdateBalance(now);
    const bool is_first = waiter == bucket.waiters.begin();
    if (is_first && bucket.balance >= 0) break;
    if (now >= deadline) co_return false;
    has_delayed_chunk_ = true;
    TimePoint wake_time = deadline;
    if (is_first) {
      wake_time = std::min({deadline, adjustment_time_ + kAdjustmentInterval,
                            now + std::chrono::ceil<Duration>(Seconds(-bucket.balance / rate_))});
    }
    co_await waiter->WaitUntil(clock_, wake_time);
  }
  bucket.balance -= double(byte_count);
  co_return true;
}

Task<> TransferPacer::WaitForBytes(uint64_t byte_count, PacedWork work) {
  for (bool is_acquired = false; !is_acquired;) {
    is_acquired = co_await AcquireBytes(byte_count, clock_.GetTime() + 1h, work);
  }
}

bool TransferPacer::IsIdle(TimePoint now) const { return update_time_ < now - kIdleDelay; }

bool TransferPacer::IsSteady() const {
  const TimePoint now = clock_.GetTime();
  return IsIdle(now) || (now < probe_end_time_ && now + kProbeSamplingDuration >= probe_end_time_);
}

void TransferPacer::UpdateBalance(TimePoint now) {
  if (rate_ > 0) {
    for (Bucket& bucket : buckets_) {
      bucket.balance = std::min(bucket.balance + rate_ * Seconds(now - update_time_).count(),
                                rate_ * kBurstDuration.count());
    }
  }
  if (adjustment_time_ <= now - kAdjustmentInterval) AdjustRate(now);
  update_time_ = now;
}

void TransferPacer::AdjustRate(TimePoint now) {
  const Settings settings = FromProto(topology_->GetMessage().settings());
  const auto max_rate = double(settings.max_transfer_bytes_per_second);
  const double min_rate = std::min(double(settings.min_transfer_bytes_per_second), max_rate);
  const bool has_requests = lookups_.HasSamples() || syncs_.HasSamples();
  const double slow_lookup_share = lookups_.FinishInterval();
  const double slow_sync_share = syncs_.FinishInterval();
  const double slow_commit_share = commits_.FinishInterval();
  const double slow_timer_share = loop_delays_.FinishInterval();
  const double slow_share = std::max(
      {slow_lookup_share, should_ignore_syncs_ ? 0 : std::max(slow_sync_share, slow_commit_share),
       slow_timer_share});
  if (IsIdle(now)) {
    adaptive_rate_ = kInitialRate;
    increment_share_ = 1;
    probe_end_time_ = now;
  } else if (adjustment_time_ >= probe_end_time_) {
    if (slow_share > 1.0 / kSamplesPerSlowSample) {
      adaptive_rate_ *= kRateDecreaseFactor;
      increment_share_ =
          std::max(kMinIncrementShare, increment_share_ / (1 + slow_share / kHalvingSlowShare));
      // The cause may be the node's own load, which the steady latencies do not reflect yet.
      if (now - probe_end_time_ >= kMinProbeInterval) {
        probe_end_time_ = now + kProbeSettlingDuration + kProbeSamplingDuration;
        for (auto* monitor : {&lookups_, &syncs_, &commits_, &loop_delays_})
          monitor->MarkSteadyValueOutdated();
      }
    } else if (has_delayed_chunk_ && !has_requests) {
      adaptive_rate_ *= kIdleRateIncreaseFactor;
    } else if (has_delayed_chunk_) {
      increment_share_ = std::min(1.0, increment_share_ * kIncrementIncreaseFactor);
      adaptive_rate_ +=
          increment_share_ * std::min(kMaxRateIncrement, max_rate / kMinIncrementsToCeiling);
    }
  }
  adaptive_rate_ = std::clamp(adaptive_rate_, min_rate, max_rate);
  rate_ = now < probe_end_time_ ? min_rate : adaptive_rate_;
  has_delayed_chunk_ = should_ignore_syncs_ = false;
  adjustment_time_ = now;
  LogDebug("adjusted the bulk transfer rate", {{"bytes_per_second", uint64_t(rate_)},
                                               {"slow_lookup_share", slow_lookup_share},
                                               {"slow_sync_share", slow_sync_share},
                                               {"slow_commit_share", slow_commit_share},
                                               {"slow_timer_share", slow_timer_share}});
}

}  // namespace waybill
