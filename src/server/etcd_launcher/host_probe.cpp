#include "server/etcd_launcher/host_probe.h"

#include <memory>
#include <optional>

namespace waybill {
namespace {

constexpr Duration kConnectTimeout = 1s;
constexpr Duration kPollInterval = 10ms;

struct CloseObserver : ConnectionHandler {
  void HandleData(std::string_view /*bytes*/) override {}
  void HandleClose(const Status& status) override { cause = status; }

  std::optional<Status> cause;
};

}  // namespace

Task<bool> IsHostReachable(Runtime& runtime, std::string address) {
  CloseObserver observer;
  const std::unique_ptr<Connection> connection = runtime.network.Connect(address);
  connection->SetHandler(&observer);
  const TimePoint deadline = runtime.clock.GetTime() + kConnectTimeout;
  while (runtime.clock.GetTime() < deadline) {
    co_await SleepFor(runtime.clock, kPollInterval);
    if (observer.cause) {
      co_return GetReason(*observer.cause) == ErrorReason::kConnectionRefused;
    }
    if (connection->GetPendingStep().empty()) co_return true;
  }
  co_return false;
}

}  // namespace waybill
