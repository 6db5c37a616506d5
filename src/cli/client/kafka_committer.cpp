#include "cli/client/kafka_committer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <optional>
#include <span>

#include "common/hash.h"
#include "common/ids.h"
#include "common/integer_text.h"
#include "process/output.h"

namespace waybill {
namespace {

using std::chrono::steady_clock;

constexpr std::chrono::seconds kCommitInterval(1);
// A log that has been replaced up to exactly the consumer's offset gives it no record.
constexpr std::chrono::seconds kIdleCheckInterval(30);
constexpr int kRequestTimeoutMs = 3000;
// Above twice the library's default socket.timeout.ms: an abandoned fetch may precede the next one.
constexpr int kMaxReadTimeoutMs = 64 * kRequestTimeoutMs;
// 64 MiB. The records whose digests do not fit are sent again.
constexpr size_t kMaxDigestsPerPartition = size_t{1} << 22;

// The second read of one partition.
struct PartitionCheck {
  // Takes the next record of the log. Returns whether the read is complete.
  bool AddRecord(RecordDigest record) {
    if (record.offset < start_offset) {
      has_anchor = false;
      return true;
    }
    if (anchor && record.offset == anchor->offset) {
      has_anchor = record == *anchor;
      return !has_anchor;
    }
    // The commit has passed that offset as one without a record.
    if (record.offset < committed_offset) {
      unsent_offset = record.offset;
      return true;
    }
    if (stored.empty() || record.offset > stored.back().offset) {
      next_offset = record.offset;
      return true;
    }
    if (*std::ranges::lower_bound(stored, record.offset, {}, &RecordDigest::offset) != record) {
      unsent_offset = record.offset;
      return true;
    }
    last_verified = record;
    return false;
  }

  // The last record that is stored and known to be in the log.
  std::optional<RecordDigest> FindLastRecord() const {
    if (last_verified) return last_verified;
    return has_anchor ? anchor : std::nullopt;
  }

  int64_t start_offset = 0;
  int64_t committed_offset = RD_KAFKA_OFFSET_INVALID;
  std::optional<RecordDigest> anchor;  // The last record before the committed offset, if known.
  std::vector<RecordDigest> stored;    // From the committed offset on.
  bool has_anchor = true;              // Whether the log may still have what precedes that offset.
  bool has_response = false;
  std::optional<RecordDigest> last_verified;
  std::optional<int64_t> unsent_offset;
  // Of the record after FindLastRecord, or of the log's end. Transactions leave offsets in between.
  int64_t next_offset = 0;
};

using PartitionChecks = std::map<int32_t, PartitionCheck>;

Status ConvertError(rd_kafka_resp_err_t error, std::string_view action) {
  if (error == RD_KAFKA_RESP_ERR_NO_ERROR) return OkStatus();
  return MakeError(StatusCode::kUnavailable, "cannot {}: {}", action, rd_kafka_err2str(error));
}

KafkaPartitionList MakePartitionList(const std::string& topic, int32_t partition, int64_t offset) {
  KafkaPartitionList list(rd_kafka_topic_partition_list_new(1));
  rd_kafka_topic_partition_list_add(list.get(), topic.c_str(), partition)->offset = offset;
  return list;
}

// It has the offset, because a tool that moves the group may keep the metadata.
std::string FormatMetadataPrefix(int64_t offset) { return fmt::format("waybill:{}:", offset); }

// The metadata ends with the anchor's offset, unless that directly precedes offset.
void SetCommit(rd_kafka_topic_partition_t& commit, int64_t offset, RecordDigest anchor) {
  WAYBILL_CHECK(anchor.offset < offset);
  commit.offset = offset;
  std::string text = fmt::format("{}{:016x}", FormatMetadataPrefix(offset - 1), anchor.digest);
  if (anchor.offset < offset - 1) text += fmt::format(":{}", anchor.offset);
  commit.metadata = rd_kafka_mem_malloc(nullptr, text.size());  // The list frees it.
  commit.metadata_size = text.size();
  std::memcpy(commit.metadata, text.data(), text.size());
}

std::optional<RecordDigest> ParseAnchor(const rd_kafka_topic_partition_t& commit) {
  std::string_view text(static_cast<const char*>(commit.metadata), commit.metadata_size);
  const std::string prefix = FormatMetadataPrefix(commit.offset - 1);
  if (!text.starts_with(prefix)) return std::nullopt;
  text.remove_prefix(prefix.size());
  const size_t separator_index = text.find(':');
  const std::optional<uint64_t> digest = ParseHex64(text.substr(0, separator_index));
  const std::optional<int64_t> offset =
      separator_index == std::string_view::npos
          ? commit.offset - 1
          : ParseInteger<int64_t>(text.substr(separator_index + 1));
  if (!digest || !offset || *offset < 0 || *offset >= commit.offset) return std::nullopt;
  return RecordDigest{*offset, *digest};
}

// Whether member starts a partition without a committed offset at its first record.
bool StartsAtEarliestOffset(rd_kafka_t& member) {
  std::array<char, 16> value{};
  size_t size = value.size();
  // The library names a value by its first synonym.
  return rd_kafka_conf_get(rd_kafka_conf(&member), "auto.offset.reset", value.data(), &size) ==
             RD_KAFKA_CONF_OK &&
         std::string_view(value.data()) == "smallest";
}

// Retention may have deleted unread records between two fetches of the second read.
void CheckNextOffset(rd_kafka_t& reader, const std::string& topic, int32_t partition,
                     PartitionCheck& check) {
  int64_t first_offset = RD_KAFKA_OFFSET_INVALID;
  int64_t end_offset = 0;
  rd_kafka_get_watermark_offsets(&reader, topic.c_str(), partition, &first_offset, &end_offset);
  // Retention has deleted the anchor, and nothing that the commit has not passed.
  if (check.anchor && check.stored.empty() && !check.unsent_offset &&
      first_offset > check.anchor->offset && first_offset <= check.committed_offset) {
    check.has_anchor = true;
    return;
  }
  const std::optional<RecordDigest> last_record = check.FindLastRecord();
  if (!last_record || first_offset > last_record->offset + 1) check.next_offset = 0;
}

// After an error, checks have what was read until then. A timeout keeps an unreachable partition
// from blocking the others. It also abandons a slow fetch, so timeout_ms then doubles.
Status ReadPartitions(rd_kafka_t& reader, const std::string& topic, PartitionChecks& checks,
                      int& timeout_ms) {
  const auto start_time = steady_clock::now();
  const KafkaPartitionList unfinished(rd_kafka_topic_partition_list_new(int(checks.size())));
  for (const auto& [partition, check] : checks) {
    rd_kafka_topic_partition_list_add(unfinished.get(), topic.c_str(), partition)->offset =
        check.start_offset;
  }
  RETURN_IF_ERROR(ConvertError(rd_kafka_assign(&reader, unfinished.get()), "read records again"));
  const absl::Cleanup unassign = [&reader] { rd_kafka_assign(&reader, nullptr); };
  Status status;
  while (unfinished->cnt > 0) {
    const KafkaMessage message(rd_kafka_consumer_poll(&reader, timeout_ms));
    if (!message) {
      timeout_ms = std::min(2 * timeout_ms, kMaxReadTimeoutMs);
      return ConvertError(RD_KAFKA_RESP_ERR__TIMED_OUT, "read records again");
    }
    const bool is_end = message->err == RD_KAFKA_RESP_ERR__PARTITION_EOF;
    if (!is_end) status.Update(ConvertError(message->err, "read records again"));
    const auto found = checks.find(message->partition);
    if (message->rkt == nullptr || found == checks.end()) continue;
    if (message->err == RD_KAFKA_RESP_ERR_NO_ERROR) {
      found->second.has_response = true;
      if (!found->second.AddRecord(ComputeRecordDigest(*message))) continue;
    }
    found->second.has_response |= is_end;
    if (is_end) found->second.next_offset = message->offset;
    CheckNextOffset(reader, topic, message->partition, found->second);
    // This also drops the partition's records from the queue.
    const KafkaPartitionList finished = MakePartitionList(topic, message->partition, 0);
    if (rd_kafka_error_t* error = rd_kafka_incremental_unassign(&reader, finished.get())) {
      const rd_kafka_resp_err_t code = rd_kafka_error_code(error);
      rd_kafka_error_destroy(error);
      return ConvertError(code, "stop reading a partition");
    }
    rd_kafka_topic_partition_list_del(unfinished.get(), topic.c_str(), message->partition);
  }
  if (steady_clock::now() - start_time < std::chrono::milliseconds(kRequestTimeoutMs)) {
    timeout_ms = kRequestTimeoutMs;
  }
  return status;
}

// Accounts for the records that the second read has not found.
Status CompleteCheck(rd_kafka_t& reader, const std::string& topic, int32_t partition,
                     PartitionCheck& check, int timeout_ms) {
  if (check.has_anchor && (check.last_verified || check.unsent_offset || check.stored.empty())) {
    return OkStatus();
  }
  int64_t first_offset = 0;
  int64_t end_offset = 0;
  RETURN_IF_ERROR(
      ConvertError(rd_kafka_query_watermark_offsets(&reader, topic.c_str(), partition,
                                                    &first_offset, &end_offset, timeout_ms),
                   "get the first offset"));
  if (!check.has_anchor && check.start_offset >= first_offset) {
    check.unsent_offset = first_offset;
    return OkStatus();
  }
  // Retention has deleted these since the first read.
  const auto end = std::ranges::lower_bound(check.stored, first_offset, {}, &RecordDigest::offset);
  if (!check.last_verified && end != check.stored.begin()) check.last_verified = *std::prev(end);
  return OkStatus();
}

Status RewindPartition(rd_kafka_t& member, const std::string& topic, int32_t partition,
                       int64_t offset) {
  PrintDiagnostic(fmt::format(
      "kafka: {}: partition {}: the log differs from what was read, as after a truncation; "
      "reading it again from offset {}",
      topic, partition, offset));
  const KafkaPartitionList list = MakePartitionList(topic, partition, offset);
  if (rd_kafka_error_t* error = rd_kafka_seek_partitions(&member, list.get(), /*timeout_ms=*/-1)) {
    list->elems->err = rd_kafka_error_code(error);
    rd_kafka_error_destroy(error);
  }
  return ConvertError(list->elems->err, "seek");
}

}  // namespace

RecordDigest ComputeRecordDigest(const rd_kafka_message_t& message) {
  const std::string_view value(static_cast<const char*>(message.payload), message.len);
  return {message.offset,
          ComputeChecksum(value, uint64_t(rd_kafka_message_timestamp(&message, nullptr)))};
}

KafkaCommitter::KafkaCommitter(rd_kafka_t& member, KafkaConsumer reader, std::string topic,
                               bool commits_empty_partitions)
    : member_(member),
      reader_(std::move(reader)),
      topic_(std::move(topic)),
      commits_empty_partitions_(commits_empty_partitions && StartsAtEarliestOffset(member)),
      read_timeout_ms_(kRequestTimeoutMs),
      thread_([this] { RunCommitLoop(); }) {}

KafkaCommitter::~KafkaCommitter() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  stop_condition_.notify_one();
  thread_.join();
}

void KafkaCommitter::AddStoredRecords(const RecordDigests& records) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [partition, digests] : records) {
    std::vector<RecordDigest>& stored = stored_records_[partition];
    for (const RecordDigest record : digests) {
      // After a seek or a rebalance, the member returns the later offsets again.
      while (!stored.empty() &&
             (stored.back().offset >= record.offset || stored.size() == kMaxDigestsPerPartition)) {
        stored.pop_back();
      }
      stored.push_back(record);
    }
  }
}

void KafkaCommitter::RunCommitLoop() {
  Status last_status;
  auto idle_check_time = steady_clock::now() + kIdleCheckInterval;
  for (bool is_last = false; !is_last;) {
    bool has_records = false;
    {
      std::unique_lock lock(mutex_);
      is_last = stop_condition_.wait_for(lock, kCommitInterval, [this] { return is_stopping_; });
      has_records = !stored_records_.empty();
    }
    const bool is_idle_check_due = !is_last && steady_clock::now() >= idle_check_time;
    if (is_idle_check_due) idle_check_time = steady_clock::now() + kIdleCheckInterval;
    if (!has_records && !is_idle_check_due && !is_last) continue;
    Status status;
    if (has_records || is_idle_check_due) status = CommitVerifiedOffsets(is_idle_check_due);
    if (commits_empty_partitions_ && (is_idle_check_due || is_last) && status.ok()) {
      status = CommitEmptyPartitions();
    }
    if (!status.ok() && status != last_status) {
      PrintDiagnostic(fmt::format("kafka: {}: {}", topic_, EscapeText(GetMessage(status))));
    }
    last_status = std::move(status);
  }
}

Status KafkaCommitter::CommitEmptyPartitions() {
  rd_kafka_topic_partition_list_t* assignment = nullptr;
  RETURN_IF_ERROR(ConvertError(rd_kafka_assignment(&member_, &assignment), "get the partitions"));
  const KafkaPartitionList partitions(assignment);
  for (const auto& [partition, anchor] : last_anchors_) {
    rd_kafka_topic_partition_list_del(partitions.get(), topic_.c_str(), partition);
  }
  if (partitions->cnt == 0) return OkStatus();
  RETURN_IF_ERROR(ConvertError(rd_kafka_committed(&member_, partitions.get(), kRequestTimeoutMs),
                               "get the committed offsets"));
  const KafkaPartitionList commits(rd_kafka_topic_partition_list_new(partitions->cnt));
  Status status;
  for (const rd_kafka_topic_partition_t& entry : std::span(partitions->elems, partitions->cnt)) {
    if (entry.err != RD_KAFKA_RESP_ERR_NO_ERROR || entry.offset >= 0) continue;
    int64_t first_offset = 0;
    int64_t end_offset = 0;
    status = ConvertError(
        rd_kafka_query_watermark_offsets(reader_.get(), topic_.c_str(), entry.partition,
                                         &first_offset, &end_offset, kRequestTimeoutMs),
        "get the first offset");
    if (!status.ok()) break;  // Each timeout delays the commits of records.
    // Above 0, retention may have deleted records that member has returned and that are not stored.
    if (end_offset != 0) continue;
    rd_kafka_topic_partition_list_add(commits.get(), topic_.c_str(), entry.partition)->offset = 0;
  }
  if (commits->cnt == 0) return status;
  status.Update(ConvertError(rd_kafka_commit(&member_, commits.get(), /*async=*/0), "commit"));
  return status;
}

Status KafkaCommitter::CommitVerifiedOffsets(bool includes_idle_partitions) {
  rd_kafka_topic_partition_list_t* assignment = nullptr;
  RETURN_IF_ERROR(ConvertError(rd_kafka_assignment(&member_, &assignment), "get the partitions"));
  const KafkaPartitionList committed(assignment);
  if (committed->cnt == 0) return OkStatus();
  RETURN_IF_ERROR(ConvertError(rd_kafka_committed(&member_, committed.get(), kRequestTimeoutMs),
                               "get the committed offsets"));
  Status status;
  PartitionChecks checks;
  for (const rd_kafka_topic_partition_t& commit : std::span(committed->elems, committed->cnt)) {
    status.Update(ConvertError(commit.err, "get a committed offset"));
    if (commit.err != RD_KAFKA_RESP_ERR_NO_ERROR) continue;
    if (commit.offset >= 0) last_anchors_[commit.partition] = ParseAnchor(commit);
    // Kafka removes the group's offsets with their topic, while member keeps its positions.
    const auto last_anchor = last_anchors_.find(commit.partition);
    const bool was_committed = last_anchor != last_anchors_.end();
    PartitionCheck check{.start_offset = commit.offset, .committed_offset = commit.offset};
    if (was_committed) check.anchor = last_anchor->second;
    const int64_t first_new_offset =
        std::max(commit.offset, check.anchor ? check.anchor->offset + 1 : 0);
    bool has_new_records = false;
    if (const std::scoped_lock lock(mutex_); stored_records_.contains(commit.partition)) {
      std::vector<RecordDigest>& stored = stored_records_[commit.partition];
      // Any other last record below the committed offset may mean that the log has become shorter.
      has_new_records = stored.back() != check.anchor;
      std::erase_if(stored, [&](RecordDigest record) { return record.offset < first_new_offset; });
      check.stored = stored;
      if (stored.empty()) stored_records_.erase(commit.partition);
    }
    if (!has_new_records && !(includes_idle_partitions && check.anchor)) continue;
    if (check.anchor) {
      check.start_offset = check.anchor->offset;
    } else if (commit.offset < 0) {
      const bool needs_all_records = was_committed || StartsAtEarliestOffset(member_);
      check.start_offset =
          needs_all_records ? RD_KAFKA_OFFSET_BEGINNING : check.stored.front().offset;
    }
    check.has_anchor = !check.anchor;
    checks.emplace(commit.partition, std::move(check));
  }
  if (checks.empty()) return status;

  status.Update(ReadPartitions(*reader_, topic_, checks, read_timeout_ms_));
  const KafkaPartitionList commits(rd_kafka_topic_partition_list_new(int(checks.size())));
  for (auto& [partition, check] : checks) {
    if (!check.has_response) continue;
    Status check_status = CompleteCheck(*reader_, topic_, partition, check, read_timeout_ms_);
    if (check_status.ok() && check.unsent_offset) {
      {
        const std::scoped_lock lock(mutex_);
        stored_records_.erase(partition);
      }
      check_status = RewindPartition(member_, topic_, partition, *check.unsent_offset);
    }
    status.Update(check_status);
    const std::optional<RecordDigest> last_record = check.FindLastRecord();
    const bool has_progress =
        check.last_verified || (last_record && check.next_offset > check.committed_offset);
    if (!check_status.ok() || (!check.unsent_offset && !has_progress)) continue;
    rd_kafka_topic_partition_t& commit =
        *rd_kafka_topic_partition_list_add(commits.get(), topic_.c_str(), partition);
    if (last_record && last_record->offset < check.unsent_offset.value_or(INT64_MAX)) {
      const int64_t next_offset = check.unsent_offset ? 0 : check.next_offset;
      SetCommit(commit, std::max(last_record->offset + 1, next_offset), *last_record);
    } else {
      commit.offset = *check.unsent_offset;
    }
  }
  if (commits->cnt == 0) return status;
  const Status commit_status =
      ConvertError(rd_kafka_commit(&member_, commits.get(), /*async=*/0), "commit");
  for (const rd_kafka_topic_partition_t& commit : std::span(commits->elems, commits->cnt)) {
    if (commit_status.ok()) last_anchors_[commit.partition] = ParseAnchor(commit);
  }
  status.Update(commit_status);
  return status;
}

}  // namespace waybill
