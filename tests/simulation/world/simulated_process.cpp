#include "simulation/world/simulated_process.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace waybill {
namespace {

// The monotonic clock's reading at the start of the simulation.
constexpr DurationRange kUptime = {1min, 1000h};
constexpr int64_t kMillion = 1'000'000;
constexpr Duration kCpuQuotaPeriod = 100ms;

}  // namespace

SimulatedProcess::SimulatedProcess(Scheduler& scheduler, SimulatedNetwork& network,
                                   std::string name)
    : scheduler_(scheduler),
      owner_{.name = std::move(name)},
      disk_(scheduler, owner_),
      host_(network, owner_, slowness_),
      random_(scheduler.GetRandom().DrawBits()),
      runtime_{*this, host_, disk_, *this, random_},
      clock_origin_(scheduler.GetRandom().DrawDuration(kUptime)) {}

void SimulatedProcess::PostEvent(Callback callback, Duration delay) {
  scheduler_.ScheduleAfter(delay, std::move(callback), &owner_);
}

void SimulatedProcess::Pause() {
  owner_.is_paused = true;
  pause_start_time_ = scheduler_.GetElapsedTime();
}

void SimulatedProcess::ResumeWithStoppedClock() {
  const Duration duration = scheduler_.GetElapsedTime() - pause_start_time_;
  stopped_duration_ += duration;
  scheduler_.DelayTimers(owner_, duration);
  Resume();
}

void SimulatedProcess::Resume() {
  owner_.is_paused = false;
  scheduler_.ReleaseHeldEvents();
}

void SimulatedProcess::PauseFor(Duration duration) {
  ++owner_.stall_count;
  scheduler_.ScheduleAfter(duration, [this] {
    --owner_.stall_count;
    scheduler_.ReleaseHeldEvents();
  });
}

void SimulatedProcess::StartRandomPauses(Duration mean_interval, DurationRange durations) {
  // With their own generator, two runs of one seed have the same pauses whatever else differs.
  ScheduleRandomPause(Random(scheduler_.GetRandom().DrawBits()), mean_interval, durations);
}

void SimulatedProcess::ScheduleRandomPause(Random random, Duration mean_interval,
                                           DurationRange durations) {
  const Duration delay = random.DrawDuration({{}, 2 * mean_interval});
  scheduler_.ScheduleAfter(delay, [=, this]() mutable {
    const double factor = std::sqrt(double(kMillion) / double(random.DrawInteger(1, kMillion)));
    PauseFor(std::min(std::chrono::duration_cast<Duration>(durations.min * factor), durations.max));
    ScheduleRandomPause(random, mean_interval, durations);
  });
}

void SimulatedProcess::SetSlowness(const MachineSlowness& slowness) {
  slowness_ = slowness;
  if (!is_throttled_) ThrottleCpu();
}

void SimulatedProcess::ThrottleCpu() {
  is_throttled_ = slowness_.cpu_share < 1;
  if (!is_throttled_) return;
  PauseFor(std::chrono::duration_cast<Duration>(kCpuQuotaPeriod * (1 - slowness_.cpu_share)));
  scheduler_.ScheduleAfter(kCpuQuotaPeriod, [this] { ThrottleCpu(); });
}

void SimulatedProcess::Crash() { Terminate(std::nullopt); }

void SimulatedProcess::LosePower(UnsyncedData unsynced_data) { Terminate(unsynced_data); }

void SimulatedProcess::ArmCrash(uint64_t skipped_count, CrashKind kind) {
  disk_.SetMutationHook(skipped_count, [this, kind] {
    owner_.is_halted = true;
    scheduler_.IncrementCounter("process.crash_inside_job");
    scheduler_.ScheduleAfter({}, [this, kind, crash_count = crash_count_] {
      if (crash_count != crash_count_) return;
      kind == CrashKind::kPowerLoss ? LosePower() : Crash();
    });
  });
}

TimePoint SimulatedProcess::GetTime() const {
  const __int128 elapsed_ns = (scheduler_.GetElapsedTime() - stopped_duration_).count();
  const Duration uptime(int64_t(elapsed_ns * (kMillion + clock_options_.drift_ppm) / kMillion));
  last_reading_ = std::max(clock_origin_ + uptime, last_reading_ + clock_options_.min_reading_step);
  return last_reading_;
}

int64_t SimulatedProcess::GetWallTimeUs() const {
  return kSimulatedEpochUs + (scheduler_.GetElapsedTime() + wall_clock_error_) / 1us;
}

TimerId SimulatedProcess::StartTimer(TimePoint deadline, Callback callback) {
  const __int128 uptime_ns = (std::max(deadline, clock_origin_) - clock_origin_).count();
  const int64_t rate_ppm = kMillion + clock_options_.drift_ppm;
  // Rounded up, so that no timer is early, and limited, so that the TimerId cannot overflow.
  const Duration time(int64_t(std::min<__int128>((uptime_ns * kMillion + rate_ppm - 1) / rate_ppm,
                                                 (TimePoint::max() - clock_origin_).count() / 2)));
  const Duration due_time = std::max(time + stopped_duration_, scheduler_.GetElapsedTime());
  auto run_timer = [this, due_time, callback = std::move(callback)]() mutable {
    const Duration now = scheduler_.GetElapsedTime();
    RecordTimerDelay(now - due_time, TimePoint(now));
    RecordRunQueueDelay(is_throttled_ ? now - due_time : reported_run_queue_delay_, TimePoint(now));
    callback();
  };
  const EventId id = scheduler_.ScheduleAt(time + stopped_duration_, std::move(run_timer), &owner_,
                                           EventKind::kTimer);
  return {clock_origin_ + (id.time - stopped_duration_), id.sequence};
}

void SimulatedProcess::CancelTimer(TimerId timer) {
  scheduler_.CancelEvent({timer.deadline - clock_origin_ + stopped_duration_, timer.sequence});
}

void SimulatedProcess::SubmitJob(Lane lane, Callback work, Callback on_done) {
  auto run_job = [this, lane, work = std::move(work), on_done = std::move(on_done)]() mutable {
    const uint64_t initial_sync_count = disk_.GetSyncCount();
    const uint64_t initial_read_count = disk_.GetReadCount();
    const uint64_t initial_byte_count = disk_.GetTransferredByteCount();
    owner_.is_running_job = true;
    work();
    owner_.is_running_job = false;
    const uint64_t operation_count =
        disk_.GetSyncCount() - initial_sync_count + disk_.GetReadCount() - initial_read_count;
    Duration delay =
        DrawJobDelay(lane) +
        ChargeJob(operation_count, disk_.GetTransferredByteCount() - initial_byte_count);
    if (lane == Lane::kMerge || lane == Lane::kBackground) delay += worker_options_.merge_delay;
    for (uint64_t index = initial_sync_count; index < disk_.GetSyncCount(); ++index) {
      delay +=
          scheduler_.GetRandom().DrawDuration(worker_options_.sync_delay) + slowness_.sync_delay;
    }
    PostEvent([work = std::move(work), on_done = std::move(on_done)]() mutable { on_done(); },
              delay);
  };
  scheduler_.ScheduleAt(scheduler_.GetElapsedTime() + DrawJobDelay(lane), std::move(run_job),
                        &owner_, EventKind::kConcurrent);
}

Duration SimulatedProcess::ChargeJob(uint64_t operation_count, uint64_t byte_count) {
  const MachineCosts& costs = owner_.costs;
  const Duration now = scheduler_.GetElapsedTime();
  core_busy_end_times_.resize(costs.worker_core_count);
  Duration& core_time = *std::ranges::min_element(core_busy_end_times_);
  core_time = std::max(core_time, now) + costs.job + int64_t(byte_count) * costs.job_byte;
  if (operation_count == 0 && byte_count == 0) return core_time - now;
  disk_busy_end_time_ = std::max(disk_busy_end_time_, core_time) +
                        int64_t(operation_count) * costs.disk_operation +
                        int64_t(byte_count) * costs.disk_byte;
  return disk_busy_end_time_ - now;
}

Duration SimulatedProcess::DrawJobDelay(Lane lane) {
  Random& random = scheduler_.GetRandom();
  Duration delay = random.DrawDuration(worker_options_.job_delay);
  if (random.DrawBool(worker_options_.long_job_delay_probability)) {
    scheduler_.IncrementCounter("process.long_job_delay");
    delay += random.DrawDuration(worker_options_.long_job_delay);
  }
  if (lane != Lane::kCompute) delay += random.DrawDuration(worker_options_.disk_delay);
  return delay;
}

void SimulatedProcess::Terminate(std::optional<UnsyncedData> power_loss) {
  WAYBILL_CHECK(scheduler_.GetRunningOwner() != &owner_);
  ++crash_count_;
  owner_.is_halted = true;
  DisarmCrash();
  disk_.InvalidateHandles();
  if (power_loss) {
    disk_.LosePower(*power_loss);
    host_.LosePower();
  } else {
    host_.CloseSockets();
  }
  if (crash_handler_) crash_handler_();
  scheduler_.DropEvents(owner_);
  owner_.is_halted = false;
  owner_.is_paused = false;
  owner_.busy_end_time = disk_busy_end_time_ = {};
  core_busy_end_times_.clear();
}

}  // namespace waybill
