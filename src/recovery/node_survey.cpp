#include "recovery/node_survey.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "manifest/manifest.h"

namespace waybill {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr Duration kRetryDelay = 100ms;
constexpr size_t kMaxDescribedErrorCount = 4;

bool RunsOlderRelease(const proto::SurveyNodeResponse& node) {
  return std::ranges::any_of(node.topology().processes(), [&](const proto::Process& process) {
    return process.id() == node.node_id() && process.max_cluster_version() < kMaxClusterVersion;
  });
}

class NodeSurvey {
 public:
  NodeSurvey(Runtime& runtime, RpcClient& rpc, SurveyOptions options, CurrentRanges& current_ranges)
      : clock_(runtime.clock),
        rpc_(rpc),
        options_(std::move(options)),
        current_ranges_(current_ranges) {}

  Task<StatusOr<ClusterSurvey>> CollectAnswers(proto::Topology topology) {
    CO_RETURN_IF_ERROR(survey_.AddTopology(topology));
    for (const std::string& address : options_.seed_addresses) AddAddress(address);
    AddAddresses(topology);
    const TimePoint start_time = clock_.GetTime();
    while (true) {
      CO_RETURN_IF_ERROR(seed_error_);
      const Status status = CheckReplicas(survey_, options_.allows_data_loss);
      const Duration limit = status.ok() ? options_.grace_period : options_.timeout;
      if (tasks_.IsEmpty() || HasEveryNodeAnswered() || clock_.GetTime() >= start_time + limit) {
        if (status.ok()) co_return co_await SkipFullNodes();
        co_return MakeError(status.code(), "{}{}", status, DescribeErrors());
      }
      if (options_.on_wait && clock_.GetTime() >= start_time + options_.grace_period) {
        std::exchange(options_.on_wait, nullptr)(status);
      }
      co_await SleepFor(clock_, kRetryDelay);
    }
  }

 private:
  using PartMap = std::map<PartId, PartInfo>;

  Status CheckReplicas(const ClusterSurvey& survey, bool allows_data_loss) const {
    RETURN_IF_ERROR(survey.CheckIntactReplicas(allows_data_loss));
    if (allows_data_loss || options_.allows_absent_nodes) return OkStatus();
    return survey.CheckAbsentReplicas(current_ranges_);
  }

  // Such a node could not restore its parts. It inserts their rows later, as an absent one does.
  Task<ClusterSurvey> SkipFullNodes() {
    // A late answer can change survey_ while this coroutine is suspended.
    const ClusterSurvey snapshot = survey_;
    ClusterSurvey survey = snapshot;
    for (const proto::Process& process : snapshot.GetTopology().processes()) {
      const proto::SurveyNodeResponse* node = snapshot.FindNode(process);
      if (!options_.should_skip_full_nodes || node == nullptr || !node->is_disk_full()) continue;
      ClusterSurvey reduced = survey;
      reduced.RemoveNode(process.name());
      if (!CheckReplicas(reduced, /*allows_data_loss=*/false).ok() &&
          undecided_parts_.contains(process.name())) {
        if (!co_await HasRestorableCopies(snapshot, undecided_parts_.at(process.name()))) continue;
        reduced = survey;
        reduced.MarkAsWitness(process.name());
      }
      if (CheckReplicas(reduced, /*allows_data_loss=*/false).ok()) survey = std::move(reduced);
    }
    co_return survey;
  }

  // Whether each of parts has an intact copy on a node that will restore all of its hashes.
  Task<bool> HasRestorableCopies(const ClusterSurvey& survey, PartMap parts) {
    for (const proto::Process& process : survey.GetTopology().processes()) {
      const proto::SurveyNodeResponse* node = survey.FindNode(process);
      if (process.role() != proto::ROLE_NODE || node == nullptr || node->is_disk_full()) continue;
      const HashRangeSet intact_ranges(node->intact_ranges());
      proto::VerifyCopiesRequest request;
      for (const auto& [id, part] : parts) {
        if (intact_ranges.Contains(part.hash_range)) ToProto(MakeEntry(part), request.add_parts());
      }
      if (request.parts().empty()) continue;
      const auto copies = co_await rpc_.Call(
          kVerifyCopiesMethod, {node->rpc_address(), process.id()}, request, kCallTimeout);
      if (!copies.ok()) continue;
      for (const proto::PartId& id : copies->file_ids()) parts.erase(FromProto(id));
      for (const proto::PartId& id : copies->other_ids()) parts.erase(FromProto(id));
    }
    const bool has_all_copies = parts.empty();
    co_return has_all_copies;
  }

  Task<> FetchUndecidedParts(std::string address, std::string node_name) {
    proto::LogEvidenceRequest request;
    request.set_should_describe_parts(true);
    const auto evidence = co_await rpc_.Call(kLogEvidenceMethod, {address}, request, kCallTimeout);
    if (!evidence.ok() || evidence->undecided_parts_size() != evidence->undecided_part_ids_size()) {
      co_return;
    }
    PartMap& parts = undecided_parts_[node_name];
    for (const proto::ManifestEntry& entry : evidence->undecided_parts()) {
      parts.emplace(FromProto(entry.id()), FromProto(entry).part);
    }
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

  Task<Status> TrySurvey(std::string address) {
    // The first answer proves that the node is this cluster's, before it is made to restart.
    for (const bool should_fence : {false, true}) {
      proto::SurveyNodeRequest request;
      request.set_should_fence(should_fence);
      CO_ASSIGN_OR_RETURN(proto::SurveyNodeResponse node,
                          co_await rpc_.Call(kSurveyNodeMethod, {address}, request, kCallTimeout));
      // An older release reports its disk only while it is registered, so before the fence.
      if (!should_fence && RunsOlderRelease(node)) {
        const auto status = co_await rpc_.Call(kNodeStatusMethod, {address}, {}, kCallTimeout);
        if (status.ok() && status->disk().is_full()) full_older_names_.insert(node.node_name());
      }
      if (full_older_names_.contains(node.node_name())) {
        node.set_is_disk_full(true);
      } else if (node.is_disk_full()) {
        co_await FetchUndecidedParts(address, node.node_name());
      }
      const bool is_last_request = should_fence == options_.should_fence;
      const Status status =
          is_last_request ? survey_.AddNode(node) : survey_.AddTopology(node.topology());
      // A stored address may have passed to another cluster's node, but a seed is a mistake.
      if (std::ranges::count(options_.seed_addresses, address) > 0) {
        seed_error_.Update(AddContext(status, "seed " + address));
      }
      CO_RETURN_IF_ERROR(status);
      if (node.known_index() > options_.head_index) {
        current_ranges_[node.node_name()] = HashRangeSet(node.current_ranges());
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
  CurrentRanges& current_ranges_;
  ClusterSurvey survey_;
  std::map<std::string, Status> errors_;  // The last result for each address.
  // By name, for each full node that could describe all of them, the parts that its journals lack.
  std::map<std::string, PartMap> undecided_parts_;
  std::set<std::string> full_older_names_;
  Status seed_error_;
  TaskScope tasks_;
};

}  // namespace

Task<StatusOr<ClusterSurvey>> SurveyNodes(Runtime& runtime, RpcClient& rpc,
                                          proto::Topology topology, SurveyOptions options,
                                          CurrentRanges& current_ranges) {
  NodeSurvey survey(runtime, rpc, std::move(options), current_ranges);
  co_return co_await survey.CollectAnswers(std::move(topology));
}

}  // namespace waybill
