#include "simulation/world/simulated_log.h"

#include <set>

#include "common/hash.h"

namespace waybill {
namespace {

void CheckAppend(const LogAppend& append) {
  const bool starts_epoch = append.expected_head == LogHead{} || append.should_delete_all_pages;
  WAYBILL_CHECK(starts_epoch ? append.index > append.expected_head.index
                             : append.index == append.expected_head.index + 1);
  WAYBILL_CHECK(!append.should_delete_all_pages || append.pages.empty());
  WAYBILL_CHECK(append.trim_before <= append.index);
  WAYBILL_CHECK(append.pages.size() <= LogAppend::kMaxPageCount);
  size_t byte_count = append.record.size();
  std::set<std::string_view> keys;
  for (const CheckpointPage& page : append.pages) {
    byte_count += page.key.size() + page.value.size();
    const bool is_key_unique = keys.insert(page.key).second;
    WAYBILL_CHECK(is_key_unique);
  }
  WAYBILL_CHECK(byte_count <= LogAppend::kMaxByteCount);
}

void ApplyToContents(const LogAppend& append, LogContents& contents) {
  contents.head = {append.index, ComputeChecksum(append.record)};
  contents.records[append.index] = append.record;
  contents.records.erase(contents.records.begin(),
                         contents.records.lower_bound(append.trim_before));
  if (append.should_delete_all_pages) contents.pages.clear();
  for (const CheckpointPage& page : append.pages) {
    if (page.IsPrefixDeletion()) {
      std::erase_if(contents.pages,
                    [&](const auto& stored) { return stored.first.starts_with(page.key); });
    } else if (page.value.empty()) {
      contents.pages.erase(page.key);
    } else {
      contents.pages[page.key] = page.value;
    }
  }
}

Status MakeTimeoutError() {
  return MakeError(StatusCode::kDeadlineExceeded, "the simulated log request timed out");
}

}  // namespace

void SimulatedLogStore::RestoreContents(LogContents contents) {
  contents_ = std::move(contents);
  stale_contents_ = contents_;
  lagging_appends_.clear();
}

AppendResult SimulatedLogStore::ApplyAppend(LogAppend append) {
  if (append.expected_head != contents_.head) {
    world_.IncrementCounter("log.guard_failure");
    if (append.expected_head.index == contents_.head.index + 1)
      world_.IncrementCounter("log.reordered_append");
    return {false, contents_.head};
  }
  world_.IncrementCounter("log.append");
  if (append.trim_before != 0) world_.IncrementCounter("log.trim");
  world_.AddToTrace(append.record);
  ApplyToContents(append, contents_);
  if (observer_) observer_(append);
  lagging_appends_.push_back(std::move(append));
  if (lagging_appends_.size() > options_.max_lag_records) AdvanceStaleContents(1);
  return {true, contents_.head};
}

const LogContents& SimulatedLogStore::SelectContentsForRead() {
  Random& random = world_.GetRandom();
  if (!random.DrawBool(options_.stale_read_probability)) return contents_;
  if (random.DrawBool(0.5)) AdvanceStaleContents(random.DrawIndex(lagging_appends_.size() + 1));
  world_.IncrementCounter("log.stale_read");
  return stale_contents_;
}

void SimulatedLogStore::AdvanceStaleContents(size_t record_count) {
  for (; record_count > 0; --record_count) {
    ApplyToContents(lagging_appends_.front(), stale_contents_);
    lagging_appends_.pop_front();
  }
}

// The request executes even if the caller crashes meanwhile.
template <typename Result>
Task<StatusOr<Result>> SimulatedLog::SendRequest(absl::AnyInvocable<Result()> execute) {
  Clock& clock = process_.GetRuntime().clock;
  const Future<Result> response;
  if (IsConnected() && !process_.IsHalted()) {
    store_.world_.ScheduleAfter(
        DrawLatency() + process_.GetSlowness().send_delay,
        [&store = store_, &process = process_, response_latency = DrawLatency(), response,
         execute = std::move(execute)]() mutable {
          if (!store.is_available_) return;
          process.PostEvent(
              [response, result = execute()]() mutable { response.SetValue(std::move(result)); },
              response_latency);
        });
  }
  if (!co_await response.WaitUntil(clock, clock.GetTime() + store_.options_.timeout)) {
    co_return MakeTimeoutError();
  }
  co_return co_await response.TakeValue();
}

Task<StatusOr<AppendResult>> SimulatedLog::Append(LogAppend append) {
  CheckAppend(append);
  auto apply = [&store = store_, append = std::move(append)]() mutable {
    return store.ApplyAppend(std::move(append));
  };
  const std::optional<TimedOutWrite> outcome = DrawAppendTimeout();
  if (!outcome) co_return co_await SendRequest<AppendResult>(std::move(apply));

  World& world = store_.world_;
  const LogOptions& options = store_.options_;
  world.IncrementCounter("log.append_timeout");
  if (outcome != TimedOutWrite::kNeverApplied) {
    const Duration delay =
        outcome == TimedOutWrite::kAppliedAtOnce
            ? DrawLatency()
            : options.timeout + world.GetRandom().DrawDuration(options.late_write_delay);
    world.ScheduleAfter(delay, [apply = std::move(apply)]() mutable { apply(); });
  }
  co_await SleepFor(process_.GetRuntime().clock, options.timeout);
  co_return MakeTimeoutError();
}

Task<StatusOr<std::vector<StoredRecord>>> SimulatedLog::ReadRecords(LogIndex first_index) {
  return SendRequest<std::vector<StoredRecord>>([&store = store_, first_index] {
    const auto& stored_records = store.SelectContentsForRead().records;
    std::vector<StoredRecord> records;
    for (auto record = stored_records.lower_bound(first_index);
         record != stored_records.end() && records.size() < store.options_.max_records_per_read;
         ++record) {
      records.push_back({record->first, record->second});
    }
    return records;
  });
}

Task<StatusOr<Checkpoint>> SimulatedLog::ReadCheckpoint() {
  return SendRequest<Checkpoint>([&store = store_] {
    const LogContents& contents = store.SelectContentsForRead();
    store.world_.IncrementCounter("log.checkpoint_read");
    if (!contents.pages.empty()) store.world_.IncrementCounter("recovery.checkpoint_restore");
    Checkpoint checkpoint{.head = contents.head};
    for (const auto& [key, value] : contents.pages) checkpoint.pages.push_back({key, value});
    return checkpoint;
  });
}

std::optional<TimedOutWrite> SimulatedLog::DrawAppendTimeout() {
  if (!IsConnected()) return std::nullopt;
  if (!injected_timeouts_.empty()) {
    const TimedOutWrite outcome = injected_timeouts_.front();
    injected_timeouts_.pop_front();
    return outcome;
  }
  Random& random = store_.world_.GetRandom();
  if (!random.DrawBool(store_.options_.append_timeout_probability)) return std::nullopt;
  return random.DrawChoice(
      {TimedOutWrite::kAppliedAtOnce, TimedOutWrite::kAppliedLater, TimedOutWrite::kNeverApplied});
}

}  // namespace waybill
