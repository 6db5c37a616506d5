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

// Succeeds if every node has answered, and the log which ends in tail has every record that they
// have seen. It can then lack only the commits of parts that their holders report as undecided.
Status CheckPositionsAreInLog(const etcd::LogTail& tail,
                              const std::vector<proto::LogEvidence>& answers);

// Also requires that no such part was acknowledged, or that every node suspects the log, so that
// the parts will be inserted again. The error says what is missing from the proof.
Status CheckCanResume(const etcd::LogTail& tail, const std::vector<proto::LogEvidence>& answers);

}  // namespace waybill
