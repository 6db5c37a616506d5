#include "runtime/host_resolver.h"

#include <algorithm>

namespace waybill::internal {
namespace {

constexpr Duration kResultLifetime = 1s;
// How long a lookup delays the callers that could use an earlier result. Below a probe's timeout.
constexpr Duration kRefreshTimeout = 50ms;
constexpr size_t kMaxEntryCount = 16'384;

}  // namespace

Task<StatusOr<std::vector<SocketAddress>>> HostResolver::ResolveTarget(HostAndPort target) {
  if (auto addresses = ParseNumericAddress(target); addresses.ok()) co_return addresses;
  if (entries_.size() >= kMaxEntryCount) entries_.clear();
  const std::shared_ptr<Entry> entry =
      entries_.try_emplace(target, std::make_shared<Entry>()).first->second;
  if (!entry->is_lookup_running && clock_.GetTime() >= entry->expiry_time) {
    lookups_.Spawn(RunLookup(std::move(target), entry));
  }
  if (entry->addresses.empty()) {
    co_await entry->lookup_finished.Wait();
    if (entry->addresses.empty()) co_return entry->last_error;
  } else {
    co_await entry->lookup_finished.WaitUntil(clock_, entry->lookup_start_time + kRefreshTimeout,
                                              [&] { return !entry->is_lookup_running; });
  }
  std::vector<SocketAddress> addresses = entry->addresses;
  std::ranges::rotate(addresses,
                      std::ranges::find(addresses, entry->preferred_address, FormatAddress));
  co_return addresses;
}

void HostResolver::PreferAddress(const HostAndPort& target, const SocketAddress& address) {
  const auto entry = entries_.find(target);
  if (entry != entries_.end()) entry->second->preferred_address = FormatAddress(address);
}

Task<> HostResolver::RunLookup(HostAndPort target, std::shared_ptr<Entry> entry) {
  entry->is_lookup_running = true;
  entry->lookup_start_time = clock_.GetTime();
  auto resolve = [target = std::move(target)] { return ResolveAddress(target); };
  auto addresses = co_await RunOnWorker(threads_, Lane::kRead, std::move(resolve));
  entry->is_lookup_running = false;
  if (addresses.ok()) {
    entry->addresses = *std::move(addresses);
    entry->expiry_time = clock_.GetTime() + kResultLifetime;
  } else {
    entry->last_error = addresses.status();
  }
  entry->lookup_finished.NotifyAll();
}

}  // namespace waybill::internal
