#include "cli/local/local_modes.h"

#include <algorithm>
#include <filesystem>
#include <string_view>
#include <system_error>

#include "runtime/file_modes.h"

namespace waybill {
namespace {

namespace fs = std::filesystem;

// Each process has a directory beside these.
constexpr std::string_view kEntryNames[] = {"cluster.json", "admin.key",        "tls",
                                            "node.toml",    "coordinator.toml", "etcd.toml"};

}  // namespace

void RestrictClusterModes(const std::string& directory, const ClusterLayout& layout) {
  bool has_other_entries = false;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (layout.FindProcess(name) == nullptr && std::ranges::count(kEntryNames, name) == 0) {
      has_other_entries = true;
    } else if (!IsModeRestricted(entry->path())) {
      RestrictTreeModes(entry->path());
    }
  }
  if (!error && !has_other_entries && !IsModeRestricted(directory)) RestrictTreeModes(directory);
}

}  // namespace waybill
