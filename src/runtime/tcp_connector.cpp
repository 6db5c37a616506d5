#include "runtime/tcp_connector.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <list>
#include <system_error>

#include "runtime/signal.h"

namespace waybill::internal {
namespace {

constexpr Duration kNextAddressDelay = 100ms;
// Counts from the start of the last attempt.
constexpr Duration kConnectTimeout = 5s;

class AddressAttempt final : private EventSource {
 public:
  AddressAttempt(Reactor& reactor, const SocketAddress& address, Signal& finished)
      : EventSource(reactor), address_(address), finished_(finished) {
    ResetDescriptor(OpenSocket(address));
    const bool has_started =
        GetDescriptor() >= 0 &&
        (connect(GetDescriptor(), address.GetData(), address.size) == 0 || errno == EINPROGRESS);
    if (const int error = has_started ? SetInterest(EPOLLOUT) : errno) error_ = error;
  }

  // An errno value: EINPROGRESS until the attempt ends, and 0 if it has succeeded.
  int GetError() const { return error_; }
  ConnectedSocket TakeSocket() { return {ReleaseDescriptor(), address_}; }

 private:
  void HandleEvents(uint32_t /*events*/) override {
    socklen_t size = sizeof error_;
    if (getsockopt(GetDescriptor(), SOL_SOCKET, SO_ERROR, &error_, &size) != 0) error_ = errno;
    SetInterest(0);
    finished_.NotifyAll();
  }

  const SocketAddress address_;
  Signal& finished_;
  int error_ = EINPROGRESS;
};

}  // namespace

int OpenSocket(const SocketAddress& address) {
  const int descriptor = socket(address.GetFamily(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return descriptor;
  constexpr int kEnabled = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &kEnabled, sizeof kEnabled);
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &kEnabled, sizeof kEnabled);
  return descriptor;
}

Status MakeSocketError(std::string_view operation, int error) {
  const ErrorReason reason = error == ECONNREFUSED ? ErrorReason::kConnectionRefused
                             : error == ETIMEDOUT  ? ErrorReason::kConnectTimeout
                                                   : ErrorReason::kNone;
  return MakeError(StatusCode::kUnavailable, reason, "cannot {}: {}", operation,
                   std::generic_category().message(error));
}

Task<StatusOr<ConnectedSocket>> ConnectToAnyAddress(Reactor& reactor,
                                                    std::vector<SocketAddress> addresses) {
  Clock& clock = reactor.GetClock();
  Signal finished;
  std::list<AddressAttempt> attempts;
  const auto find_attempt = [&](int error) {
    return std::ranges::find(attempts, error, &AddressAttempt::GetError);
  };
  for (const SocketAddress& address : addresses) {
    attempts.emplace_back(reactor, address, finished);
    const Duration timeout = &address == &addresses.back() ? kConnectTimeout : kNextAddressDelay;
    co_await finished.WaitUntil(clock, clock.GetTime() + timeout, [&] {
      return find_attempt(0) != attempts.end() || find_attempt(EINPROGRESS) == attempts.end();
    });
    if (const auto attempt = find_attempt(0); attempt != attempts.end()) {
      co_return attempt->TakeSocket();
    }
  }
  const int error = attempts.back().GetError();
  co_return MakeSocketError("connect", error == EINPROGRESS ? ETIMEDOUT : error);
}

}  // namespace waybill::internal
