// The data directory of an etcd member, in the formats of the versions that FindEtcd accepts.
#pragma once

#include <string>
#include <string_view>

#include "etcd/etcd_admin.h"
#include "proto/etcd_directory.pb.h"

namespace waybill {

// Reads the write-ahead log and the latest snapshot, and changes nothing. Proven corruption gives
// the state DAMAGED, and an I/O error fails the call. tail, unless it is null, receives the last
// records of an INTACT log.
StatusOr<etcd::DirectorySummary> ReadMemberDirectory(const std::string& path,
                                                     etcd::LogTail* tail = nullptr);

// Makes the directory empty for etcd. Its contents move to the subdirectory "previous-member",
// where they replace those of the last call.
Status ArchiveMemberDirectory(const std::string& path);

// Parses the answer to GET /members at a running member's peer URL.
StatusOr<EtcdMembers> ParseMemberList(std::string_view text);

}  // namespace waybill
