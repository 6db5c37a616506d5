#include "simulation/cluster/workload.h"

#include "event/expiry.h"
#include "query/timeline_position.h"

namespace waybill {
namespace {

// A request that takes longer, including any pause of its node, is unbounded.
constexpr Duration kMaxRequestDuration = 20s;
constexpr DurationRange kRetryDelay = {1ms, 300ms};
// Without faults, the third replica has synced a part this long after the acknowledgement.
constexpr Duration kReplicationDelay = 10ms;
constexpr int kMaxReadAttemptCount = 2;
constexpr double kUncheckedBatchProbability = 0.2;

}  // namespace

Workload::Workload(World& world, const Scenario& scenario, SimulatedCluster& cluster,
                   EventModel& model, ManifestChecker& manifest_checker, Verdict& verdict)
    : world_(world),
      random_(world.GetRandom()),
      scenario_(scenario),
      cluster_(cluster),
      model_(model),
      manifest_checker_(manifest_checker),
      verdict_(verdict),
      generator_(world, scenario.workload, model) {}

void Workload::StartClients() {
  clients_.Spawn(RunClient(scenario_.workload.mean_write_interval, &Workload::RunRandomWrite));
  clients_.Spawn(RunClient(scenario_.workload.mean_read_interval, &Workload::RunRandomRead));
}

Task<EventList> Workload::WriteBatch(Server& node, EventList batch) {
  // The HTTP endpoint's parser makes this check. Without it, the gateway seems to lack the cutoff.
  if (model_.GetIngestCutoff() != kNoCutoff && node.IsRunning() &&
      !random_.DrawBool(kUncheckedBatchProbability)) {
    const int64_t cutoff_us = node.node->GetCutoff();
    std::erase_if(batch,
                  [&](const ModelEvent* event) { return event->GetRow().GetTime() < cutoff_us; });
  }
  std::string rows;
  for (const ModelEvent* event : batch) rows += event->bytes;
  const Duration start_time = world_.GetElapsedTime();
  spdlog::debug("client: writing {} events through {}", batch.size(), node.GetName());
  const std::optional<WriteResult> result = co_await SimulatedCluster::CallNode<WriteResult>(
      node, [rows = std::move(rows)](NodeProgram& program) { return program.WriteRows(rows); });
  if (!result) {
    world_.IncrementCounter("write.outcome_lost");
    co_return batch;
  }
  const EventList unsaved_events = RecordWriteResult(batch, *result, start_time);
  if (IsOutdatedCutoffError(result->error)) RecordCutoffRefusal(unsaved_events, result->error);
  CheckOutcome("write", node, result->error, start_time);
  co_return unsaved_events;
}

Task<EventList> Workload::WriteWithRetries(Server* node, EventList batch, Duration retry_window) {
  const Duration deadline = world_.GetElapsedTime() + retry_window;
  while (true) {
    batch = co_await WriteBatch(SelectNode(node), std::move(batch));
    if (batch.empty() || world_.GetElapsedTime() >= deadline) co_return batch;
    co_await SleepFor(cluster_.GetClientClock(), random_.DrawDuration(kRetryDelay));
  }
}

Task<bool> Workload::ExportEvents(Server* node, proto::ReadOptions options) {
  ReadChecker checker = MakeReadChecker(options, "export");
  const bool has_timeline_order = manifest_checker_.HasOrderStamps();
  proto::ExportRequest request;
  request.set_has_timeline_order(has_timeline_order);
  *request.mutable_options() = options;
  while (!verdict_.GetViolation()) {
    const auto page = co_await SendRead<proto::ExportResponse>(
        "export", node,
        [request](NodeProgram& program) { return program.ReadExportPage(request); });
    if (!page) break;
    checker.CheckPage(ListEvents(model_.GetOrderedEvents(), has_timeline_order), false,
                      page->rows(), !page->has_next());
    if (!page->has_next()) co_return true;
    request = page->next();
  }
  co_return false;
}

Task<> Workload::ReadAtStalenessBound(Server& node, const ShardModel& shard) {
  const EventList batch{&generator_.CreateEventInRange(shard.hash_range)};
  const ModelEvent& event = *batch.front();
  proto::ReadOptions options;
  options.set_consistency(proto::CONSISTENCY_STRONG);
  co_await ReadTimeline(&node, std::string(event.GetRow().GetShipmentId()), options);
  // A node that is cut off from all others refuses reads before they reach its replica.
  std::vector<Server*> peers = shard.ListNodes();
  std::erase(peers, &node);
  for (const auto& servers : {peers, cluster_.GetCoordinators()}) {
    for (Server* server : servers) World::CutLink(node.process, server->process);
  }
  co_await WriteBatch(*shard.writer, batch);
  if (event.acknowledgements.empty()) co_return;
  world_.IncrementCounter("timeline.at_staleness_bound");
  co_await ReadBack(&node, event, ReadBackKind::kBounded);
}

Task<> Workload::RunClient(Duration mean_interval, Task<> (Workload::*make_request)()) {
  while (true) {
    co_await SleepFor(cluster_.GetClientClock(), random_.DrawDuration({1us, 2 * mean_interval}));
    requests_.Spawn((this->*make_request)());
  }
}

Task<> Workload::RunRandomWrite() {
  const double erasure_probability =
      are_erasures_enabled_ ? scenario_.workload.erasure_probability : 0;
  const bool is_erasure = erasure_probability > 0 && random_.DrawBool(erasure_probability);
  EventList batch = is_erasure ? generator_.DrawErasures() : generator_.DrawBatch();
  if (random_.DrawBool(scenario_.workload.concurrent_retry_probability)) {
    const auto max_delay = random_.DrawChoice<Duration>({1ms, 20ms, 300ms});
    requests_.Spawn(WriteAndReadBack(batch, random_.DrawDuration({1us, max_delay})));
  }
  // A burst fills the chains of the writers and of the appender, and repeats a batch within them.
  if (scenario_.node.replica.write.group_interval == 1ms && random_.DrawBool(0.04)) {
    for (Duration delay = 1ms; delay < 12ms; delay += 1ms) {
      requests_.Spawn(WriteAndReadBack(delay == 3ms ? batch : generator_.DrawBatch(), delay));
    }
  }
  return WriteAndReadBack(std::move(batch), 1us);
}

Task<> Workload::RunRandomRead() {
  proto::ReadOptions options = DrawReadOptions();
  if (random_.DrawBool(0.6)) {
    co_await ReadTimeline(nullptr, generator_.DrawShipmentId(), std::move(options));
  } else if (random_.DrawBool(0.6)) {
    co_await ReadLatestRows(std::move(options));
  } else if (random_.DrawBool(0.8)) {
    co_await CountRows(std::move(options));
  } else {
    co_await ExportEvents(nullptr, std::move(options));
  }
}

Task<> Workload::WriteAndReadBack(EventList batch, Duration delay) {
  co_await SleepFor(cluster_.GetClientClock(), delay);
  const ModelEvent& event = *random_.DrawElement(batch);
  co_await WriteWithRetries(nullptr, batch, random_.DrawChoice<Duration>({0s, 500ms, 2s}));
  if (event.acknowledgements.empty()) co_return;
  if (random_.DrawBool(0.3))
    requests_.Spawn(ReadBack(nullptr, event, random_.DrawElement(kReadBackKinds)));

  // A wrong answer is most likely from a replica that has missed the write.
  co_await SleepFor(cluster_.GetClientClock(), kReplicationDelay);
  if (event.acknowledgements.empty()) co_return;  // Its loss was accepted meanwhile.
  for (Server* node : manifest_checker_.ListReplicasWithout(event)) {
    if (!node->IsRunning()) continue;
    for (const ReadBackKind kind : kReadBackKinds) {
      if (random_.DrawBool(0.5)) requests_.Spawn(ReadBack(node, event, kind));
    }
  }
}

// Reads at the earliest instant at which this kind of read must see event.
Task<> Workload::ReadBack(Server* node, const ModelEvent& event, ReadBackKind kind) {
  WAYBILL_CHECK(!event.acknowledgements.empty());
  const Acknowledgement acknowledgement = event.acknowledgements.back();
  Duration read_time = acknowledgement.time + 1us;
  proto::ReadOptions options;
  if (kind == ReadBackKind::kBounded) {
    read_time += 1s;
  } else if (kind == ReadBackKind::kStrong) {
    options.set_consistency(proto::CONSISTENCY_STRONG);
  } else {
    options.set_token_index(acknowledgement.token_index);
    options.set_consistency(
        random_.DrawChoice({proto::CONSISTENCY_BOUNDED, proto::CONSISTENCY_STALE}));
  }
  co_await SleepFor(cluster_.GetClientClock(), read_time - world_.GetElapsedTime());
  co_await ReadTimeline(node, std::string(event.GetRow().GetShipmentId()), std::move(options));
}

Task<> Workload::ReadTimeline(Server* node, std::string shipment_id, proto::ReadOptions options) {
  const size_t event_count = model_.ListTimeline(shipment_id).size();
  ReadChecker checker = MakeReadChecker(options, "timeline of " + shipment_id);
  proto::TimelineRequest request;
  *request.mutable_options() = options;
  request.set_shipment_id(shipment_id);
  request.set_is_descending(random_.DrawBool(0.5));
  request.set_limit(random_.DrawBool(0.7) ? 1000 : 1 + event_count / random_.DrawInteger(1, 4));
  while (true) {
    const auto page = co_await SendRead<proto::TimelineResponse>(
        "timeline", node,
        [request](NodeProgram& program) { return program.ReadTimeline(request); });
    if (!page) co_return;
    checker.CheckPage(model_.ListTimeline(shipment_id), request.is_descending(), page->rows(),
                      !page->has_more());
    if (verdict_.GetViolation()) co_return;
    const std::vector<RowView> rows = SplitRows(page->rows());
    if (rows.size() > request.limit() || (rows.empty() && page->has_more())) {
      verdict_.ReportSafetyViolation("read limit", "a page of {} has {} rows; limit is {}",
                                     shipment_id, rows.size(), request.limit());
      co_return;
    }
    if (!page->has_more()) co_return;
    world_.IncrementCounter("timeline.next_page");
    ToProto(TimelinePosition::FromRow(rows.back(), page->last_order_version()),
            request.mutable_after());
  }
}

Task<> Workload::ReadLatestRows(proto::ReadOptions options) {
  ReadChecker checker = MakeReadChecker(options, "latest");
  std::set<std::string> unique_ids;
  for (int64_t count = random_.DrawInteger(1, 6); count > 0; --count) {
    unique_ids.insert(generator_.DrawShipmentId());
  }
  proto::LatestRequest request;
  *request.mutable_options() = options;
  request.mutable_shipment_ids()->Add(unique_ids.begin(), unique_ids.end());
  const auto rows = co_await SendRead<std::string>(
      "latest", nullptr,
      [request](NodeProgram& program) { return program.ReadLatestRows(request); });
  if (rows) checker.CheckLatestRows({unique_ids.begin(), unique_ids.end()}, *rows);
}

Task<> Workload::CountRows(proto::ReadOptions options) {
  ReadChecker checker = MakeReadChecker(options, "count");
  const auto row_count = co_await SendRead<uint64_t>(
      "count", nullptr, [options](NodeProgram& program) { return program.CountEvents(options); });
  if (row_count) checker.CheckCount(*row_count);
}

template <typename Response>
Task<std::optional<Response>> Workload::SendRead(
    std::string name, Server* node, std::function<Task<StatusOr<Response>>(NodeProgram&)> request) {
  for (int attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
    Server& selected_node = SelectNode(node);
    const Duration start_time = world_.GetElapsedTime();
    auto response = co_await SimulatedCluster::CallNode(selected_node, request);
    if (!response) continue;
    CheckOutcome(name, selected_node, response->status(), start_time);
    if (response->ok()) co_return *std::move(*response);
  }
  co_return std::nullopt;
}

EventList Workload::RecordWriteResult(const EventList& batch, const WriteResult& result,
                                      Duration start_time) {
  EventList saved_events;
  EventList unsaved_events;
  for (uint32_t index = 0; index < batch.size(); ++index) {
    const bool is_unsaved = std::ranges::binary_search(result.unsaved_indexes, index);
    (is_unsaved ? unsaved_events : saved_events).push_back(batch[index]);
  }
  if (result.inserted_count + result.duplicate_count != saved_events.size() ||
      result.unsaved_indexes.size() != unsaved_events.size() ||
      result.error.ok() != unsaved_events.empty()) {
    verdict_.ReportSafetyViolation(
        "write result", "a batch of {} got inserted_count {}, duplicate_count {}, unsaved [{}]: {}",
        batch.size(), result.inserted_count, result.duplicate_count,
        fmt::join(result.unsaved_indexes, " "), result.error);
  }
  CheckErasedCount(saved_events, result, start_time);
  for (ModelEvent* event : saved_events) {
    CheckAcknowledgement(*event, result.token_index, start_time);
    event->acknowledgements.push_back({world_.GetElapsedTime(), result.token_index});
  }
  manifest_checker_.CheckEventsAreDurable(saved_events, start_time);
  if (!saved_events.empty()) tokens_.push_back(result.token_index);
  if (!saved_events.empty() && !unsaved_events.empty()) world_.IncrementCounter("write.partial");
  inserted_count_ += result.inserted_count;
  world_.IncrementCounter("event.inserted", result.inserted_count);
  world_.IncrementCounter("event.duplicate", result.duplicate_count);
  return unsaved_events;
}

ReadChecker Workload::MakeReadChecker(const proto::ReadOptions& options, std::string description) {
  return {model_,
          verdict_,
          options,
          world_.GetElapsedTime(),
          std::move(description),
          scenario_.HasFaults()};
}

void Workload::CheckAcknowledgement(const ModelEvent& event, LogIndex token_index,
                                    Duration start_time) {
  if (event.IsErasedAt(token_index)) return;
  const Expiry* const expiry = model_.FindExpiry(event);
  // An event that was committed after its expiry has no commit_version.
  if (expiry != nullptr && (expiry->time < start_time || !event.IsCommitted())) {
    verdict_.ReportSafetyViolation("expired write",
                                   "{} was acknowledged, but expired in version {:#x}",
                                   event.Describe(), expiry->version);
  }
  // A recovery may have yet to bring back an event that an earlier epoch acknowledges late.
  const bool is_listed = event.visible_entry_count == 1 || model_.MayBeRemoved(event) ||
                         GetEpoch(token_index) < GetEpoch(manifest_checker_.GetLogIndex());
  if (!event.IsCommitted() || event.commit_version > token_index || !is_listed) {
    verdict_.ReportSafetyViolation("acknowledgement", "token_index {:#x} does not cover {}",
                                   token_index, event.Describe());
  }
}

void Workload::CheckErasedCount(const EventList& saved_events, const WriteResult& result,
                                Duration start_time) {
  const auto was_acknowledged = [&](const ModelEvent* erasure) {
    return !erasure->is_withheld && !erasure->acknowledgements.empty() &&
           erasure->acknowledgements.front().time < start_time;
  };
  uint64_t min_count = 0;
  uint64_t max_count = 0;
  for (const ModelEvent* event : saved_events) {
    min_count += std::ranges::any_of(event->erasures, was_acknowledged);
    max_count += event->IsErased();
  }
  world_.IncrementCounter("erasure.refused_event", result.erased_count);
  max_count = std::min(max_count, result.duplicate_count);
  if (result.erased_count >= min_count && result.erased_count <= max_count) return;
  verdict_.ReportSafetyViolation("write result", "erased_count is {}; expected {} to {}",
                                 result.erased_count, min_count, max_count);
}

void Workload::RecordCutoffRefusal(const EventList& unsaved_events, const Status& error) {
  world_.IncrementCounter("retention.refused_write");
  bool has_expired_event = false;
  for (const ModelEvent* event : unsaved_events) {
    refused_event_indexes_.insert(event->index);
    has_expired_event |= event->GetRow().GetTime() < model_.GetIngestCutoff();
  }
  if (has_expired_event) return;
  verdict_.ReportSafetyViolation("retention", "a batch without expired events got: {}", error);
}

void Workload::CheckInsertedCount() {
  size_t min_count = 0;
  size_t max_count = 0;
  for (const ModelEvent& event : model_.GetEvents()) {
    const bool has_expired = model_.HasExpired(event);
    // An erasure has preceded it. Only an event that has expired may commit without being listed.
    const bool was_dropped = event.IsErased() && event.part_ids.empty();
    min_count += !was_dropped && !refused_event_indexes_.contains(event.index) &&
                 (!event.acknowledgements.empty() || !has_expired);
    // A merge may drop an expired erasure between any two of its writes.
    max_count += event.IsExpiredErasure(model_.GetIngestCutoff())
                     ? std::max<size_t>(1, event.acknowledgements.size())
                     : size_t{!was_dropped || has_expired};
  }
  if (inserted_count_ >= min_count && inserted_count_ <= max_count) return;
  verdict_.ReportSafetyViolation("write result", "inserted_count totals {}; expected {} to {}",
                                 inserted_count_, min_count, max_count);
}

void Workload::CheckOutcome(std::string_view name, const Server& node, const Status& status,
                            Duration start_time) {
  const Duration duration = world_.GetElapsedTime() - start_time;
  spdlog::debug("client: {} through {} took {} us: {}", name, node.GetName(), duration / 1us,
                status.ToString());
  world_.IncrementCounter(fmt::format("{}.{}", name, status.ok() ? "succeeded" : "refused"));
  // RecordCutoffRefusal has checked the cause of a refused write.
  const bool is_expired_write = name == "write" && IsOutdatedCutoffError(status);
  if (!status.ok() && !is_expired_write && (!IsRetryable(status) || !scenario_.HasFaults())) {
    verdict_.ReportLivenessViolation("request error", "{} through {}: {}", name, node.GetName(),
                                     status.ToString());
  }
  if (duration > kMaxRequestDuration) {
    verdict_.ReportLivenessViolation("request duration", "{} through {} took {} ms", name,
                                     node.GetName(), duration / 1ms);
  }
}

Server& Workload::SelectNode(Server* node) {
  // With faults, the clients also use a node that is about to stop or has been forgotten.
  const auto is_avoided = [this](const Server* server) {
    return server->is_out_of_service && !scenario_.HasFaults();
  };
  if (node != nullptr && !is_avoided(node)) return *node;
  std::vector<Server*> running_nodes = cluster_.GetNodes();
  std::erase_if(running_nodes,
                [&](const Server* server) { return !server->IsRunning() || is_avoided(server); });
  return *random_.DrawElement(running_nodes.empty() ? cluster_.GetNodes() : running_nodes);
}

proto::ReadOptions Workload::DrawReadOptions() {
  proto::ReadOptions options;
  options.set_consistency(random_.DrawChoice(
      {proto::CONSISTENCY_BOUNDED, proto::CONSISTENCY_STRONG, proto::CONSISTENCY_STALE}));
  if (!tokens_.empty() && random_.DrawBool(0.4)) {
    options.set_token_index(random_.DrawBool(0.7) ? tokens_.back() : random_.DrawElement(tokens_));
  }
  if (random_.DrawBool(0.3)) ToProto(generator_.DrawTimeRange(), options.mutable_time_range());
  return options;
}

}  // namespace waybill
