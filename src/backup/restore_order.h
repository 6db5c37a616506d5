#pragma once

#include <memory>
#include <vector>

#include "backup/offset_import.h"
#include "backup/task_context.h"
#include "repair/tie_order.h"

namespace waybill {

class BackupTieReader;

// Gives the rows of a backup their order versions in this cluster. See
// journal/commit-order.md.
class RestoreOrder {
 public:
  // start_version is a log index before the restore's first insert.
  RestoreOrder(const BackupTaskContext& context, const proto::BackupDescriptor& descriptor,
               LogIndex start_version, bool allows_reordering);

  // Looks up the rows' ties in this node's replica as it is now, since clients may resend rows
  // of the backup during the restore. The result is that of ImportOrderVersions.
  Task<StatusOr<size_t>> ImportRows(ReinsertedRows& rows);

  // Removes the rows that a client has sent again as local times, which this cluster has converted
  // with other offsets than the backup's source. Returns their number.
  Task<StatusOr<size_t>> RemoveShiftedRows(ReinsertedRows& rows);

 private:
  Task<StatusOr<std::vector<TieGroup>>> CompleteGroups(std::vector<TieGroup> groups,
                                                       std::vector<VisiblePart> stored_parts);
  Task<StatusOr<std::vector<VisiblePart>>> PinStoredParts(std::vector<RowView> rows);

  const BackupTaskContext& context_;
  const LogIndex start_version_;
  const bool allows_reordering_;
  const RowOrigin origin_;
  const std::shared_ptr<BackupTieReader> reader_;
  const proto::UsedOffsets backup_offsets_;
  std::vector<TimeShift> shifts_;
  LogIndex offsets_version_ = 0;  // Of the cluster's record that shifts_ reflects.
};

}  // namespace waybill
