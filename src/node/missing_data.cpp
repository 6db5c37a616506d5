#include "node/missing_data.h"

#include "common/log.h"

namespace waybill {

void WarnAboutMissingData(const std::string& data_directory, bool has_lost_files,
                          const std::vector<RecoveredJournal>& journals, const PartStore& store) {
  if (has_lost_files) {
    LogWarning(
        "the node has run before, but its data directory is empty or has lost files; it will copy "
        "its replicas from its peers; check that its volume is mounted",
        {{"data_dir", data_directory}});
  }
  for (const RecoveredJournal& journal : journals) {
    size_t missing_count = 0;
    for (const auto& [id, entry] : journal.manifest.GetEntries()) {
      if (!store.HasPart(id)) ++missing_count;
    }
    if (missing_count == 0) continue;
    // A replica journals a commit before it has fetched the part, so this proves no loss.
    LogInfo("the journal lists parts that the previous run had not fetched yet, or that were lost",
            {{"data_dir", data_directory},
             {"shard", journal.identity.shard_id},
             {"missing_parts", missing_count},
             {"listed_parts", journal.manifest.GetEntries().size()}});
  }
}

}  // namespace waybill
