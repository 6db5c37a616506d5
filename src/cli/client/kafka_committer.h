// Commits a consumer group's offsets. An offset does not identify a record, because Kafka can lose
// the end of a log and write other records there. So an offset passes a record only if a second
// read, which began after the first, has returned it too, and each commit carries the digest of the
// last record before it. See journal/kafka-truncation.md.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "cli/client/kafka_handles.h"
#include "common/status.h"

namespace waybill {

struct RecordDigest {
  int64_t offset = 0;
  uint64_t digest = 0;

  bool operator==(const RecordDigest&) const = default;
};

// By partition, in the order in which the records were polled.
using RecordDigests = std::map<int32_t, std::vector<RecordDigest>>;

RecordDigest ComputeRecordDigest(const rd_kafka_message_t& message);

// Works on a thread of its own. It moves member back to any record that member has not returned.
class KafkaCommitter {
 public:
  // member has subscribed to topic, and must outlive this. reader has not subscribed, reports the
  // end of a partition, and resets an invalid offset to the earliest.
  KafkaCommitter(rd_kafka_t& member, KafkaConsumer reader, std::string topic,
                 bool commits_empty_partitions);
  // Attempts a last commit, which waits for the broker without a limit.
  ~KafkaCommitter();

  // The records are stored or durably saved. Does not wait for the broker.
  void AddStoredRecords(const RecordDigests& records);

 private:
  void RunCommitLoop();
  Status CommitVerifiedOffsets(bool includes_idle_partitions);
  // Without a commit, a later command cannot tell that Kafka has deleted a partition's first
  // records.
  Status CommitEmptyPartitions();

  rd_kafka_t& member_;
  const KafkaConsumer reader_;
  const std::string topic_;
  const bool commits_empty_partitions_;
  std::mutex mutex_;
  std::condition_variable stop_condition_;
  bool is_stopping_ = false;
  RecordDigests stored_records_;  // Ascending, and not known to be committed.
  int read_timeout_ms_;           // For the next record of a second read.
  // Of the last known commit of each partition.
  std::map<int32_t, std::optional<RecordDigest>> last_anchors_;
  std::thread thread_;
};

}  // namespace waybill
