#include "runtime/event_loop.h"

#include <atomic>
#include <csignal>
#include <optional>
#include <system_error>
#include <thread>

#include "common/log.h"
#include "common/status.h"
#include "runtime/posix_file_system.h"
#include "runtime/reactor.h"
#include "runtime/tcp_network.h"
#include "runtime/thread_pool.h"
#include "runtime/threaded_network.h"

namespace waybill {
namespace {

std::atomic<int> detached_loop_count = 0;

std::mt19937_64 MakeSeededGenerator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

// Forwards SIGTERM and SIGINT to the event loop. A process has at most one at a time.
class TerminationSignals {
 public:
  TerminationSignals(internal::Reactor& reactor, Callback handler)
      : notifier_(reactor, [this, handler = std::move(handler)]() mutable {
          for (int count = pending_count_.exchange(0); count > 0; --count) handler();
        }) {
    WAYBILL_CHECK(instance.exchange(this) == nullptr);
    SetDisposition([](int /*signal_number*/) {
      TerminationSignals* const signals = instance;
      if (signals == nullptr) return;
      ++signals->pending_count_;
      signals->notifier_.Notify();
    });
  }
  ~TerminationSignals() {
    SetDisposition(SIG_DFL);
    instance = nullptr;
  }

 private:
  static void SetDisposition(void (*disposition)(int)) {
    for (const int signal_number : {SIGTERM, SIGINT}) std::signal(signal_number, disposition);
  }

  static inline std::atomic<TerminationSignals*> instance = nullptr;
  std::atomic<int> pending_count_ = 0;
  internal::Notifier notifier_;
};

}  // namespace

class EventLoop::Implementation {
 public:
  explicit Implementation(size_t network_thread_count)
      : threaded_network_(reactor_, network_, network_thread_count),
        runtime_{reactor_.GetClock(),
                 network_thread_count == 0 ? static_cast<Network&>(network_) : threaded_network_,
                 file_system_, workers_, random_} {}

  Runtime& GetRuntime() { return runtime_; }
  internal::Reactor& GetReactor() { return reactor_; }
  const internal::ThreadPool& GetWorkers() const { return workers_; }

  void SetTerminationHandler(Callback handler) { signals_.emplace(reactor_, std::move(handler)); }

  void StopAllExceptLane(Lane kept_lane) {
    workers_.StopOtherLanes(kept_lane);
    signals_.reset();
  }

 private:
  internal::Reactor reactor_;
  internal::TcpNetwork network_{reactor_};
  internal::ThreadedNetwork threaded_network_;
  PosixFileSystem file_system_;
  std::mt19937_64 random_ = MakeSeededGenerator();
  std::optional<TerminationSignals> signals_;
  // Destroyed first, so that the jobs end before anything that they may refer to is destroyed.
  internal::ThreadPool workers_{reactor_};
  Runtime runtime_;
};

EventLoop::EventLoop(size_t network_thread_count)
    : implementation_(std::make_unique<Implementation>(network_thread_count)) {}

EventLoop::~EventLoop() = default;

Runtime& EventLoop::GetRuntime() { return implementation_->GetRuntime(); }

void EventLoop::Run() { implementation_->GetReactor().Run(); }

void EventLoop::RequestStop() { implementation_->GetReactor().RequestStop(); }

void EventLoop::SetTerminationHandler(Callback handler) {
  implementation_->SetTerminationHandler(std::move(handler));
}

const LatencyHistogram& EventLoop::GetTimerDelays() const {
  return implementation_->GetReactor().GetClock().GetTimerDelays();
}

std::vector<LaneLoad> EventLoop::ListLaneLoads() const {
  return implementation_->GetWorkers().ListLaneLoads();
}

bool EventLoop::HasDetachedJobs() { return detached_loop_count > 0; }

void EventLoop::ShutDownWithoutLane(Lane hung_lane) {
  implementation_->StopAllExceptLane(hung_lane);
  ++detached_loop_count;
  try {
    std::thread([implementation = implementation_.release()] {
      std::default_delete<Implementation>()(implementation);
      --detached_loop_count;
    }).detach();
  } catch (const std::system_error& error) {
    LogWarning("cannot start a thread, so the files of the hung jobs stay open",
               {{"error", error.what()}});
  }
}

}  // namespace waybill
