#include "simulation/mixed_version/previous_programs.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "previous_release/common/log.h"
#include "previous_release/coordinator/coordinator.h"
#include "previous_release/node/node.h"

namespace waybill {
namespace {

previous_release::NodeOptions ConvertOptions(const NodeOptions& source) {
  previous_release::NodeOptions options{.name = source.name,
                                        .rack = source.rack,
                                        .data_directory = source.data_directory,
                                        .rpc_listen_address = source.rpc_listen_address,
                                        .rpc_advertised_address = source.rpc_advertised_address,
                                        .http_listen_address = source.http_listen_address,
                                        .coordinator_addresses = source.coordinator_addresses};
  options.backup.root = source.backup.root;
  options.store.segment_bytes = source.store.segment_bytes;
  options.store.max_segment_part_bytes = source.store.max_segment_part_bytes;
  options.store.spill_delay = source.store.spill_delay;
  options.store.cache.byte_count = source.store.cache.byte_count;
  options.store.cache.open_file_count = source.store.cache.open_file_count;

  previous_release::WriteOptions& write = options.replica.write;
  write.group_interval = source.replica.write.group_interval;
  write.max_parts_in_flight = source.replica.write.max_parts_in_flight;
  write.commit_tick = source.replica.write.commit_tick;
  write.max_group_bytes = source.replica.write.max_group_bytes;
  write.max_inline_rows = source.replica.write.max_inline_rows;

  previous_release::MergePolicy& merge = options.replica.merge;
  merge.insert_merge_delay = source.replica.merge.insert_merge_delay;
  merge.max_insert_merge_parts = source.replica.merge.max_insert_merge_parts;
  merge.fan_in = source.replica.merge.fan_in;
  merge.idle_merge_delay = source.replica.merge.idle_merge_delay;
  merge.target_part_bytes = source.replica.merge.target_part_bytes;
  merge.min_day_row_count = source.replica.merge.min_day_row_count;
  options.replica.fetch_chunk_bytes = source.replica.fetch_chunk_bytes;
  options.replica.scrub.min_pass_duration = source.replica.scrub.min_pass_duration;
  options.replica.max_live_backlog_bytes = source.replica.max_live_backlog_bytes;
  return options;
}

// As on the wire.
template <typename Target>
Target ConvertMessage(const google::protobuf::MessageLite& source) {
  Target target;
  WAYBILL_CHECK(target.ParseFromString(source.SerializeAsString()));
  return target;
}

template <typename Value>
previous_release::Task<> ForwardResult(previous_release::Task<Value> task, Future<Value> result) {
  result.SetValue(co_await task);
}

template <typename Value>
Task<Value> AwaitTask(previous_release::Task<Value> task) {
  const Future<Value> result;
  previous_release::TaskScope scope;
  scope.Spawn(ForwardResult(std::move(task), result));
  previous_release::RunReadyCoroutines();
  co_return co_await result.TakeValue();
}

template <typename Response, typename Source>
Task<StatusOr<Response>> AwaitResponse(previous_release::Task<StatusOr<Source>> task) {
  CO_ASSIGN_OR_RETURN(const Source response, co_await AwaitTask(std::move(task)));
  co_return ConvertMessage<Response>(response);
}

template <typename Program>
previous_release::Task<bool> StopProgram(Program& program) {
  co_await program.Stop();
  co_return true;
}

class PreviousNode final : public NodeProgram {
 public:
  PreviousNode(previous_release::Runtime& runtime, const NodeOptions& options,
               FatalErrorHandler on_fatal_error)
      : node_(runtime, ConvertOptions(options), std::move(on_fatal_error)) {}

  Status Start() override {
    Status status = node_.Start();
    previous_release::RunReadyCoroutines();
    return status;
  }
  Task<> Stop() override { co_await AwaitTask(StopProgram(node_)); }
  bool IsReady() const override { return node_.IsReady(); }
  int64_t GetCutoff() override {
    const previous_release::SharedTopology& topology = node_.GetRouter().GetTopology();
    return topology == nullptr ? kNoCutoff : topology->GetCutoff();
  }

  Task<WriteResult> WriteRows(std::string rows) override {
    const auto result = co_await AwaitTask(node_.GetRouter().WriteRows(std::move(rows)));
    co_return WriteResult{.inserted_count = result.inserted_count,
                          .duplicate_count = result.duplicate_count,
                          .token_index = result.token_index,
                          .unsaved_indexes = result.unsaved_indexes,
                          .error = result.error,
                          .was_refused = result.was_refused,
                          .has_client_writes = result.has_client_writes,
                          .token_history_id = result.token_history_id};
  }
  Task<StatusOr<proto::TimelineResponse>> ReadTimeline(proto::TimelineRequest request) override {
    return AwaitResponse<proto::TimelineResponse>(node_.GetRouter().ReadTimeline(
        ConvertMessage<previous_release::proto::TimelineRequest>(request)));
  }
  Task<StatusOr<std::string>> ReadLatestRows(proto::LatestRequest request) override {
    return AwaitTask(node_.GetRouter().ReadLatestRows(
        ConvertMessage<previous_release::proto::LatestRequest>(request)));
  }
  Task<StatusOr<proto::ExportResponse>> ReadExportPage(proto::ExportRequest request) override {
    return AwaitResponse<proto::ExportResponse>(node_.GetRouter().ReadExportPage(
        ConvertMessage<previous_release::proto::ExportRequest>(request)));
  }
  Task<StatusOr<uint64_t>> CountEvents(proto::ReadOptions options) override {
    previous_release::proto::AggregateRequest request;
    *request.mutable_options() = ConvertMessage<previous_release::proto::ReadOptions>(options);
    request.mutable_grouping()->add_aggregates();
    CO_ASSIGN_OR_RETURN(const std::string body,
                        co_await AwaitTask(node_.GetRouter().GetQueryRouter().ComputeAggregates(
                            std::move(request), previous_release::kDefaultQueryTimeout)));
    co_return nlohmann::json::parse(body).at("rows").at(0).at("count").get<uint64_t>();
  }
  Task<StatusOr<proto::ClusterStatusResponse>> GetClusterStatus() override {
    return AwaitResponse<proto::ClusterStatusResponse>(node_.GetRouter().GetClusterStatus());
  }

 private:
  previous_release::Node node_;
};

class PreviousCoordinator final : public ServerProgram {
 public:
  PreviousCoordinator(previous_release::Runtime& runtime,
                      std::unique_ptr<previous_release::CoordinationLog> log,
                      const CoordinatorOptions& options, FatalErrorHandler on_fatal_error)
      : log_(std::move(log)),
        coordinator_(runtime, *log_,
                     {.name = options.name,
                      .rack = options.rack,
                      .listen_address = options.listen_address,
                      .advertised_address = options.advertised_address,
                      .checkpoint_interval_records = options.checkpoint_interval_records,
                      .retained_edits_per_shard = options.retained_edits_per_shard},
                     std::move(on_fatal_error)) {}

  Status Start() override {
    Status status = coordinator_.Start();
    previous_release::RunReadyCoroutines();
    return status;
  }
  Task<> Stop() override { co_await AwaitTask(StopProgram(coordinator_)); }

 private:
  const std::unique_ptr<previous_release::CoordinationLog> log_;
  previous_release::Coordinator coordinator_;
};

class SpdlogSink final : public previous_release::LogSink {
  void WriteEvent(const previous_release::LogEvent& event) override {
    const std::string text = previous_release::FormatLogText(event);
    if (event.level ==
        previous_release::LogLevel::kCritical) {  // A failed check, which ends the process.
      return fmt::print(stderr, "previous release: {}\n", text);
    }
    spdlog::log(
        spdlog::level::from_str(std::string(previous_release::GetLogLevelName(event.level))),
        "previous release: {}", text);
  }
  void Flush() override {}
};

}  // namespace

std::unique_ptr<NodeProgram> CreatePreviousNode(PreviousRuntime& runtime,
                                                const NodeOptions& options,
                                                FatalErrorHandler on_fatal_error) {
  return std::make_unique<PreviousNode>(runtime.GetRuntime(), options, std::move(on_fatal_error));
}

std::unique_ptr<ServerProgram> CreatePreviousCoordinator(
    PreviousRuntime& runtime, std::unique_ptr<previous_release::CoordinationLog> log,
    const CoordinatorOptions& options, FatalErrorHandler on_fatal_error) {
  return std::make_unique<PreviousCoordinator>(runtime.GetRuntime(), std::move(log), options,
                                               std::move(on_fatal_error));
}

void RedirectPreviousLogging() {
  static SpdlogSink sink;
  previous_release::SetLogSink(&sink);
  previous_release::SetLogLevel(spdlog::should_log(spdlog::level::debug)
                                    ? previous_release::LogLevel::kDebug
                                    : previous_release::LogLevel::kCritical);
}

}  // namespace waybill
