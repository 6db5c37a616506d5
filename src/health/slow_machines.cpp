#include "health/slow_machines.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace waybill {
namespace {

struct StageText {
  std::string_view name;
  std::string_view noun;
  std::string_view remedy;
};

const StageText& GetStageText(proto::SlowStage stage) {
  static constexpr std::array<StageText, proto::SlowStage_ARRAYSIZE> kTexts = {{
      {"network", "network", "Check its link for delay, packet loss and saturation."},
      {"disk", "disk", "Check the health of its disk, and the disk's other users."},
      {"cpu", "CPU", "Check its CPU quota, its steal time and its other processes."},
  }};
  static constexpr StageText kUnknownText = {"unknown", "machine", "Read its log."};
  return proto::SlowStage_IsValid(stage) ? kTexts.at(stage) : kUnknownText;
}

Problem DescribeSlowness(std::string_view kind, const proto::Process& process,
                         const proto::SlownessReport& report) {
  const StageText& text = GetStageText(report.stage());
  return {kind, Severity::kNotice, fmt::format("{} has a slow {}", process.name(), text.noun),
          fmt::format("{} takes {:.1f} ms where its peers take {:.1f} ms, so its roles go to them.",
                      process.name(), double(report.latency_us()) / 1000,
                      double(report.peer_latency_us()) / 1000),
          std::string(text.remedy)};
}

}  // namespace

std::string_view GetStageName(proto::SlowStage stage) { return GetStageText(stage).name; }

void AddSlowMachineProblems(const ClusterHealth& health, std::vector<Problem>& problems) {
  for (const CoordinatorHealth& coordinator : health.GetCoordinators()) {
    if (const proto::SlownessReport* report = coordinator.FindSlowness()) {
      problems.push_back(DescribeSlowness("coordinator_slow", *coordinator.process, *report));
    }
  }
  for (const auto& [id, node] : health.GetNodes()) {
    if (const proto::SlownessReport* report = node.FindSlowness()) {
      problems.push_back(DescribeSlowness("node_slow", *node.process, *report));
    } else if (std::ranges::any_of(node.status->reports(),
                                   &proto::ReplicaReport::has_stalled_merge)) {
      problems.push_back({"node_slow", Severity::kNotice, node.process->name() + " merges slowly",
                          "A merge of new parts has stalled on it, so its peers take over.",
                          std::string(GetStageText(proto::SLOW_STAGE_DISK).remedy)});
    }
  }
}

}  // namespace waybill
