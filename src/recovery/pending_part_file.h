// The log of cluster version 3 cannot list pending parts, so `recover` stores them on the restoring
// nodes, in the file PENDING_PARTS. See journal/before-finalize.md.
#pragma once

#include <string>

#include "proto/recovery.pb.h"
#include "recovery/part_reinsertion.h"

namespace waybill {

// Both block. A missing, unreadable or foreign file reads as an empty list, since every other
// restoring replica has one too. Writing a list without shards removes the file.
proto::PendingPartList ReadPendingPartList(FileSystem& file_system,
                                           const std::string& data_directory, ClusterId cluster_id);
Status WritePendingPartList(FileSystem& file_system, const std::string& data_directory,
                            const proto::PendingPartList& list);

// Returns once each listed part of shard is in reinserted, or has an intact copy on another node
// of this recovery, which inserts it before its own report. Until then shard reports the others as
// unavailable.
Task<> ReinsertListedParts(NodeContext& context, ShardState& shard, RowWriter write_rows,
                           ReinsertedParts& reinserted);

// Removes each shard from the file once it has stopped restoring. A purge may then remove the
// copies of its parts.
Task<> PrunePendingPartList(NodeContext& context, Signal& topology_changed);

}  // namespace waybill
