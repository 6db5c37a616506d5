#include "server/etcd_launcher/log_tail.h"

#include <algorithm>
#include <map>
#include <vector>

#include "common/hash.h"
#include "coordinator/log/etcd_log.h"
#include "manifest/log_record.h"

namespace waybill {
namespace {

// Above the number of appends that a coordinator builds on one whose outcome it does not know.
constexpr size_t kMinChainSize = 16;

struct ChainedRecord {
  bool is_committed;
  std::string bytes;
};

// The head before the first entry is unknown, so any append may start a chain. One that failed its
// guard has almost no successors, so the longest chain is the log.
std::vector<ChainedRecord> FindAppliedRecords(const std::deque<etcd::RaftEntry>& entries,
                                              uint64_t commit_index) {
  struct Chain {
    bool starts_at_empty_log;
    std::vector<ChainedRecord> records;
  };
  std::map<uint64_t, Chain> chains;  // By the checksum of the last record.
  for (const etcd::RaftEntry& entry : entries) {
    etcd::RaftRequest request;
    if (entry.type() != etcd::RaftEntry::NORMAL || !request.ParseFromString(entry.data())) continue;
    std::optional<LogAppend> append = ParseAppendTransaction(request.transaction());
    if (!append) continue;
    auto predecessor = chains.extract(append->expected_head.record_checksum);
    Chain chain =
        predecessor ? std::move(predecessor.mapped()) : Chain{append->expected_head == LogHead{}};
    Chain& successor = chains[ComputeChecksum(append->record)];
    chain.records.push_back({entry.index() <= commit_index, std::move(append->record)});
    // A hedged copy of an append ends in the same record.
    if (chain.records.size() > successor.records.size()) successor = std::move(chain);
  }
  const auto longest = std::ranges::max_element(
      chains, {}, [](const auto& chain) { return chain.second.records.size(); });
  if (longest == chains.end()) return {};
  Chain& chain = longest->second;
  if (!chain.starts_at_empty_log && chain.records.size() < kMinChainSize) return {};
  return std::move(chain.records);
}

}  // namespace

etcd::LogTail ReplayAppends(const std::deque<etcd::RaftEntry>& entries, uint64_t commit_index) {
  etcd::LogTail tail;
  for (const auto& [is_committed, bytes] : FindAppliedRecords(entries, commit_index)) {
    const StatusOr<proto::LogRecord> record = DecodeRecord(bytes);
    if (!record.ok()) break;
    proto::LogPosition position;
    position.set_index(record->index());
    position.set_history_id(record->history_id());
    if (tail.history().empty() || tail.history().rbegin()->history_id() != record->history_id()) {
      *tail.add_history() = position;
    }
    if (is_committed) {
      *tail.mutable_committed_position() = position;
      tail.set_committed_checksum(ComputeChecksum(bytes));
    }
    tail.set_cluster_id(record->cluster_id());
    tail.set_last_index(record->index());
    for (const proto::ShardEffect& effect : record->shards()) {
      for (const auto& added : effect.edit().added()) *tail.add_part_ids() = added.id();
    }
  }
  return tail;
}

}  // namespace waybill
