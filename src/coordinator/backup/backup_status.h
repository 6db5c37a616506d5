// The admission and the description of backups and restores, which have no steps in the log.
#pragma once

#include "coordinator/operations/operation_queries.h"

namespace waybill {

inline bool IsBackupOrRestore(const proto::OperationSpec& spec) {
  return spec.kind() == proto::OPERATION_KIND_BACKUP ||
         spec.kind() == proto::OPERATION_KIND_RESTORE;
}

// Whether a running operation with an equal spec may do less than a new one: it lacks the later
// events, or has chosen a backup that is no longer the latest.
inline bool DependsOnStartTime(const proto::OperationSpec& spec) {
  return IsBackupOrRestore(spec) && spec.backup_name().empty();
}

// Fails if location is a URL, which would otherwise be taken for a path.
Status CheckBackupLocation(std::string_view location);
// Checks the directory and the backup name, which only these two kinds have.
Status CheckBackupFields(const proto::OperationSpec& spec);
// Refuses a second unfinished operation of the kind, and names the backup.
Status AdmitBackupOrRestore(const ClusterView& view, proto::Operation& operation);

void AddCounts(const proto::BackupCounts& counts, proto::BackupCounts& sum);
// The events that a restore has dealt with.
uint64_t CountRestoredEvents(const proto::BackupCounts& counts);

// The coordinator's progress if it is ahead of the log's.
const proto::BackupProgress& GetBackupProgress(const ClusterView& view,
                                               const proto::Operation& operation);
// A restore's share of the backup's bytes follows from its share of the events.
ByteCounts CountBackupBytes(const ClusterView& view, const proto::Operation& operation);
// Gives the operation in status its current progress, and a step for each phase.
void DescribeBackupPhases(const ClusterView& view, proto::OperationStatus& status);

// A path in an error may hold any bytes, but a Protobuf string must be UTF-8.
std::string FormatError(const Status& error);

}  // namespace waybill
