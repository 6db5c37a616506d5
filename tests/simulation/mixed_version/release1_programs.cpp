#include "simulation/mixed_version/release1_programs.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "release1/common/log.h"
#include "release1/coordinator/coordinator.h"
#include "release1/node/node.h"

namespace waybill {
namespace {

release1::NodeOptions ConvertOptions(const NodeOptions& source) {
  release1::NodeOptions options{.name = source.name,
                                .rack = source.rack,
                                .data_directory = source.data_directory,
                                .rpc_listen_address = source.rpc_listen_address,
                                .rpc_advertised_address = source.rpc_advertised_address,
                                .coordinator_addresses = source.coordinator_addresses};
  options.backup.root = source.backup.root;
  options.store.segment_bytes = source.store.segment_bytes;
  options.store.max_segment_part_bytes = source.store.max_segment_part_bytes;
  options.store.spill_delay = source.store.spill_delay;
  options.store.cache.byte_count = source.store.cache.byte_count;
  options.store.cache.open_file_count = source.store.cache.open_file_count;

  release1::WriteOptions& write = options.replica.write;
  write.group_interval = source.replica.write.group_interval;
  if (write.group_interval == 1ms) write.min_tick_shard_count = 2;
  write.max_group_bytes = source.replica.write.max_group_bytes;
  write.max_inline_rows = source.replica.write.max_inline_rows;

  release1::MergePolicy& merge = options.replica.merge;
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
release1::Task<> ForwardResult(release1::Task<Value> task, Future<Value> result) {
  result.SetValue(co_await task);
}

template <typename Value>
Task<Value> AwaitTask(release1::Task<Value> task) {
  const Future<Value> result;
  release1::TaskScope scope;
  scope.Spawn(ForwardResult(std::move(task), result));
  release1::RunReadyCoroutines();
  co_return co_await result.TakeValue();
}

template <typename Response, typename Source>
Task<StatusOr<Response>> AwaitResponse(release1::Task<StatusOr<Source>> task) {
  CO_ASSIGN_OR_RETURN(const Source response, co_await AwaitTask(std::move(task)));
  co_return ConvertMessage<Response>(response);
}

release1::Task<bool> StopNode(release1::Node& node) {
  co_await node.Stop();
  co_return true;
}

class Release1Node final : public NodeProgram {
 public:
  Release1Node(release1::Runtime& runtime, const NodeOptions& options,
               FatalErrorHandler on_fatal_error)
      : node_(runtime, ConvertOptions(options), std::move(on_fatal_error)) {}

  Status Start() override {
    Status status = node_.Start();
    release1::RunReadyCoroutines();
    return status;
  }
  Task<> Stop() override { co_await AwaitTask(StopNode(node_)); }
  bool IsReady() const override { return node_.IsReady(); }
  int64_t GetCutoff() override {
    const release1::SharedTopology& topology = node_.GetRouter().GetTopology();
    return topology == nullptr ? kNoCutoff : topology->GetCutoff();
  }

  Task<WriteResult> WriteRows(std::string rows) override {
    const auto result = co_await AwaitTask(node_.GetRouter().WriteRows(std::move(rows)));
    co_return WriteResult{.inserted_count = result.inserted_count,
                          .duplicate_count = result.duplicate_count,
                          .token_index = result.token_index,
                          .unsaved_indexes = result.unsaved_indexes,
                          .error = result.error};
  }
  Task<StatusOr<proto::TimelineResponse>> ReadTimeline(proto::TimelineRequest request) override {
    return AwaitResponse<proto::TimelineResponse>(
        node_.GetRouter().ReadTimeline(ConvertMessage<release1::proto::TimelineRequest>(request)));
  }
  Task<StatusOr<std::string>> ReadLatestRows(proto::LatestRequest request) override {
    return AwaitTask(
        node_.GetRouter().ReadLatestRows(ConvertMessage<release1::proto::LatestRequest>(request)));
  }
  Task<StatusOr<proto::ExportResponse>> ReadExportPage(proto::ExportRequest request) override {
    return AwaitResponse<proto::ExportResponse>(
        node_.GetRouter().ReadExportPage(ConvertMessage<release1::proto::ExportRequest>(request)));
  }
  Task<StatusOr<uint64_t>> CountEvents(proto::ReadOptions options) override {
    release1::proto::AggregateRequest request;
    *request.mutable_options() = ConvertMessage<release1::proto::ReadOptions>(options);
    request.mutable_grouping()->add_aggregates();
    CO_ASSIGN_OR_RETURN(const std::string body,
                        co_await AwaitTask(node_.GetRouter().GetQueryRouter().ComputeAggregates(
                            std::move(request), release1::kDefaultQueryTimeout)));
    co_return nlohmann::json::parse(body).at("rows").at(0).at("count").get<uint64_t>();
  }
  Task<StatusOr<proto::ClusterStatusResponse>> GetClusterStatus() override {
    return AwaitResponse<proto::ClusterStatusResponse>(node_.GetRouter().GetClusterStatus());
  }

 private:
  release1::Node node_;
};

class Release1Coordinator final : public ServerProgram {
 public:
  Release1Coordinator(release1::Runtime& runtime, std::unique_ptr<release1::CoordinationLog> log,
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
    release1::RunReadyCoroutines();
    return status;
  }
  // It has no handover.
  Task<> Stop() override { co_return; }

 private:
  const std::unique_ptr<release1::CoordinationLog> log_;
  release1::Coordinator coordinator_;
};

class SpdlogSink final : public release1::LogSink {
  void WriteEvent(const release1::LogEvent& event) override {
    const std::string text = release1::FormatLogText(event);
    if (event.level == release1::LogLevel::kCritical) {  // A failed check, which ends the process.
      return fmt::print(stderr, "release 1: {}\n", text);
    }
    spdlog::log(spdlog::level::from_str(std::string(release1::GetLogLevelName(event.level))),
                "release 1: {}", text);
  }
  void Flush() override {}
};

}  // namespace

std::unique_ptr<NodeProgram> CreateRelease1Node(Release1Runtime& runtime,
                                                const NodeOptions& options,
                                                FatalErrorHandler on_fatal_error) {
  return std::make_unique<Release1Node>(runtime.GetRuntime(), options, std::move(on_fatal_error));
}

std::unique_ptr<ServerProgram> CreateRelease1Coordinator(
    Release1Runtime& runtime, std::unique_ptr<release1::CoordinationLog> log,
    const CoordinatorOptions& options, FatalErrorHandler on_fatal_error) {
  return std::make_unique<Release1Coordinator>(runtime.GetRuntime(), std::move(log), options,
                                               std::move(on_fatal_error));
}

void RedirectRelease1Logging() {
  static SpdlogSink sink;
  release1::SetLogSink(&sink);
  release1::SetLogLevel(spdlog::should_log(spdlog::level::debug) ? release1::LogLevel::kDebug
                                                                 : release1::LogLevel::kCritical);
}

}  // namespace waybill
