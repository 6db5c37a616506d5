// Internal to EventLoop.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/socket_address.h"
#include "runtime/worker_pool.h"

namespace waybill::internal {

// Resolves the host names of one event loop. A lookup outlives the connection that started it, and
// its result serves the next ones, so a name server may be slower than any caller's timeout.
class HostResolver {
 public:
  HostResolver(Clock& clock, WorkerPool& threads) : clock_(clock), threads_(threads) {}

  // Returns at least one address, the preferred one first. Suspends only for a host name. If the
  // lookup is slow or fails, it returns the result of an earlier one.
  Task<StatusOr<std::vector<SocketAddress>>> ResolveTarget(HostAndPort target);
  // Records that address has accepted a connection to target.
  void PreferAddress(const HostAndPort& target, const SocketAddress& address);

 private:
  struct Entry {
    std::vector<SocketAddress> addresses;  // From the last lookup that succeeded.
    std::string preferred_address;
    Status last_error;
    bool is_lookup_running = false;
    TimePoint lookup_start_time;
    TimePoint expiry_time = TimePoint::min();
    Signal lookup_finished;
  };

  Task<> RunLookup(HostAndPort target, std::shared_ptr<Entry> entry);

  Clock& clock_;
  WorkerPool& threads_;
  std::map<HostAndPort, std::shared_ptr<Entry>> entries_;
  TaskScope lookups_;
};

}  // namespace waybill::internal
