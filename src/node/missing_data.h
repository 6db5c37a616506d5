#pragma once

#include <string>
#include <vector>

#include "storage/manifest_journal.h"
#include "storage/part_store.h"

namespace waybill {

// Logs a warning if the directory of a node that has run before lacks its data. The node heals by
// itself, but the cause may be a missing mount. has_lost_files is as in TopologyKeeper.
void WarnAboutMissingData(const std::string& data_directory, bool has_lost_files,
                          const std::vector<RecoveredJournal>& journals, const PartStore& store);

}  // namespace waybill
