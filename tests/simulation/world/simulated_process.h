#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "simulation/world/scheduler.h"
#include "simulation/world/simulated_disk.h"
#include "simulation/world/simulated_network.h"

namespace waybill {

// A job runs atomically after one delay, and completes after another.
struct WorkerOptions {
  DurationRange job_delay = {5us, 200us};
  double long_job_delay_probability = 0;
  DurationRange long_job_delay = {5ms, 500ms};
  // Added to a job's completion for each sync that it made.
  DurationRange sync_delay = {100us, 1ms};
  // Added to both delays of each job that may use the disk. It models a slow disk.
  DurationRange disk_delay = {};
  // Added to the completion of each job in the lanes of merges and transfers.
  Duration merge_delay{};
};

struct ClockOptions {
  // The monotonic clock gains this many nanoseconds in each millisecond. It may be negative.
  int64_t drift_ppm = 0;
  // Each reading exceeds the previous one by at least this much, as on a real clock.
  Duration min_reading_step{};
};

enum class CrashKind : uint8_t {
  kProcess,    // The page cache survives, and the peers see their connections close.
  kPowerLoss,  // Unsynced data is at risk, and the peers see nothing.
};

// A process on a machine of its own. It is usable again at once after a crash: construct new
// objects on the same Runtime.
class SimulatedProcess final : private Clock, private WorkerPool {
 public:
  SimulatedProcess(Scheduler& scheduler, SimulatedNetwork& network, std::string name);

  const std::string& GetName() const { return owner_.name; }
  Runtime& GetRuntime() { return runtime_; }
  SimulatedDisk& GetDisk() { return disk_; }
  NetworkHost& GetNetworkHost() { return host_; }
  WorkerOptions& GetWorkerOptions() { return worker_options_; }

  // Call it before the first use of the clock.
  void SetClockOptions(ClockOptions options) { clock_options_ = options; }
  // The wall clock reads kSimulatedEpochUs plus the elapsed time plus this error, initially zero.
  void SetWallClockError(Duration error) { wall_clock_error_ = error; }

  // Runs callback as an event of this process.
  void PostEvent(Callback callback, Duration delay = {});

  // Holds back all events of the process. Its clock keeps running and its sockets keep receiving.
  void Pause();
  void Resume();
  // Resumes as under a hypervisor that has also stopped the monotonic clock since Pause.
  void ResumeWithStoppedClock();
  bool IsPaused() const { return owner_.is_paused; }
  // From now on, pauses at random times. The durations have a Pareto distribution within the range.
  void StartRandomPauses(Duration mean_interval, DurationRange durations);
  // It outlasts crashes.
  void SetSlowness(const MachineSlowness& slowness);
  // What the kernel reports while no CPU quota applies. It delays nothing.
  void SetRunQueueDelay(Duration delay) { reported_run_queue_delay_ = delay; }
  // They outlast crashes too.
  void SetCosts(const MachineCosts& costs) { owner_.costs = costs; }
  // For work that the simulation omits, such as parsing a request.
  void ChargeEventLoop(Duration duration) { scheduler_.ChargeEventLoop(owner_, duration); }
  Duration GetEventLoopTime() const { return owner_.event_loop_time; }
  const MachineSlowness& GetSlowness() const { return slowness_; }

  // Each crash calls handler, which destroys the process's objects; their destructors have no
  // outside effect. Without a handler, destroy the objects before or right after the crash.
  void SetCrashHandler(std::function<void()> handler) { crash_handler_ = std::move(handler); }
  // Drops the timers and jobs, and ends the sockets, file handles and locks. Do not call these
  // from an event of this process.
  void Crash();
  void LosePower(UnsyncedData unsynced_data = UnsyncedData::kRandom);
  // Lets skipped_count disk mutations pass and halts the process at the next: the rest of that job
  // fails without effect, and the crash follows as the next event. Any crash disarms it.
  void ArmCrash(uint64_t skipped_count, CrashKind kind);
  void DisarmCrash() { disk_.SetMutationHook(0, nullptr); }
  // True from the instant that an armed crash strikes until the crash is carried out.
  bool IsHalted() const { return owner_.is_halted; }
  uint64_t GetCrashCount() const { return crash_count_; }

 private:
  friend class World;

  TimePoint GetTime() const override;
  int64_t GetWallTimeUs() const override;
  TimerId StartTimer(TimePoint deadline, Callback callback) override;
  void CancelTimer(TimerId timer) override;
  void SubmitJob(Lane lane, Callback work, Callback on_done) override;

  void ScheduleRandomPause(Random random, Duration mean_interval, DurationRange durations);
  void PauseFor(Duration duration);
  void ThrottleCpu();
  Duration DrawJobDelay(Lane lane);
  // Returns the time until a job that starts now has had a core and then the disk.
  Duration ChargeJob(uint64_t operation_count, uint64_t byte_count);
  void Terminate(std::optional<UnsyncedData> power_loss);

  Scheduler& scheduler_;
  Duration reported_run_queue_delay_{};
  EventOwner owner_;
  MachineSlowness slowness_;
  bool is_throttled_ = false;
  SimulatedDisk disk_;
  NetworkHost host_;
  std::mt19937_64 random_;
  Runtime runtime_;
  WorkerOptions worker_options_;
  TimePoint clock_origin_;
  Duration pause_start_time_{};
  Duration stopped_duration_{};  // For which the monotonic clock has stood still.
  ClockOptions clock_options_;
  mutable TimePoint last_reading_;
  Duration wall_clock_error_{};
  std::vector<Duration> core_busy_end_times_;
  Duration disk_busy_end_time_{};
  uint64_t crash_count_ = 0;
  std::function<void()> crash_handler_;
};

// 2025-06-15T12:00:00Z.
inline constexpr int64_t kSimulatedEpochUs = 1'749'988'800'000'000;

}  // namespace waybill
