#include "recovery/node_survey.h"

#include <algorithm>
#include <map>
#include <utility>

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr Duration kRetryDelay = 100ms;
constexpr size_t kMaxDescribedErrorCount = 4;

class NodeSurvey {
 public:
  NodeSurvey(Runtime& runtime, RpcClient& rpc, SurveyOptions options, NodeRuns& runs)
      : clock_(runtime.clock),
        rpc_(rpc),
        options_(std::move(options)),
        runs_(runs),
        survey_(options_.head_index) {}

  Task<StatusOr<ClusterSurvey>> CollectAnswers(std::span<const proto::InspectLogResponse> logs) {
    for (const proto::InspectLogResponse& log : logs) CO_RETURN_IF_ERROR(survey_.AddLog(log));
    for (const std::string& address : options_.seed_addresses) AddAddress(address);
    AddAddresses(survey_.GetTopology());
    const TimePoint start_time = clock_.GetTime();
    while (true) {
      CO_RETURN_IF_ERROR(seed_error_);
      const Status status = CheckReplicas(survey_, options_.allows_data_loss);
      const Duration limit = status.ok() ? options_.grace_period : options_.timeout;
      if (tasks_.IsEmpty() || HasEveryNodeAnswered() || clock_.GetTime() >= start_time + limit) {
        if (status.ok()) co_return SkipFullNodes();
        co_return MakeError(status.code(), "{}{}", status, DescribeErrors());
      }
      if (options_.on_wait && clock_.GetTime() >= start_time + options_.grace_period) {
        std::exchange(options_.on_wait, nullptr)(status);
      }
      co_await SleepFor(clock_, kRetryDelay);
    }
  }

 private:
  Status CheckReplicas(const ClusterSurvey& survey, bool allows_data_loss) const {
    RETURN_IF_ERROR(survey.CheckIntactReplicas(allows_data_loss));
    if (allows_data_loss || options_.allows_absent_nodes) return OkStatus();
    return survey.CheckAbsentReplicas(runs_);
  }

  // Such a node may be unable to store its new manifests, and one of release 3 cannot restore its
  // parts. It inserts their rows later, as an absent one does.
  ClusterSurvey SkipFullNodes() const {
    ClusterSurvey survey = survey_;
    for (const proto::Process& process : survey_.GetTopology().processes()) {
      const proto::SurveyNodeResponse* node = survey_.FindNode(process);
      if (!options_.should_skip_full_nodes || node == nullptr || !node->is_disk_full()) continue;
      ClusterSurvey reduced = survey;
      reduced.RemoveNode(process.name());
      if (CheckReplicas(reduced, /*allows_data_loss=*/false).ok()) survey = std::move(reduced);
    }
    return survey;
  }

  bool HasEveryNodeAnswered() const {
    const auto& processes = survey_.GetTopology().processes();
    return !processes.empty() && std::ranges::all_of(processes, [this](const auto& process) {
      return process.role() != proto::ROLE_NODE || survey_.FindNode(process) != nullptr;
    });
  }

  void AddAddress(const std::string& address) {
    if (address.empty() || errors_.contains(address)) return;
    errors_[address] = absl::UnavailableError("no reply yet");
    tasks_.Spawn(SurveyAddress(address));
  }

  void AddAddresses(const proto::Topology& topology) {
    for (const proto::Process& process : topology.processes()) {
      if (process.role() == proto::ROLE_NODE) AddAddress(process.rpc_address());
    }
  }

  Task<> SurveyAddress(std::string address) {
    Status& error = errors_.at(address);
    while (IsRetryable(error = co_await TrySurvey(address))) co_await SleepFor(clock_, kRetryDelay);
  }

  bool ShouldFence(const std::string& node_name) const {
    const std::set<std::string>& names = options_.selected_node_names;
    return options_.should_fence && (names.empty() || names.contains(node_name));
  }

  Task<Status> TrySurvey(std::string address) {
    // The first answer proves that the node is this cluster's, before it is made to restart.
    proto::SurveyNodeRequest request;
    for (const bool should_fence : {false, true}) {
      request.set_should_fence(should_fence);
      CO_ASSIGN_OR_RETURN(const proto::SurveyNodeResponse node,
                          co_await rpc_.Call(kSurveyNodeMethod, {address}, request, kCallTimeout));
      const bool is_last_request = should_fence || !ShouldFence(node.node_name());
      const Status status =
          is_last_request ? survey_.AddNode(node) : survey_.AddTopology(node.topology());
      // A stored address may have passed to another cluster's node, but a seed is a mistake.
      if (std::ranges::count(options_.seed_addresses, address) > 0) {
        seed_error_.Update(AddContext(status, "seed " + address));
      }
      CO_RETURN_IF_ERROR(status);
      if (node.known_index() != 0 || node.start_index() != 0) {
        proto::NodeRun& run = runs_[node.node_name()];
        *run.mutable_current_ranges() = node.current_ranges();
        run.set_known_index(node.known_index());
        run.set_start_index(node.start_index());
      }
      if (const auto run = runs_.find(node.node_name()); run != runs_.end()) {
        *request.mutable_fenced_run() = run->second;
      }
      AddAddresses(node.topology());
      if (is_last_request) break;
    }
    co_return OkStatus();
  }

  std::string DescribeErrors() const {
    std::string text;
    size_t error_count = 0;
    for (const auto& [address, error] : errors_) {
      if (!error.ok() && ++error_count <= kMaxDescribedErrorCount) {
        text += fmt::format("; {}: {}", address, error);
      }
    }
    return text;
  }

  Clock& clock_;
  RpcClient& rpc_;
  SurveyOptions options_;
  NodeRuns& runs_;
  ClusterSurvey survey_;
  std::map<std::string, Status> errors_;  // The last result for each address.
  Status seed_error_;
  TaskScope tasks_;
};

}  // namespace

Task<StatusOr<ClusterSurvey>> SurveyNodes(Runtime& runtime, RpcClient& rpc,
                                          std::span<const proto::InspectLogResponse> logs,
                                          SurveyOptions options, NodeRuns& runs) {
  NodeSurvey survey(runtime, rpc, std::move(options), runs);
  co_return co_await survey.CollectAnswers(logs);
}

}  // namespace waybill
