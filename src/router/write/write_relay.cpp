#include "router/write/write_relay.h"

#include <algorithm>

#include "manifest/proto_conversion.h"
#include "router/partitioned_batch.h"
#include "rpc/error_codec.h"

namespace waybill {
namespace {

// The appender applies about 30,000 commits a second.
constexpr Duration kTickPerShard = 33us;
// After so many ticks without rows, waiting for the next one would combine nothing.
constexpr int kIdleTickCount = 4;
// The longest wait of a tick for the commits of earlier ones.
constexpr Duration kMaxTickDelay = 50ms;
// All gateways leave a relay that has failed for one, since two relays double a group's commits.
constexpr Duration kYieldDuration = 1min;

Status CheckSegments(const proto::RelayWriteRequest& request) {
  uint64_t byte_count = 0;
  for (const auto& segment : request.segments()) {
    if (segment.first_hash() > segment.last_hash()) {
      return absl::InvalidArgumentError("a segment has an empty hash range");
    }
    byte_count += segment.byte_count();
  }
  if (byte_count == request.rows().size()) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "the segments have {} bytes, but the rows {}",
                   byte_count, request.rows().size());
}

}  // namespace

WriteRelay::WriteRelay(Runtime& runtime, RpcClient& rpc, CoordinatorClient& coordinators,
                       TopologyWatcher& topology, RelayOptions options, Duration tick,
                       size_t max_parts_in_flight, std::function<bool()> is_fit)
    : clock_(runtime.clock),
      topology_(topology),
      options_(options),
      configured_tick_(tick),
      max_parts_in_flight_(max_parts_in_flight),
      is_fit_(std::move(is_fit)),
      sender_(runtime, rpc, topology),
      commits_(runtime.clock, coordinators) {}

void WriteRelay::Start(RpcServer& server) {
  server.AddMethod(kRelayWriteMethod, std::bind_front(&WriteRelay::HandleWrite, this));
  server.AddMethod(kRelayCommitMethod, [this](proto::RelayCommitRequest request) {
    return commits_.HandleCommit(std::move(request), (GetTick() + tick_delay_) / 2);
  });
  tasks_.Spawn(RunTicks());
}

void WriteRelay::AddMetrics(MetricSet& metrics) const {
  metrics.AddCounter("waybill_relay_segments_total",
                     "Shares of a batch for one shard that this node has relayed.",
                     double(segment_count_));
  metrics.AddCounter("waybill_relay_write_requests_total",
                     "Requests into which this node has combined those shares.",
                     double(request_count_));
  metrics.AddCounter("waybill_relay_commit_calls_total",
                     "Calls into which this node has combined the commits of writers.",
                     double(commits_.GetCallCount()));
}

Task<StatusOr<proto::RelayWriteResponse>> WriteRelay::HandleWrite(proto::RelayWriteRequest request,
                                                                  RpcServer::Caller caller) {
  CO_RETURN_IF_ERROR(
      WithOutcome(CheckTopology(topology_.GetTopology()), WriteOutcome::kNotApplied));
  CO_RETURN_IF_ERROR(WithOutcome(topology_.GetIsolationError(), WriteOutcome::kNotApplied));
  CO_RETURN_IF_ERROR(CheckSegments(request));
  if (request.has_failed_call()) yield_end_time_ = clock_.GetTime() + kYieldDuration;
  const auto call = std::make_shared<GatewayCall>();
  AddSegments(request, caller.GetDeadline(), call);
  std::string().swap(*request.mutable_rows());
  while (call->pending_count > 0) co_await call->finished.Wait();
  const TimePoint now = clock_.GetTime();
  for (int index = 0; index < request.segments_size(); ++index) {
    call->response.mutable_results(index)->set_wait_ms((now - call->result_times[index]) / 1ms);
  }
  call->response.set_is_yielding(now < yield_end_time_ || !is_fit_());
  co_return std::move(call->response);
}

void WriteRelay::AddSegments(const proto::RelayWriteRequest& request, TimePoint deadline,
                             const std::shared_ptr<GatewayCall>& call) {
  std::string_view rows = request.rows();
  call->pending_count = request.segments_size();
  call->result_times.resize(request.segments_size());
  segment_count_ += request.segments_size();
  for (const auto& segment : request.segments()) {
    const RequestKey key = {!request.is_live(), segment.first_hash(), segment.last_hash()};
    ShardRequest& combined = requests_[key];
    combined.origins.emplace_back(call, call->response.results_size());
    call->response.add_results();
    combined.deadline = std::max(combined.deadline, deadline);
    combined.message.mutable_rows()->append(rows.substr(0, segment.byte_count()));
    rows.remove_prefix(segment.byte_count());
    proto::WriteSegment& added = *combined.message.add_segments();
    added.set_write_id(segment.write_id());
    added.set_byte_count(segment.byte_count());
    if (combined.message.rows().size() >= PartitionedBatch::kMaxPieceBytes) {
      tasks_.Spawn(SendRequest(key, std::move(requests_.extract(key).mapped())));
    }
  }
  request_added_.NotifyAll();
}

Duration WriteRelay::GetTick() const {
  if (configured_tick_ > Duration()) return configured_tick_;
  const SharedTopology& topology = topology_.GetTopology();
  return std::max(kMinRelayTick,
                  (topology ? topology->GetMessage().shards_size() : 0) * kTickPerShard);
}

// The default ticks coincide, so that the commits of all groups share an append. A configured tick
// is for a shared disk, where the groups take turns instead of queueing (journal/ack-tail.md).
Duration WriteRelay::GetTickOffset() const {
  const Topology& topology = *topology_.GetTopology();
  const size_t group_count = CountRelayGroups(topology, options_);
  const size_t shard_count = topology.GetMessage().shards_size();
  const size_t shard_index = topology.GetShardIndex(std::get<1>(requests_.begin()->first));
  for (size_t index = 0; index < group_count; ++index) {
    if (GetGroupShardIndexes(index, group_count, shard_count).Contains(shard_index)) {
      return configured_tick_ * int64_t(index) / int64_t(group_count);
    }
  }
  return {};
}

// The ticks follow the wall clock. One at which the writers could start no part is delayed.
Task<> WriteRelay::RunTicks() {
  for (TimePoint send_time = TimePoint::min();;) {
    const bool has_missed_tick = requests_.empty();
    while (requests_.empty()) co_await request_added_.Wait();
    const Duration tick = GetTick();
    const Duration offset = GetTickOffset();
    const auto get_wall_time = [&] { return clock_.GetWallTimeUs() * 1us - offset; };
    if (has_missed_tick && send_time > clock_.GetTime() - kIdleTickCount * tick) {
      co_await SleepFor(clock_, tick - get_wall_time() % tick);
    }
    send_time = clock_.GetTime();
    const Duration wall_time = get_wall_time();
    // The timer may be early by the wall clock.
    const int64_t tick_index = (wall_time + tick / 8) / tick;
    ++tick_count_;
    if (configured_tick_ == Duration()) {
      cohort_.set_id(tick_index);
      cohort_.set_call_count(CountRelayGroups(*topology_.GetTopology(), options_));
    }
    for (auto& [key, request] : std::exchange(requests_, {})) {
      tasks_.Spawn(SendRequest(key, std::move(request)));
    }
    co_await SleepUntil(clock_, send_time + (tick_index + 1) * tick - wall_time);
    if (tick_count_ < max_parts_in_flight_) continue;
    const TimePoint due_time = clock_.GetTime();
    co_await commits_.WaitForCommits(tick_count_ + 1 - max_parts_in_flight_,
                                     due_time + kMaxTickDelay);
    tick_delay_ = std::min(clock_.GetTime() - due_time, kMaxTickDelay);
  }
}

Task<> WriteRelay::SendRequest(RequestKey key, ShardRequest request) {
  const auto [is_late, first_hash, last_hash] = key;
  const HashRange hash_range = {first_hash, last_hash};
  const ShardId shard_id = GetShardForHash(*topology_.GetTopology(), first_hash).id();
  const uint64_t tick = tick_count_;
  ToProto(hash_range, request.message.mutable_hash_range());
  request.message.set_is_live(!is_late);
  request.message.set_relay_node_id(node_id_);
  request.message.set_relay_tick(tick);
  ++request_count_;
  if (!is_late) {
    *request.message.mutable_cohort() = cohort_;
    commits_.ExpectCommit(shard_id, tick);
  }

  ShardProgress progress{.deadline = request.deadline,
                         .last_progress_time = clock_.GetTime(),
                         .has_other_route = true};
  WriteAttempts attempts;
  const auto get_request = [&]() -> proto::WriteRequest& { return request.message; };
  auto response = co_await sender_.SendRequest(hash_range, get_request, progress, attempts);
  if (!is_late) commits_.CancelCommit(shard_id, tick);

  google::protobuf::RepeatedPtrField<proto::WriteResponse> counts;
  if (response.ok()) counts.Swap(response->mutable_segments());
  if (response.ok() && counts.size() != request.message.segments_size()) {
    attempts.has_unknown_outcome = true;
    response = MakeError(StatusCode::kUnavailable, "shard {} gave {} counts for {} segments",
                         shard_id, counts.size(), request.message.segments_size());
  }
  const TimePoint now = clock_.GetTime();
  for (int index = 0; index < request.message.segments_size(); ++index) {
    const auto& [call, result_index] = request.origins[index];
    proto::RelayWriteResponse::Result& result = *call->response.mutable_results(result_index);
    result.set_has_unknown_outcome(attempts.has_unknown_outcome);
    if (response.ok()) {
      *result.mutable_response() = *response;
      result.mutable_response()->MergeFrom(counts[index]);
    } else {
      result.set_error_code(uint32_t(response.status().code()));
      result.set_error_details(EncodeErrorDetails(response.status()));
      result.mutable_error_message()->assign(GetMessage(response.status()));
    }
    call->result_times[result_index] = now;
    if (--call->pending_count == 0) call->finished.NotifyAll();
  }
}

}  // namespace waybill
