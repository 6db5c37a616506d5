#include "runtime/thread_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <system_error>

#include "common/log.h"
#include "runtime/uring_writer.h"

namespace waybill::internal {
namespace {

// In the order of Lane.
constexpr std::array kThreadNames = {"wb-sync",  "wb-compute",    "wb-duplicates", "wb-read",
                                     "wb-merge", "wb-background", "wb-backup"};
constexpr size_t kMaxBackupThreadCount = 64;  // DirectoryWorker gives each directory eight.
constexpr int kBackgroundNiceIncrement = 10;

}  // namespace

ThreadPool::ThreadPool(Reactor& reactor, size_t max_background_thread_count) : reactor_(reactor) {
  static_assert(kThreadNames.size() == std::tuple_size_v<decltype(lanes_)>);
  lanes_[size_t(Lane::kBackground)].max_thread_count = max_background_thread_count;
  lanes_[size_t(Lane::kBackup)].max_thread_count = kMaxBackupThreadCount;
}

ThreadPool::~ThreadPool() { StopOtherLanes(std::nullopt); }

void ThreadPool::StopOtherLanes(std::optional<Lane> kept_lane) {
  reactor_.GetClock().CancelTimer(retry_timer_);
  JobList discarded_jobs;  // Destroyed last, because their captures may submit other jobs.
  for (LaneState& state : lanes_) {
    const std::lock_guard lock(state.mutex);
    state.is_stopping = !kept_lane || &state != &lanes_[size_t(*kept_lane)];
    if (state.is_stopping) discarded_jobs.splice(discarded_jobs.end(), state.jobs);
    state.condition.notify_all();
  }
  for (LaneState& state : lanes_) {
    if (state.is_stopping)
      std::ranges::for_each(std::exchange(state.threads, {}), &std::thread::join);
  }
  uring_writer_.reset();
  TakeCompletedJobs();
}

void ThreadPool::SubmitJob(Lane lane, Callback work, Callback on_done) {
  LaneState& state = lanes_[size_t(lane)];
  if (state.is_stopping) return;
  std::unique_lock lock(state.mutex);
  state.jobs.emplace_back(std::move(work), std::move(on_done));
  lock.unlock();
  if (++state.unfinished_job_count > state.threads.size()) StartThreads();
  state.condition.notify_one();
}

// Gives each lane one thread, so that all can work at a later limit on threads, and another if a
// job finds none idle.
void ThreadPool::StartThreads() try {
  for (size_t index = 0; index < lanes_.size(); ++index) {
    LaneState& state = lanes_[index];
    if (state.is_stopping) continue;
    if (state.threads.size() <
        std::clamp<size_t>(state.unfinished_job_count, 1, state.max_thread_count)) {
      state.threads.emplace_back(&ThreadPool::RunJobs, this, Lane(index));
    }
  }
} catch (const std::system_error& error) {
  if (retry_timer_.sequence == 0) {
    LogWarning("cannot start a worker thread; raise the limit on threads",
               {{"error", error.what()}});
  }
  Clock& clock = reactor_.GetClock();
  clock.CancelTimer(retry_timer_);
  retry_timer_ = clock.StartTimer(clock.GetNextTick(), [this] { StartThreads(); });
}

void ThreadPool::RunJobs(Lane lane) {
  LaneState& state = lanes_[size_t(lane)];
  pthread_setname_np(pthread_self(), kThreadNames[size_t(lane)]);
  if (lane >= Lane::kBackground) std::ignore = nice(kBackgroundNiceIncrement);  // Of this thread.
  if (lane >= Lane::kRead && lane <= Lane::kBackground) {
    read_priority_.MakeThreadYield(/*is_background=*/lane != Lane::kRead);
  }
  for (JobList job;;) {
    std::unique_lock lock(state.mutex);
    state.condition.wait(lock, [&state] { return state.is_stopping || !state.jobs.empty(); });
    if (state.is_stopping) return;
    job.splice(job.end(), state.jobs, state.jobs.begin());
    lock.unlock();
    if (lane == Lane::kDuplicateCheck) read_priority_.AddUrgentJobs(1);
    job.front().first();
    if (lane == Lane::kDuplicateCheck) read_priority_.AddUrgentJobs(-1);
    --state.unfinished_job_count;
    lock = std::unique_lock(completion_mutex_);
    const bool was_empty = completed_jobs_.empty();
    completed_jobs_.splice(completed_jobs_.end(), job);
    lock.unlock();
    if (was_empty) completion_notifier_.Notify();
  }
}

ThreadPool::JobList ThreadPool::TakeCompletedJobs() {
  const std::lock_guard lock(completion_mutex_);
  return std::exchange(completed_jobs_, {});
}

void ThreadPool::RunCompletions() {
  for (JobList jobs = TakeCompletedJobs(); !jobs.empty(); RunReadyCoroutines()) {
    if (Callback& on_done = jobs.front().second) on_done();
    jobs.pop_front();
  }
}

Task<DurableWriteResult> ThreadPool::TryWriteDurably(const std::shared_ptr<File>& file,
                                                     uint64_t offset, std::string_view bytes) {
  if (uring_writer_ == nullptr) uring_writer_ = std::make_unique<UringWriter>(reactor_);
  return uring_writer_->TryWriteDurably(file, offset, bytes);
}

std::vector<LaneLoad> ThreadPool::ListLaneLoads() const {
  std::vector<LaneLoad> loads(lanes_.size());
  for (size_t index = 0; index < lanes_.size(); ++index) {
    loads[index] = {kThreadNames[index], lanes_[index].unfinished_job_count};
  }
  return loads;
}

}  // namespace waybill::internal
