// Decides whether the coordinators' log lacks anything that a node has acknowledged. Performs no
// I/O. journal/etcd-resume.md has the argument.
#pragma once

#include <vector>

#include "common/status.h"
#include "proto/etcd_directory.pb.h"
#include "proto/recovery.pb.h"

namespace waybill {

// Returns an empty topology if there is no answer.
const proto::Topology& FindLatestTopology(const std::vector<proto::LogEvidence>& answers);

// Succeeds if answers prove that the log which ends in tail has every acknowledged commit. The
// error says what is missing from the proof.
Status CheckLogIsComplete(const etcd::LogTail& tail,
                          const std::vector<proto::LogEvidence>& answers);

}  // namespace waybill
