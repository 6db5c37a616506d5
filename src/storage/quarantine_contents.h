// Finds the parts in a quarantine entry, which may be a part file under any name, or a whole
// segment. All functions block.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "part/part.h"
#include "storage/quarantine.h"

namespace waybill {

struct QuarantinedRecord {
  ClusterId cluster_id = 0;
  PartId part_id;
  std::string payload;  // It may be damaged.
};

struct QuarantinedSegment {
  bool is_segment = false;
  std::vector<QuarantinedRecord> records;
  Status read_error;  // Unless it is OK, another attempt may find more records.
};

StatusOr<QuarantinedSegment> ReadQuarantinedSegment(FileSystem& file_system,
                                                    const QuarantineEntry& entry);

// The ids in the entry's footer, or in its readable record headers. Updates read_error if it may
// have missed one.
StatusOr<std::set<PartId>> ListContainedParts(FileSystem& file_system, const QuarantineEntry& entry,
                                              Status& read_error);

// Fails with kDataLoss if the entry has no intact copy of expected, and with kUnavailable if it may
// have one later: a file can reach the quarantine while an operator is still copying it.
StatusOr<std::shared_ptr<const Part>> OpenQuarantinedCopy(FileSystem& file_system,
                                                          std::shared_ptr<PartCache> cache,
                                                          const QuarantineEntry& entry,
                                                          const PartDescription& expected,
                                                          OpenMode open_mode = OpenMode::kRead);

}  // namespace waybill
