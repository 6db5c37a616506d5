#pragma once

#include <deque>

#include "proto/etcd_directory.pb.h"

namespace waybill {

// Replays the coordinators' guarded appends in entries, which are consecutive Raft entries.
etcd::LogTail ReplayAppends(const std::deque<etcd::RaftEntry>& entries, uint64_t commit_index);

}  // namespace waybill
