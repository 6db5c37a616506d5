// The cluster's permission to restart a batch: one key in etcd, which every release ignores. See
// journal/rolling-restart.md.
#pragma once

#include <absl/time/time.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "common/status.h"
#include "proto/roll.pb.h"
#include "runtime/clock.h"
#include "runtime/tls_context.h"

namespace waybill {

// The sets hold values of FleetProcess::GetKey.
struct RollProgress {
  std::string target;           // Fleet::DescribeTarget.
  std::string binary_version;   // With which the restarted processes have registered.
  std::set<std::string> batch;  // These may be down, so a later run restarts them first.
  std::set<std::string> done;   // Their restart has changed their release to binary_version.
  uint64_t build_id = 0;        // Of their binary, or 0 if its release reports none.
};

class RollPermit {
 public:
  // A run that has not renewed its permit for this long has ended.
  static constexpr Duration kRenewalTimeout = 10s;

  RollPermit();
  // Releases the permit, and keeps the progress.
  ~RollPermit();

  void SetEtcd(std::vector<std::string> endpoints, std::shared_ptr<TlsContext> tls);
  bool IsHeld() const { return renewer_.joinable(); }
  // Returns the progress of the earlier runs. Fails with kUnavailable, and names the holder and its
  // batch, while another run renews the permit.
  StatusOr<RollProgress> TryAcquire();
  // Fails with kFailedPrecondition if another run has taken the permit.
  Status StoreProgress(const RollProgress& progress);
  // No other run has the permit before this time. The wall clock also counts a suspension.
  absl::Time GetExpiryTime() const { return absl::FromUnixMicros(expiry_time_us_); }

 private:
  using Record = proto::RollRecord;

  // Applies change to the stored record with a compare-and-swap, unless it fails.
  Status UpdateRecord(const std::function<Status(Record&)>& change);
  Status UpdateOwnRecord(const std::function<void(Record&)>& change);
  void RenewUntilStopped(const std::stop_token& stop);

  const std::string holder_;
  std::mutex mutex_;  // Guards the next two members, and serializes the updates.
  std::vector<std::string> endpoints_;
  std::shared_ptr<TlsContext> tls_;
  uint64_t observed_sequence_ = 0;  // Of another run's record, since observation_time_.
  std::chrono::steady_clock::time_point observation_time_;
  std::atomic<int64_t> expiry_time_us_ = 0;
  std::jthread renewer_;
};

}  // namespace waybill
