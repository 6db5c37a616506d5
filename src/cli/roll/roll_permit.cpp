#include "cli/roll/roll_permit.h"

#include <absl/time/clock.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <random>

#include "etcd/etcd_client.h"
#include "process/run_task.h"
#include "proto/etcd.pb.h"

namespace waybill {

namespace {

constexpr char kRecordKey[] = "waybill/v1/roll";
constexpr Duration kRenewalInterval = 1s;
constexpr Duration kCallTimeout = 3s;

std::string MakeHolderName() {
  std::array<char, 256> host_name{};
  gethostname(host_name.data(), host_name.size() - 1);
  return fmt::format("process {} on {} ({:08x})", getpid(), host_name.data(),
                     std::random_device()());
}

Task<Status> SwapRecord(Runtime& runtime, const std::vector<std::string>& endpoints,
                        std::shared_ptr<TlsContext> tls,
                        std::function<Status(proto::RollRecord&)> change) {
  internal::EtcdClient client(runtime, endpoints, std::move(tls));
  AdaptiveTimeout timeout(kCallTimeout, kCallTimeout);
  // A repeated transaction can fail because its first copy has applied, so change runs again.
  for (const TimePoint deadline = runtime.clock.GetTime() + kCallTimeout;
       runtime.clock.GetTime() < deadline;) {
    etcd::RangeRequest read;
    read.set_key(kRecordKey);
    etcd::RangeResponse stored;
    CO_RETURN_IF_ERROR(
        co_await client.CallMethod(internal::kEtcdRangeMethod, read, stored, timeout));
    etcd::TxnRequest swap;
    etcd::Compare& compare = *swap.add_compare();
    compare.set_key(kRecordKey);
    proto::RollRecord record;
    if (stored.entries().empty()) {
      compare.set_version(0);
    } else if (record.ParseFromString(stored.entries(0).value())) {
      compare.set_target(etcd::Compare::VALUE);
      compare.set_value(stored.entries(0).value());
    } else {
      co_return MakeError(StatusCode::kDataLoss, "the etcd key {} is malformed; delete it",
                          kRecordKey);
    }
    CO_RETURN_IF_ERROR(change(record));
    record.set_sequence(record.sequence() + 1);
    etcd::PutRequest& put = *swap.add_success()->mutable_put();
    put.set_key(kRecordKey);
    put.set_value(record.SerializeAsString());
    etcd::TxnResponse result;
    CO_RETURN_IF_ERROR(co_await client.CallMethod(internal::kEtcdTxnMethod, swap, result, timeout));
    if (result.succeeded()) co_return OkStatus();
  }
  co_return absl::UnavailableError("other runs keep changing the permit");
}

}  // namespace

RollPermit::RollPermit() : holder_(MakeHolderName()) {}

RollPermit::~RollPermit() {
  if (!IsHeld()) return;
  renewer_ = {};
  // After a failure, the next run waits for kRenewalTimeout.
  UpdateOwnRecord([](Record& record) { record.clear_holder(); }).IgnoreError();
}

void RollPermit::SetEtcd(std::vector<std::string> endpoints, std::shared_ptr<TlsContext> tls) {
  const std::scoped_lock lock(mutex_);
  if (!endpoints.empty()) endpoints_ = std::move(endpoints);
  tls_ = std::move(tls);
}

StatusOr<RollProgress> RollPermit::TryAcquire() {
  RollProgress progress;
  RETURN_IF_ERROR(UpdateRecord([&](Record& record) {
    const auto now = std::chrono::steady_clock::now();
    if (std::exchange(observed_sequence_, record.sequence()) != record.sequence()) {
      observation_time_ = now;
    }
    if (!record.holder().empty() && record.holder() != holder_ &&
        now - observation_time_ < kRenewalTimeout) {
      return MakeError(StatusCode::kUnavailable,
                       "{} is running a rolling restart, with the batch [{}]", record.holder(),
                       fmt::join(record.batch(), ", "));
    }
    record.set_holder(holder_);
    progress = {record.target(),
                record.binary_version(),
                {record.batch().begin(), record.batch().end()},
                {record.done().begin(), record.done().end()},
                record.build_id()};
    return OkStatus();
  }));
  renewer_ = std::jthread([this](const std::stop_token& stop) { RenewUntilStopped(stop); });
  return progress;
}

Status RollPermit::StoreProgress(const RollProgress& progress) {
  return UpdateOwnRecord([&](Record& record) {
    record.set_target(progress.target);
    record.set_binary_version(progress.binary_version);
    record.set_build_id(progress.build_id);
    record.mutable_batch()->Assign(progress.batch.begin(), progress.batch.end());
    record.mutable_done()->Assign(progress.done.begin(), progress.done.end());
  });
}

Status RollPermit::UpdateRecord(const std::function<Status(Record&)>& change) {
  const std::scoped_lock lock(mutex_);
  if (endpoints_.empty()) return absl::UnavailableError("the status lists no etcd member");
  const absl::Time start_time = absl::Now();
  RETURN_IF_ERROR(RunTaskWithTls(tls_, SwapRecord, endpoints_, tls_, change));
  expiry_time_us_ = absl::ToUnixMicros(start_time + absl::FromChrono(kRenewalTimeout));
  return OkStatus();
}

Status RollPermit::UpdateOwnRecord(const std::function<void(Record&)>& change) {
  return UpdateRecord([&](Record& record) {
    if (record.holder() != holder_) {
      return MakeError(StatusCode::kFailedPrecondition,
                       "another run has taken over the rolling restart, because this one did not "
                       "reach etcd for {} s",
                       kRenewalTimeout / 1s);
    }
    change(record);
    return OkStatus();
  });
}

void RollPermit::RenewUntilStopped(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  while (!stopped.wait_for(lock, stop, kRenewalInterval, [&] { return stop.stop_requested(); })) {
    // StoreProgress notices a lost permit before the next batch.
    UpdateOwnRecord([](Record& /*record*/) {}).IgnoreError();
  }
}

}  // namespace waybill
