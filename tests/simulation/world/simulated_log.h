// A simulated CoordinationLog: one shared store, and one client for each process.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "coordinator/log/coordination_log.h"
#include "simulation/world/world.h"

namespace waybill {

struct LogOptions {
  DurationRange latency = {200us, 1500us};  // Each way.
  Duration timeout = 500ms;
  size_t max_records_per_read = 64;
  // For each read: it is served by a member that lags by up to max_lag_records.
  double stale_read_probability = 0;
  size_t max_lag_records = 300;
  // For each append: it times out with a random TimedOutWrite.
  double append_timeout_probability = 0;
  DurationRange late_write_delay = {1ms, 2s};  // After the timeout.
};

// What becomes of an append whose caller sees kDeadlineExceeded. Its guard still applies.
enum class TimedOutWrite : uint8_t { kAppliedAtOnce, kAppliedLater, kNeverApplied };

struct LogContents {
  LogHead head;
  std::map<LogIndex, std::string> records;
  std::map<std::string, std::string> pages;
};

// It must not be destroyed while the world still runs.
class SimulatedLogStore {
 public:
  explicit SimulatedLogStore(World& world) : world_(world) {}

  LogOptions& GetOptions() { return options_; }
  // During an outage, requests time out without effect.
  void SetAvailable(bool is_available) { is_available_ = is_available; }
  // Called at the instant that each append applies.
  void SetObserver(std::function<void(const LogAppend&)> observer) {
    observer_ = std::move(observer);
  }

  const LogContents& GetContents() const { return contents_; }
  // Replaces the contents, as a restore from an old backup does.
  void RestoreContents(LogContents contents);

 private:
  friend class SimulatedLog;

  AppendResult ApplyAppend(LogAppend append);
  const LogContents& SelectContentsForRead();
  void AdvanceStaleContents(size_t record_count);

  World& world_;
  LogOptions options_;
  bool is_available_ = true;
  std::function<void(const LogAppend&)> observer_;
  LogContents contents_;
  LogContents stale_contents_;
  std::deque<LogAppend> lagging_appends_;  // In contents_ and not in stale_contents_.
};

// One process's client. It remains usable after a crash of that process.
class SimulatedLog final : public CoordinationLog {
 public:
  SimulatedLog(SimulatedLogStore& store, SimulatedProcess& process)
      : store_(store), process_(process) {}

  // Aborts if append breaks a rule of LogAppend.
  Task<StatusOr<AppendResult>> Append(LogAppend append) override;
  Task<StatusOr<std::vector<StoredRecord>>> ReadRecords(LogIndex first_index) override;
  Task<StatusOr<Checkpoint>> ReadCheckpoint() override;

  // While the store is unreachable, this client's requests time out without effect.
  void SetReachable(bool is_reachable) { is_reachable_ = is_reachable; }
  // Calls queue up.
  void TimeOutNextAppend(TimedOutWrite outcome) { injected_timeouts_.push_back(outcome); }

 private:
  template <typename Result>
  Task<StatusOr<Result>> SendRequest(absl::AnyInvocable<Result()> execute);
  std::optional<TimedOutWrite> DrawAppendTimeout();
  bool IsConnected() const { return is_reachable_ && store_.is_available_; }
  Duration DrawLatency() { return store_.world_.GetRandom().DrawDuration(store_.options_.latency); }

  SimulatedLogStore& store_;
  SimulatedProcess& process_;
  bool is_reachable_ = true;
  std::deque<TimedOutWrite> injected_timeouts_;
};

}  // namespace waybill
