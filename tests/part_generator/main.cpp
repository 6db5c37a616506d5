// Gives every replica of a local cluster a history of many small parts, or of large ones, far
// faster than ingest can. The nodes must be stopped and the coordinators running. It registers
// under the nodes' names, writes part files into their directories, and commits an insert and a
// merge for each day.
//
// Prints, for each shard, its part and row counts and, for small parts, the timeline of one
// shipment of each day. For a history, it prints a sample of the timelines.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/local/local_cluster.h"
#include "coordinator_client/coordinator_client.h"
#include "manifest/manifest.h"
#include "manifest/topology.h"
#include "part_generator/day_generator.h"
#include "process/tls_files.h"
#include "runtime/event_loop.h"
#include "runtime/tls_runtime.h"
#include "storage/layout.h"

namespace waybill {
namespace {

using Json = nlohmann::json;

constexpr Duration kRetryDelay = 50ms;
constexpr Duration kRequestTimeout = 60s;
constexpr size_t kMaxPartCount = 100'000;
// The blocks of the sampled shipments must far exceed a cache of 1.3% of the data.
constexpr uint64_t kRowsPerSample = 5000;

// Later days can have the late events of `waybill bench`.
constexpr int64_t kMinLargeDayAge = 5;

// The number of days, of parts in each, and of rows in each part.
using LargeDays = std::tuple<uint32_t, uint32_t, uint32_t>;

struct HistoryShape {
  size_t small_part_count = 0;
  std::vector<LargeDays> large_days;      // Newest first.
  std::pair<uint32_t, uint32_t> history;  // The number of days, and of rows in each.
};

std::vector<std::string> ListCoordinatorAddresses(const LocalCluster& cluster) {
  std::vector<std::string> addresses;
  for (const LocalProcess& process : cluster.SelectByRole(ProcessRole::kCoordinator)) {
    addresses.push_back(process.GetRpcAddress());
  }
  return addresses;
}

void AddEntry(const PartInfo& part, proto::CommitRequest& request) {
  ToProto(ManifestEntry{.part = part, .visible_range = part.hash_range}, request.add_added());
}

class HistoryLoader {
 public:
  HistoryLoader(Runtime& runtime, const LocalCluster& cluster, HistoryShape shape)
      : runtime_(runtime),
        cluster_(cluster),
        shape_(std::move(shape)),
        today_(GetDay(runtime.clock.GetWallTimeUs())),
        rpc_(runtime),
        coordinators_(runtime, rpc_, ListCoordinatorAddresses(cluster)) {}

  Task<StatusOr<Json>> LoadHistory() {
    CO_RETURN_IF_ERROR(co_await RegisterNodes());
    const auto& shards = topology_->GetMessage().shards();
    std::vector<Future<StatusOr<Json>>> results(shards.size());
    TaskScope tasks;
    for (int index = 0; index < shards.size(); ++index) {
      tasks.Spawn(StoreResult(LoadShard(shards[index]), results[index]));
    }
    Json summaries = Json::array();
    for (const auto& result : results) {
      CO_ASSIGN_OR_RETURN(Json summary, co_await result.TakeValue());
      summaries.push_back(std::move(summary));
    }
    co_return Json{{"shards", std::move(summaries)}};
  }

 private:
  static Task<> StoreResult(Task<StatusOr<Json>> task, Future<StatusOr<Json>> result) {
    result.SetValue(co_await task);
  }

  template <typename Request, typename Response>
  Task<StatusOr<Response>> CallWithRetries(Method<Request, Response> method, Request request) {
    const TimePoint deadline = runtime_.clock.GetTime() + kRequestTimeout;
    while (true) {
      auto response = co_await coordinators_.Call(method, request);
      if (!IsRetryable(response.status()) || runtime_.clock.GetTime() > deadline)
        co_return response;
      co_await SleepFor(runtime_.clock, kRetryDelay);
    }
  }

  // A part id names its creator's incarnation, so the nodes' last ones could repeat an id.
  Task<Status> RegisterNodes() {
    CO_ASSIGN_OR_RETURN(const proto::ClusterStatusResponse status,
                        co_await CallWithRetries(kClusterStatusMethod, {}));
    rpc_.SetCluster(status.topology().cluster_id(), status.topology().cluster_version());
    for (const proto::Process& process : status.topology().processes()) {
      if (process.role() != proto::ROLE_NODE) continue;
      if (!cluster_.GetHandle(GetLocalProcess(process)).IsStopped()) {
        co_return MakeError(StatusCode::kFailedPrecondition, "{} is running; stop every node first",
                            process.name());
      }
    }
    for (const proto::Process& process : status.topology().processes()) {
      if (process.role() != proto::ROLE_NODE) continue;
      proto::RegisterRequest request;
      *request.mutable_process() = process;
      request.mutable_process()->set_registration_nonce(runtime_.random() | 1);
      CO_ASSIGN_OR_RETURN(const proto::RegisterResponse response,
                          co_await CallWithRetries(kRegisterMethod, request));
      topology_.emplace(response.topology());
    }
    co_return OkStatus();
  }

  const LocalProcess& GetLocalProcess(const proto::Process& process) const {
    return *cluster_.GetLayout().FindProcess(process.name());
  }

  // Ordered by rack, so that the first rack's files are never hard links.
  std::vector<std::string> ListPartDirectories(const proto::Shard& shard) const {
    std::vector<const proto::Process*> nodes;
    for (const auto& replica : shard.replicas()) {
      nodes.push_back(topology_->FindProcess(replica.node_id()));
    }
    std::ranges::sort(nodes, {}, [](const proto::Process* node) { return node->rack(); });
    std::vector<std::string> directories;
    directories.reserve(nodes.size());
    for (const proto::Process* node : nodes) {
      directories.push_back(
          JoinPath(cluster_.GetDataDirectory(GetLocalProcess(*node)), kPartsDirectoryName));
    }
    return directories;
  }

  // Returns a request without parts, from the shard's first replica, with every replica as holder.
  proto::CommitRequest MakeCommitRequest(const proto::Shard& shard) const {
    proto::CommitRequest request;
    const proto::Process& sender = *topology_->FindProcess(shard.replicas(0).node_id());
    request.mutable_sender()->set_node_id(sender.id());
    request.mutable_sender()->set_incarnation(sender.incarnation());
    for (const auto& replica : shard.replicas()) {
      proto::Holder& holder = *request.add_holders();
      holder.set_replica_id(replica.replica_id());
      holder.set_incarnation(topology_->FindProcess(replica.node_id())->incarnation());
    }
    request.mutable_cursor()->set_shard_id(shard.id());
    request.set_topology_version(topology_->GetVersion());
    return request;
  }

  Task<StatusOr<Manifest>> FetchManifest(const proto::Shard& shard) {
    proto::SyncRequest request;
    request.set_mode(proto::SYNC_MODE_IMMEDIATE);
    request.add_cursors()->set_shard_id(shard.id());
    CO_ASSIGN_OR_RETURN(const auto response, co_await CallWithRetries(kSyncMethod, request));
    co_return Manifest(response.updates(0).snapshot());
  }

  Task<Status> CommitEdit(proto::CommitRequest request, Manifest& manifest) {
    request.mutable_cursor()->set_version(manifest.GetVersion());
    CO_ASSIGN_OR_RETURN(const auto response, co_await CallWithRetries(kCommitMethod, request));
    if (response.outcome() != proto::COMMIT_OUTCOME_COMMITTED) {
      co_return MakeError(StatusCode::kAborted, "the coordinator answered {}",
                          proto::CommitOutcome_Name(response.outcome()));
    }
    if (response.update().has_snapshot()) manifest = Manifest(response.update().snapshot());
    for (const auto& edit : response.update().edits()) CO_RETURN_IF_ERROR(manifest.ApplyEdit(edit));
    co_return OkStatus();
  }

  Task<Status> CommitDay(const proto::Shard& shard, const GeneratedDay& day, Manifest& manifest) {
    proto::CommitRequest insert = MakeCommitRequest(shard);
    ToProto(manifest.GetHead(), insert.mutable_expected_head());
    AddEntry(day.insert, insert);
    CO_RETURN_IF_ERROR(co_await CommitEdit(std::move(insert), manifest));

    proto::CommitRequest merge = MakeCommitRequest(shard);
    ToProto(*manifest.FindEntry(day.insert.id), merge.add_inputs());
    for (const PartInfo& part : day.parts) AddEntry(part, merge);
    co_return co_await CommitEdit(std::move(merge), manifest);
  }

  Task<StatusOr<Json>> LoadShard(const proto::Shard& shard) {
    CO_ASSIGN_OR_RETURN(Manifest manifest, co_await FetchManifest(shard));
    if (!manifest.GetEntries().empty()) {
      co_return MakeError(StatusCode::kFailedPrecondition, "shard {} has {} parts, expected none",
                          shard.id(), manifest.GetEntries().size());
    }
    const proto::Incarnation sender = MakeCommitRequest(shard).sender();
    DayPlan plan{.insert_identity = {.cluster_id = topology_->GetClusterId(),
                                     .hash_range = FromProto(shard.hash_range()),
                                     .format_version = topology_->GetFormats().part},
                 .day = today_,
                 .part_directories = ListPartDirectories(shard)};
    Json timelines = Json::array();
    while (manifest.GetEntries().size() < shape_.small_part_count) {
      AdvanceDay(plan, sender, shape_.small_part_count - manifest.GetEntries().size());
      CO_ASSIGN_OR_RETURN(const GeneratedDay day,
                          co_await RunOnWorker(runtime_.workers, Lane::kRead,
                                               [plan] { return GenerateDay(plan); }));
      CO_RETURN_IF_ERROR(co_await CommitDay(shard, day, manifest));
      timelines.push_back(Json::parse(day.sample_timeline));
    }
    const ShipmentHistory history{today_ - shape_.history.first, shape_.history.first,
                                  shape_.history.second};
    auto generations = StartLargeDays(plan, sender);
    if (history.day_count > 0) {
      generations = StartHistoryDays(plan, sender, history);
      const uint64_t sample_count = history.day_count * history.rows_per_day / kRowsPerSample;
      for (const std::string& timeline :
           SampleTimelines(history, sample_count, plan.insert_identity.hash_range)) {
        timelines.push_back(Json::parse(timeline));
      }
    }
    for (auto& generation : generations) {
      CO_ASSIGN_OR_RETURN(const GeneratedDay day, co_await generation);
      CO_RETURN_IF_ERROR(co_await CommitDay(shard, day, manifest));
    }
    uint64_t row_count = 0;
    for (const auto& [id, entry] : manifest.GetEntries()) row_count += entry.part.row_count;
    co_return Json{{"id", shard.id()},
                   {"part_count", manifest.GetEntries().size()},
                   {"row_count", row_count},
                   {"timelines", std::move(timelines)}};
  }

  std::vector<Task<StatusOr<GeneratedDay>>> StartLargeDays(DayPlan plan,
                                                           const proto::Incarnation& sender) {
    std::vector<Task<StatusOr<GeneratedDay>>> generations;
    plan.day = today_ - kMinLargeDayAge + 1;
    for (const auto& [day_count, part_count, row_count] : shape_.large_days) {
      for (uint32_t index = 0; index < day_count; ++index) {
        AdvanceDay(plan, sender, part_count);
        generations.push_back(RunOnWorker(runtime_.workers, Lane::kRead, [plan, row_count] {
          return GenerateLargeDay(plan, row_count);
        }));
      }
    }
    return generations;
  }

  std::vector<Task<StatusOr<GeneratedDay>>> StartHistoryDays(DayPlan plan,
                                                             const proto::Incarnation& sender,
                                                             ShipmentHistory history) {
    std::vector<Task<StatusOr<GeneratedDay>>> generations;
    while (plan.day > history.first_day) {
      AdvanceDay(plan, sender, kMaxPartsPerDay);
      // A lane has 16 threads.
      const Lane lane = plan.day % 2 == 0 ? Lane::kRead : Lane::kBackground;
      generations.push_back(RunOnWorker(
          runtime_.workers, lane, [plan, history] { return GenerateHistoryDay(plan, history); }));
    }
    return generations;
  }

  void AdvanceDay(DayPlan& plan, const proto::Incarnation& sender, size_t max_part_count) {
    --plan.day;
    plan.max_part_count = std::min(max_part_count, kMaxPartsPerDay);
    plan.insert_identity.id =
        PartId::Make(sender.node_id(), sender.incarnation(), next_sequence_, PartOrigin::kInsert);
    next_sequence_ += kMaxPartsPerDay + 1;
  }

  Runtime& runtime_;
  const LocalCluster& cluster_;
  const HistoryShape shape_;
  const int64_t today_;
  RpcClient rpc_;
  CoordinatorClient coordinators_;
  std::optional<Topology> topology_;
  uint64_t next_sequence_ = 0;
};

Status RunGenerator(const std::string& directory, const HistoryShape& shape) {
  ASSIGN_OR_RETURN(const LocalCluster cluster,
                   LocalCluster::Open(directory, LocalCluster::Access::kExclusive));
  ASSIGN_OR_RETURN(const auto tls, LoadAdminTls(cluster.GetAdminTlsDirectory()));
  EventLoop loop;
  TlsRuntime runtime(loop.GetRuntime(), tls);
  HistoryLoader loader(runtime.GetRuntime(), cluster, shape);
  ASSIGN_OR_RETURN(const Json summary, loop.RunTask(loader.LoadHistory()));
  fmt::print("{}\n", summary.dump());
  return OkStatus();
}

}  // namespace
}  // namespace waybill

int main(int argument_count, char** arguments) try {
  CLI::App app("Gives every replica of a local cluster, whose nodes are stopped, many parts");
  std::string directory;
  waybill::HistoryShape shape;
  app.add_option("--dir", directory, "Directory of the local cluster")->required();
  CLI::Option_group& shapes = *app.add_option_group("History");
  shapes.add_option("--parts", shape.small_part_count, "Small parts for each replica")
      ->check(CLI::Range(size_t{1}, waybill::kMaxPartCount));
  shapes
      .add_option("--large-days", shape.large_days,
                  "DAYS PARTS_PER_DAY ROWS_PER_PART, repeatable, from five days ago backwards")
      ->check(CLI::PositiveNumber);
  shapes
      .add_option("--history", shape.history,
                  "DAYS ROWS_PER_DAY of all shards, up to yesterday, of shipments that live a week")
      ->check(CLI::Range(1, 400'000'000));
  shapes.require_option(1);
  CLI11_PARSE(app, argument_count, arguments);
  const waybill::Status status = waybill::RunGenerator(directory, shape);
  if (!status.ok()) fmt::print(stderr, "error: {}\n", status);
  return status.ok() ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 1;
}
