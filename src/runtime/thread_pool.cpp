#include "runtime/thread_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <system_error>
#include <thread>
#include <tuple>

#include "common/log.h"
#include "runtime/uring_writer.h"

namespace waybill::internal {
namespace {

struct LaneSettings {
  Lane lane;
  const char* thread_name;
  size_t max_thread_count;
};

constexpr std::array kLaneSettings = {
    LaneSettings{Lane::kSync, "wb-sync", 8},
    LaneSettings{Lane::kCompute, "wb-compute", 8},
    LaneSettings{Lane::kDuplicateCheck, "wb-duplicates", 16},
    LaneSettings{Lane::kRead, "wb-read", 16},
    LaneSettings{Lane::kBackground, "wb-background", 16},
    LaneSettings{Lane::kBackup, "wb-backup", 64},  // DirectoryWorker gives each directory eight.
};
static_assert(kLaneSettings.size() == size_t(Lane::kBackup) + 1);

constexpr int kBackgroundNiceIncrement = 10;
constexpr Duration kThreadRetryDelay = 100ms;

}  // namespace

// One lane's queue and threads. A thread starts when a job finds none idle.
class ThreadPool::LaneThreads {
 public:
  LaneThreads(ThreadPool& pool, LaneSettings settings) : pool_(pool), settings_(settings) {}

  void SubmitJob(std::unique_ptr<Job> job) {
    std::unique_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    lock.unlock();
    if (++unfinished_job_count_ > threads_.size() && threads_.size() < settings_.max_thread_count) {
      TryStartThread();
    }
    condition_.notify_one();
  }

  bool HasThread() const { return !threads_.empty(); }

  // At a limit on threads, the jobs stay queued for those that the lane has.
  void TryStartThread() {
    try {
      threads_.emplace_back([this] { RunJobs(); });
    } catch (const std::system_error& error) {
      if (std::exchange(has_logged_failure_, true)) return;
      LogWarning("cannot start a worker thread; raise the limit on threads",
                 {{"lane", settings_.thread_name}, {"error", error.what()}});
    }
  }

  LaneLoad GetLoad() const { return {settings_.thread_name, unfinished_job_count_}; }

  void RequestStop() {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    condition_.notify_all();
  }

  void JoinThreads() {
    for (std::thread& thread : threads_) {
      if (thread.joinable()) thread.join();
    }
  }

  // Follows JoinThreads. A job's captures may submit another job when they are destroyed.
  void DiscardJobs() {
    while (!jobs_.empty()) std::exchange(jobs_, {}).clear();
  }

 private:
  void RunJobs() {
    pthread_setname_np(pthread_self(), settings_.thread_name);
    const Lane lane = settings_.lane;
    // On Linux it affects only this thread.
    if (lane >= Lane::kBackground) std::ignore = nice(kBackgroundNiceIncrement);
    ReadPriority& priority = pool_.read_priority_;
    if (lane == Lane::kRead || lane == Lane::kBackground) {
      priority.MakeThreadYield(lane == Lane::kBackground);
    }
    const bool is_urgent = lane == Lane::kDuplicateCheck;
    while (std::unique_ptr<Job> job = TakeJob()) {
      if (is_urgent) priority.AddUrgentJobs(1);
      job->work();
      if (is_urgent) priority.AddUrgentJobs(-1);
      --unfinished_job_count_;
      pool_.QueueCompletion(std::move(job));
    }
  }

  // Returns null when the thread must exit.
  std::unique_ptr<Job> TakeJob() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (is_stopping_) return nullptr;
    std::unique_ptr<Job> job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  ThreadPool& pool_;
  const LaneSettings settings_;
  std::vector<std::thread> threads_;
  bool has_logged_failure_ = false;
  std::atomic<size_t> unfinished_job_count_ = 0;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::unique_ptr<Job>> jobs_;
  bool is_stopping_ = false;
};

ThreadPool::ThreadPool(Reactor& reactor)
    : reactor_(reactor), completion_notifier_(reactor, [this] { RunCompletions(); }) {
  for (const LaneSettings& settings : kLaneSettings) {
    WAYBILL_CHECK(size_t(settings.lane) == lanes_.size());
    lanes_.push_back(std::make_unique<LaneThreads>(*this, settings));
  }
}

ThreadPool::~ThreadPool() {
  reactor_.GetClock().CancelTimer(retry_timer_);
  for (const auto& lane : lanes_) lane->RequestStop();
  for (const auto& lane : lanes_) lane->JoinThreads();
  // A job's captures may submit another job when they are destroyed.
  const auto lanes = std::exchange(lanes_, {});
  completed_jobs_.clear();
}

void ThreadPool::StopOtherLanes(Lane kept_lane) {
  const auto is_stopped = [&](const auto& lane) { return lane != lanes_[size_t(kept_lane)]; };
  for (const auto& lane : lanes_) {
    if (!is_stopped(lane)) continue;
    lane->RequestStop();
    lane->JoinThreads();
  }
  uring_writer_.reset();
  std::unique_lock lock(completion_mutex_);
  finishing_jobs_.swap(completed_jobs_);
  lock.unlock();
  finishing_jobs_.clear();
  for (const auto& lane : lanes_) {
    if (is_stopped(lane)) lane->DiscardJobs();
  }
}

void ThreadPool::SubmitJob(Lane lane, Callback work, Callback on_done) {
  if (lanes_.empty()) return;
  lanes_[size_t(lane)]->SubmitJob(std::make_unique<Job>(std::move(work), std::move(on_done)));
  if (!std::exchange(has_requested_threads_, true)) StartFirstThreads();
}

void ThreadPool::StartFirstThreads() {
  bool is_complete = true;
  for (const auto& lane : lanes_) {
    if (!lane->HasThread()) lane->TryStartThread();
    is_complete &= lane->HasThread();
  }
  if (is_complete) return;
  Clock& clock = reactor_.GetClock();
  retry_timer_ =
      clock.StartTimer(clock.GetTime() + kThreadRetryDelay, [this] { StartFirstThreads(); });
}

Task<DurableWriteResult> ThreadPool::TryWriteDurably(const std::shared_ptr<File>& file,
                                                     uint64_t offset, std::string_view bytes) {
  if (uring_writer_ == nullptr) uring_writer_ = std::make_unique<UringWriter>(reactor_);
  return uring_writer_->TryWriteDurably(file, offset, bytes);
}

std::vector<LaneLoad> ThreadPool::ListLaneLoads() const {
  std::vector<LaneLoad> loads;
  loads.reserve(lanes_.size());
  for (const auto& lane : lanes_) loads.push_back(lane->GetLoad());
  return loads;
}

void ThreadPool::QueueCompletion(std::unique_ptr<Job> job) {
  std::unique_lock lock(completion_mutex_);
  const bool was_empty = completed_jobs_.empty();
  completed_jobs_.push_back(std::move(job));
  lock.unlock();
  if (was_empty) completion_notifier_.Notify();
}

void ThreadPool::RunCompletions() {
  std::unique_lock lock(completion_mutex_);
  finishing_jobs_.swap(completed_jobs_);
  lock.unlock();
  for (std::unique_ptr<Job>& job : finishing_jobs_) {
    if (job->on_done) job->on_done();
    job.reset();
    RunReadyCoroutines();
  }
  finishing_jobs_.clear();
}

}  // namespace waybill::internal
