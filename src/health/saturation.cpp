#include "health/saturation.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "health/problem_text.h"

namespace waybill {
namespace {

struct ResourceText {
  std::string_view name;
  std::string_view summary;
  std::string_view remedy;
};

constexpr std::array<ResourceText, proto::SaturatedResource_ARRAYSIZE> kTexts = {{
    {"cluster_writes", "the cluster's write capacity is saturated",
     "Send less, or add nodes and split shards. waybill_commit_stage_duration_seconds shows the "
     "slowest stage."},
    {"shard_writer", "a shard's writer is saturated",
     "Split the shard, or send its backfill more slowly."},
    {"merges", "merges are saturated", "Check the disk and the CPU time, or split the shard."},
    {"event_loop", "the CPU time for lookups is saturated",
     "Route lookups with GET /v1/routing, or add nodes and split shards."},
    {"disk_reads", "the disk's reads are saturated",
     "Give lookups a `from`, or add IOPS or memory."},
}};

}  // namespace

std::string_view GetResourceName(proto::SaturatedResource resource) {
  return kTexts.at(resource).name;
}

void AddSaturationProblems(const ClusterHealth& health, std::vector<Problem>& problems) {
  for (int resource = 0; resource < proto::SaturatedResource_ARRAYSIZE; ++resource) {
    NameList names;
    for (const auto& [id, node] : health.GetNodes()) {
      if (node.state == HealthState::kUp &&
          std::ranges::count(node.status->health().saturated_resources(), resource) > 0) {
        names.push_back(node.process->name());
      }
    }
    if (names.empty()) continue;
    const ResourceText& text = kTexts.at(resource);
    problems.push_back({"saturated", Severity::kNotice, std::string(text.summary),
                        fmt::format("Requests wait or get a 429 on {}.", FormatNames(names)),
                        std::string(text.remedy)});
  }
}

}  // namespace waybill
