// `accept-loss` of a part without a copy, through the HTTP endpoint that the command uses.
#include <algorithm>
#include <nlohmann/json.hpp>
#include <string>

#include "manifest/accepted_loss.h"
#include "part/erasure_set.h"
#include "part/row_order.h"
#include "simulation/cluster/phases.h"
#include "storage/layout.h"
#include "unit/gateway/raw_http_client.h"

namespace waybill {
namespace {

constexpr Duration kPollInterval = 100ms;

// An entry that an earlier fault has damaged may have lost rows, so each job rightly reports it.
bool NamesDamagedEntry(SimulationRun& run, const nlohmann::json& failure) {
  const auto& text = failure.get_ref<const std::string&>();
  return std::ranges::any_of(run.cluster.GetNodes(), [&](const Server* node) {
    return std::ranges::any_of(run.quarantine_checker.GetEntries(*node), [&](const auto& item) {
      const auto& [id, entry] = item;
      const std::string path = JoinPath(GetDataPath(kQuarantineDirectoryName), id + ".data");
      return text.starts_with(fmt::format("{}: entry {}: ", node->GetName(), id)) &&
             (node->process.GetDisk().HasUnreadableByte(path) || !DecodePartRows(entry.bytes));
    });
  });
}

// In version 3, a salvage inserts its rows but cannot lower the order version of a stored one.
bool NamesMissingFinalize(SimulationRun& run, Server& gateway, const nlohmann::json& failure) {
  if (failure.get_ref<const std::string&>().find("run `waybill upgrade finalize`") ==
      std::string::npos) {
    return false;
  }
  const auto status =
      run.world.RunTask(SimulatedCluster::CallNode<StatusOr<proto::ClusterStatusResponse>>(
          gateway, [](NodeProgram& program) { return program.GetClusterStatus(); }));
  return status && status->ok() &&
         !kOrderStampFeature.IsEnabledIn((*status)->topology().cluster_version());
}

class LossClient {
 public:
  LossClient(SimulationRun& run, Server& gateway, ShardId shard_id)
      : run_(run), gateway_(gateway), shard_id_(shard_id) {}

  // Returns the body of a 200 response, or null.
  nlohmann::json SendRequest(PartId id, uint64_t job_id) {
    const nlohmann::json body = {{"shard", shard_id_},
                                 {"parts", {FormatPartId(id)}},
                                 {"confirm", true},
                                 {"job", fmt::format("{:016x}", job_id)}};
    // The observer of a connection decodes RPC frames.
    run_.world.SetStreamObserverFactory(nullptr);
    RawHttpClient client(run_.world, process_, gateway_.GetHttpAddress());
    ObserveRpcs(run_.world, run_.manifest_checker, run_.verdict, run_.on_frame);
    client.SendBytes(FormatPostRequest("/v1/parts/accept-loss", body.dump(),
                                       "Content-Type: application/json\r\n"));
    const auto response = client.ReadResponse();
    last_body_ = response ? response->body() : "no response";
    spdlog::info("accept-loss: {}", last_body_);
    if (!response || response->result_int() != 200) return nullptr;
    return nlohmann::json::parse(last_body_);
  }

  // Polls a job until it has finished, and starts another if a node has failed.
  void AcceptLoss(PartId id) {
    const Duration deadline = run_.world.GetElapsedTime() + kRecoveryTimeout;
    for (uint64_t job_id = DrawJobId(); !run_.HasFailed(); run_.RunFor(kPollInterval)) {
      const nlohmann::json report = SendRequest(id, job_id);
      if (!report.is_null() && report.at("finished") == true) {
        run_.CheckDisks();
        const auto is_expected = [this](const auto& failure) {
          return NamesDamagedEntry(run_, failure) || NamesMissingFinalize(run_, gateway_, failure);
        };
        if (std::ranges::all_of(report.at("failures"), is_expected)) return;
        job_id = DrawJobId();
      }
      if (run_.world.GetElapsedTime() >= deadline) {
        run_.verdict.ReportLivenessViolation("accepted loss", "after {} s: {}",
                                             kRecoveryTimeout / 1s, last_body_);
      }
    }
  }

  // Repeats the request until it is refused for the cluster version. Returns whether it was. With
  // may_accept, it also ends once shard has removed the part.
  bool WaitForRefusal(const ShardModel& shard, PartId id, bool may_accept) {
    const std::string expected_text = fmt::format(
        "{} needs cluster version {}", kAcceptLossFeature.name, kAcceptLossFeature.first_version);
    const Duration deadline = run_.world.GetElapsedTime() + kRecoveryTimeout;
    for (; !run_.HasFailed(); run_.RunFor(kPollInterval)) {
      const bool is_accepted = !SendRequest(id, DrawJobId()).is_null();
      if (last_body_.find(expected_text) != std::string::npos) return true;
      if (may_accept && !shard.live_parts.contains(id)) return false;
      if ((is_accepted && !may_accept) || run_.world.GetElapsedTime() >= deadline) {
        run_.verdict.ReportLivenessViolation("accepted loss", "no refusal before the finalize: {}",
                                             last_body_);
      }
    }
    return false;
  }

  uint64_t DrawJobId() { return run_.random.DrawBits() | 1; }

 private:
  SimulationRun& run_;
  Server& gateway_;
  const ShardId shard_id_;
  SimulatedProcess& process_ = run_.world.AddProcess("accept-loss");
  std::string last_body_;
};

void RestartServer(SimulationRun& run, Server& server) {
  run.random.DrawBool(0.5) ? server.process.Crash() : server.process.LosePower();
  run.cluster.StartServer(server);
}

// Between the removal of part and its salvage, no export may succeed without its events.
Task<Status> ExportBeforeSalvage(SimulationRun& run, const ShardModel& shard,
                                 const CommittedPart& part, Server& gateway) {
  proto::ReadOptions options;
  options.set_consistency(proto::CONSISTENCY_STRONG);
  if (!co_await run.workload.ExportEvents(&gateway, options)) {
    run.world.IncrementCounter("recovery.pending_part_refusal");
    co_return OkStatus();
  }
  for (const ModelEvent* event : part.events) {
    if (event->visible_entry_count == 1 || !shard.IsEventVisible(*event)) continue;
    run.verdict.ReportSafetyViolation("pending part", "an export before the salvage lacks {}",
                                      event->Describe());
  }
  co_return OkStatus();
}

void CheckSalvage(SimulationRun& run, const ShardModel& shard, const CommittedPart& part,
                  LossClient& client) {
  const PartId id = part.entry.part.id;
  client.AcceptLoss(id);
  if (run.HasFailed()) return;
  if (shard.live_parts.contains(id)) {
    return run.verdict.ReportSafetyViolation("accepted loss", "part {} is still live", id);
  }
  run.manifest_checker.SetWithheldPart({});
  run.world.IncrementCounter("recovery.loss_accepted");
  if (HasErasureRows(part.entry.part)) run.world.IncrementCounter("erasure.loss_accepted");
  run.RequireExport("accepted loss", nullptr, proto::CONSISTENCY_STRONG);
  if (run.random.DrawBool(0.5)) return;

  // A repetition of the command inserts the rows of a copy that has returned since.
  Server& node = *run.random.DrawElement(shard.replicas).node;
  node.process.Crash();
  node.process.GetDisk().OverwriteFile(GetPartFilePath(id), part.bytes);
  run.cluster.StartServer(node);
  run.WaitUntilReady();
  client.AcceptLoss(id);
  for (const ModelEvent* event : part.events) {
    if (event->visible_entry_count == 1 || !shard.IsEventVisible(*event)) continue;
    return run.verdict.ReportSafetyViolation("accepted loss", "{} is not salvaged from {}",
                                             event->Describe(), node.GetName());
  }
  run.world.IncrementCounter("recovery.loss_salvaged");
}

}  // namespace

bool CheckLossIsRefused(SimulationRun& run, const ShardModel& shard, const CommittedPart& part) {
  const PartId id = part.entry.part.id;
  Server& gateway = *run.random.DrawElement(run.cluster.GetNodes());
  gateway.has_http_server = true;
  RestartServer(run, gateway);
  run.WaitUntilReady();
  // The gateway and the coordinator each refuse, unless they run release 3.
  const bool may_accept =
      gateway.runs_previous_release &&
      std::ranges::any_of(run.cluster.GetCoordinators(), &Server::runs_previous_release);
  LossClient client(run, gateway, shard.id);
  if (!client.WaitForRefusal(shard, id, may_accept)) {
    if (!run.HasFailed()) CheckSalvage(run, shard, part, client);
    return false;
  }
  run.world.IncrementCounter("recovery.loss_refused");
  if (shard.live_parts.contains(id)) return true;
  run.verdict.ReportSafetyViolation("accepted loss", "part {} was removed before the finalize", id);
  return false;
}

void CheckAcceptedLoss(SimulationRun& run, const ShardModel& shard, const CommittedPart& part) {
  const PartId id = part.entry.part.id;
  Server& gateway = *run.random.DrawElement(run.cluster.GetNodes());
  gateway.has_http_server = true;
  RestartServer(run, gateway);
  run.WaitUntilReady();
  LossClient client(run, gateway, shard.id);
  // The manifest checker reports the removal of any part but the withheld one.
  client.SendRequest(run.random.DrawElement(shard.live_parts).first, client.DrawJobId());
  // A request for a part that is not live any more would salvage it.
  if (shard.live_parts.contains(id)) client.SendRequest(id, client.DrawJobId());
  if (run.random.DrawBool(0.5)) {
    run.RunFor(run.random.DrawDuration({0ms, 20ms}));
    for (Server& server : run.cluster.GetServers()) {
      if (run.random.DrawBool(0.4)) RestartServer(run, server);
    }
    run.WaitUntilReady();
  }
  run.RequireSuccess("pending part",
                     [&] { return ExportBeforeSalvage(run, shard, part, gateway); });
  CheckSalvage(run, shard, part, client);
}

}  // namespace waybill
