#include "server/etcd_launcher/log_verifier.h"

#include <algorithm>

#include "common/hash.h"
#include "coordinator/log/log_follower.h"
#include "server/etcd_launcher/log_proof.h"

namespace waybill {
namespace {

// A node that has not registered reads its segments.
constexpr Duration kEvidenceTimeout = 10s;
constexpr size_t kMaxAddressCount = 16'384;

// Returns the error of the last tail if check fails for all.
Status CheckAnyTail(decltype(CheckCanResume) check, const std::vector<etcd::LogTail>& tails,
                    const std::vector<proto::LogEvidence>& answers) {
  Status status;
  for (const etcd::LogTail& tail : tails) {
    status = check(tail, answers);
    if (status.ok()) break;
  }
  return status;
}

}  // namespace

void LogVerifier::AddNodeAddress(std::string_view address) {
  if (!address.empty() && node_addresses_.size() < kMaxAddressCount) {
    node_addresses_.emplace(address);
  }
}

Task<Status> LogVerifier::VerifyAnyTail(std::vector<etcd::LogTail> tails) {
  std::ranges::sort(tails, {}, &etcd::LogTail::last_index);  // The longest log gives the error.
  const std::vector<proto::LogEvidence> answers = co_await CollectEvidence({});
  const proto::Topology& topology = FindLatestTopology(answers);
  for (const proto::Process& process : topology.processes()) {
    if (process.role() == proto::ROLE_NODE) AddNodeAddress(process.rpc_address());
  }
  const Status status = CheckAnyTail(CheckCanResume, tails, answers);
  if (status.ok() || !kUndecidedPartsFeature.IsEnabledIn(topology.cluster_version()) ||
      !CheckAnyTail(CheckPositionsAreInLog, tails, answers).ok()) {
    co_return status;
  }
  proto::LogEvidenceRequest request;
  request.set_should_suspect_log(true);
  co_return CheckAnyTail(CheckCanResume, tails, co_await CollectEvidence(std::move(request)));
}

Task<std::vector<proto::LogEvidence>> LogVerifier::CollectEvidence(
    proto::LogEvidenceRequest request) {
  std::vector<Task<StatusOr<proto::LogEvidence>>> calls;
  calls.reserve(node_addresses_.size());
  for (const std::string& address : node_addresses_) {
    calls.push_back(rpc_.Call(kLogEvidenceMethod, {address}, request, kEvidenceTimeout));
  }
  std::vector<proto::LogEvidence> answers;
  for (auto& call : calls) {
    if (auto answer = co_await call; answer.ok()) answers.push_back(*std::move(answer));
  }
  co_return answers;
}

Task<StatusOr<bool>> IsPositionInLog(Runtime& runtime, CoordinationLog& log,
                                     proto::LogPosition position, uint64_t checksum) {
  if (position.index() == 0) co_return true;
  CO_ASSIGN_OR_RETURN(const std::vector<StoredRecord> records,
                      co_await log.ReadRecords(position.index()));
  if (!records.empty()) {
    // An appender that has missed a reply may write another record at the same index, so the
    // history id decides only for a record that has been trimmed.
    if (records.front().index == position.index()) {
      co_return ComputeChecksum(records.front().bytes) == checksum;
    }
    const StatusOr<proto::LogRecord> record = DecodeRecord(records.front().bytes);
    if (record.ok() && record->history_id() == position.history_id()) co_return true;
  }
  LogFollower follower(runtime, log, 0, {[] {}, [] {}, [](const Status&) {}});
  while (!follower.IsLoaded()) {
    const Status status = (co_await follower.ReadRecords()).status();
    // A log that this binary cannot read proves nothing.
    if (!follower.IsLoaded() && !follower.GetStopStatus().ok()) co_return false;
    CO_RETURN_IF_ERROR(status);
  }
  co_return follower.GetState().CheckPosition(position).ok();
}

}  // namespace waybill
