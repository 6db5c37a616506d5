#include <ranges>

#include "simulation/cluster/phases.h"
#include "storage/layout.h"

namespace waybill {
namespace {

// A shorter random text could occur in a file by chance.
constexpr size_t kMinSearchedTextSize = 12;
constexpr size_t kMaxSearchedTextCount = 8;

// The descriptions of a few committed events that have expired.
std::vector<std::string_view> ListExpiredTexts(SimulationRun& run) {
  std::vector<std::string_view> texts;
  for (const ModelEvent& event : std::views::reverse(run.model.GetEvents())) {
    const std::string_view text = event.GetRow().DecodeFields().strings[kDescriptionIndex];
    if (!event.IsCommitted() || !run.model.HasExpired(event) || text.size() < kMinSearchedTextSize)
      continue;
    texts.push_back(text);
    if (texts.size() == kMaxSearchedTextCount) break;
  }
  return texts;
}

std::optional<std::string> FindExpiredText(const Server& node,
                                           std::span<const std::string_view> texts) {
  for (const auto& [path, bytes] : node.process.GetDisk().GetDurableFiles()) {
    if (path.starts_with(GetDataPath(kQuarantineDirectoryName))) continue;
    for (const std::string_view text : texts) {
      if (bytes.find(text) != std::string_view::npos) return "keeps an expired event in " + path;
    }
  }
  return std::nullopt;
}

}  // namespace

void CheckExpiryOnFullDisks(SimulationRun& run) {
  for (Server* node : run.cluster.GetNodes())
    node->process.GetDisk().GetOptions().capacity_bytes = 0;
  Server& absent_node = *run.random.DrawElement(run.cluster.GetNodes());
  absent_node.process.Crash();
  run.RequireSuccess("expiry", [&] { return run.retention_client.SetDuration(1s); });
  run.StopRetention();
  for (Server* node : run.cluster.GetNodes()) {
    if (run.random.DrawBool(0.3)) node->process.Crash();
    run.cluster.StartServer(*node);
  }
  run.WaitUntilNoNodeHas(
      [&](const Server& node) { return run.manifest_checker.FindExpiredPart(node); });
  run.RequireExport("expiry", nullptr, proto::CONSISTENCY_STRONG);
  run.world.IncrementCounter("retention.expiry_on_full_disks");

  run.fault_injector.StopFaults();
  run.CheckFinalWrites();
  run.CheckConvergence();
  const std::vector<std::string_view> texts = ListExpiredTexts(run);
  run.WaitUntilNoNodeHas([&](const Server& node) { return FindExpiredText(node, texts); });
  run.world.IncrementCounter("retention.erased_event", texts.size());
}

}  // namespace waybill
