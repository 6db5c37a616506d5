#include "runtime/event_loop.h"

#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <optional>

#include "runtime/posix_file_system.h"
#include "runtime/reactor.h"
#include "runtime/system_clock.h"
#include "runtime/tcp_network.h"
#include "runtime/thread_pool.h"

namespace waybill {
namespace {

std::mt19937_64 MakeSeededGenerator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

class EventLoop::Implementation {
 public:
  Runtime& GetRuntime() { return runtime_; }
  internal::Reactor& GetReactor() { return reactor_; }

  void SetTerminationHandler(Callback handler) {
    termination_handler_ = std::move(handler);
    if (signals_) return;
    signals_.emplace(reactor_.GetExecutor(), SIGTERM, SIGINT);
    WaitForSignal();
  }

 private:
  void WaitForSignal() {
    signals_->async_wait(reactor_.WrapHandler([this](const internal::ErrorCode&, int) {
      WaitForSignal();
      termination_handler_();
    }));
  }

  internal::Reactor reactor_;
  internal::SystemClock clock_{reactor_};
  internal::TcpNetwork network_{reactor_, clock_};
  PosixFileSystem file_system_;
  std::mt19937_64 random_ = MakeSeededGenerator();
  std::optional<boost::asio::basic_signal_set<internal::Executor>> signals_;
  Callback termination_handler_;
  // Destroyed first, so that the jobs end before anything that they may refer to is destroyed.
  internal::ThreadPool workers_{reactor_};
  Runtime runtime_{clock_, network_, file_system_, workers_, random_};
};

EventLoop::EventLoop() : implementation_(std::make_unique<Implementation>()) {}

EventLoop::~EventLoop() = default;

Runtime& EventLoop::GetRuntime() { return implementation_->GetRuntime(); }

void EventLoop::Run() { implementation_->GetReactor().Run(); }

void EventLoop::RequestStop() { implementation_->GetReactor().RequestStop(); }

void EventLoop::SetTerminationHandler(Callback handler) {
  implementation_->SetTerminationHandler(std::move(handler));
}

}  // namespace waybill
