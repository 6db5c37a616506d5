#pragma once

#include "backup/task_context.h"
#include "proto/used_offsets.pb.h"

namespace waybill {

// Adds a backup's record to the cluster's, as a restore must before it inserts a row. See
// manifest/used_offsets.h. Without allows_other_tzdata, it fails and adds nothing if that would
// give a local time a second offset: a row does not show whether it is the other's copy or another
// event.
Task<Status> ImportUsedOffsets(const BackupTaskContext& context,
                               const proto::BackupDescriptor& descriptor, bool allows_other_tzdata);

}  // namespace waybill
