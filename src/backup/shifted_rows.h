#pragma once

#include <memory>
#include <vector>

#include "backup/offset_import.h"
#include "backup/task_context.h"
#include "repair/reinserted_rows.h"

namespace waybill {

class BackupRowFinder;

// Finds the rows of a backup that a client has sent again as local times, which this cluster has
// converted with other offsets than the backup's source.
class ShiftedRowFilter {
 public:
  // start_version is a log index before the restore's first insert.
  ShiftedRowFilter(const BackupTaskContext& context, const proto::BackupDescriptor& descriptor,
                   LogIndex start_version);

  // Returns the number of rows that it has removed.
  Task<StatusOr<size_t>> RemoveShiftedRows(ReinsertedRows& rows);

 private:
  Task<StatusOr<std::vector<VisiblePart>>> PinStoredParts(std::vector<RowView> rows);

  const BackupTaskContext& context_;
  const LogIndex start_version_;
  const std::shared_ptr<BackupRowFinder> finder_;
  const proto::UsedOffsets backup_offsets_;
  std::vector<TimeShift> shifts_;
  LogIndex offsets_version_ = 0;  // Of the cluster's record that shifts_ reflects.
};

}  // namespace waybill
