#include "cli/client/kafka_stream.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>
#include <librdkafka/rdkafka.h>
#include <syslog.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <future>
#include <span>
#include <thread>

#include "cli/client/kafka_committer.h"
#include "event/byte_search.h"
#include "event/event_limits.h"
#include "event/input/record_reader.h"
#include "event/json_text.h"
#include "process/output.h"
#include "process/system.h"

namespace waybill {
namespace {

using std::chrono::steady_clock;

using Setting = std::pair<std::string, std::string>;
using ErrorText = std::array<char, 512>;
// The next offset of each partition.
using Offsets = absl::flat_hash_map<int32_t, int64_t>;

// Once a record has arrived, a batch waits this long for each further one.
constexpr int kLingerTimeoutMs = 5;
constexpr int kOffsetFetchTimeoutMs = 2000;
constexpr std::chrono::seconds kCloseTimeout(5);

Status SetOption(rd_kafka_conf_t& config, const Setting& setting) {
  ErrorText text{};
  const auto& [key, value] = setting;
  if (rd_kafka_conf_set(&config, key.c_str(), value.c_str(), text.data(), text.size()) ==
      RD_KAFKA_CONF_OK) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument, "Kafka option {}: {}", key, text.data());
}

StatusOr<std::vector<Setting>> ReadUserSettings(const KafkaOptions& options) {
  std::vector<std::string> lines;
  if (!options.settings_path.empty()) {
    ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(options.settings_path));
    lines = absl::StrSplit(text, absl::ByAnyChar("\r\n"), absl::SkipWhitespace());
    std::erase_if(lines, [](const std::string& line) { return line.starts_with('#'); });
  }
  lines.insert(lines.end(), options.settings.begin(), options.settings.end());
  std::vector<Setting> settings;
  for (const std::string& line : lines) {
    // The error omits the line, which may be a password.
    if (line.find('=') == std::string::npos) {
      return MakeError(StatusCode::kInvalidArgument, "Kafka option number {} is not KEY=VALUE",
                       settings.size() + 1);
    }
    settings.push_back(absl::StrSplit(line, absl::MaxSplits('=', 1)));
  }
  return settings;
}

void PrintLogLine(const rd_kafka_t* /*consumer*/, int level, const char* /*facility*/,
                  const char* text) {
  if (level != LOG_INFO) PrintDiagnostic("kafka: " + EscapeText(text));
}

StatusOr<KafkaConfig> BuildConfig(const KafkaOptions& options) {
  // Only KafkaCommitter commits offsets.
  const std::vector<Setting> fixed_settings = {{"bootstrap.servers", options.brokers},
                                               {"group.id", options.group},
                                               {"enable.auto.offset.store", "false"},
                                               {"enable.auto.commit", "false"}};
  std::vector<Setting> settings = {
      {"client.id", "waybill"},
      {"auto.offset.reset", "earliest"},
      {"check.crcs", "true"},
      // Once its queue is full, the library fetches nothing for a second.
      {"queued.min.messages", "1000000"},
      {"queued.max.messages.kbytes", "262144"}};
  ASSIGN_OR_RETURN(const std::vector<Setting> user_settings, ReadUserSettings(options));
  for (const Setting& setting : user_settings) {
    const auto fixed = std::ranges::find(fixed_settings, setting.first, &Setting::first);
    if (fixed != fixed_settings.end() && *fixed != setting) {
      return MakeError(StatusCode::kInvalidArgument,
                       "Kafka option {} cannot be changed: ingest sets it to {}", fixed->first,
                       fixed->second);
    }
    settings.push_back(setting);
  }
  settings.insert(settings.end(), fixed_settings.begin(), fixed_settings.end());
  KafkaConfig config(rd_kafka_conf_new());
  for (const Setting& setting : settings) RETURN_IF_ERROR(SetOption(*config, setting));
  rd_kafka_conf_set_log_cb(config.get(), PrintLogLine);
  return config;
}

StatusOr<KafkaConsumer> CreateConsumer(KafkaConfig config) {
  ErrorText text{};
  KafkaConsumer consumer(rd_kafka_new(RD_KAFKA_CONSUMER, config.get(), text.data(), text.size()));
  if (!consumer) {
    return MakeError(StatusCode::kInvalidArgument, "cannot create the Kafka consumer: {}",
                     text.data());
  }
  std::ignore = config.release();  // The consumer owns it.
  rd_kafka_poll_set_consumer(consumer.get());
  return consumer;
}

// The reader of KafkaCommitter. The group's member logs the state of the same brokers.
StatusOr<KafkaConsumer> CreateReader(const rd_kafka_conf_t& member_config) {
  KafkaConfig config(rd_kafka_conf_dup(&member_config));
  const std::vector<Setting> settings = {{"auto.offset.reset", "earliest"},
                                         {"enable.partition.eof", "true"},
                                         {"fetch.min.bytes", "1"},
                                         {"fetch.wait.max.ms", "100"},
                                         {"log_level", "0"}};
  for (const Setting& setting : settings) RETURN_IF_ERROR(SetOption(*config, setting));
  return CreateConsumer(std::move(config));
}

// After any other error the library may skip records, as it does those with a wrong checksum.
bool IsTransientError(rd_kafka_resp_err_t error) {
  constexpr std::array kErrors = {RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART,
                                  RD_KAFKA_RESP_ERR_LEADER_NOT_AVAILABLE,
                                  RD_KAFKA_RESP_ERR_REQUEST_TIMED_OUT,
                                  RD_KAFKA_RESP_ERR_COORDINATOR_LOAD_IN_PROGRESS,
                                  RD_KAFKA_RESP_ERR_COORDINATOR_NOT_AVAILABLE,
                                  RD_KAFKA_RESP_ERR_NOT_COORDINATOR,
                                  RD_KAFKA_RESP_ERR__UNKNOWN_PARTITION,
                                  RD_KAFKA_RESP_ERR__MAX_POLL_EXCEEDED,
                                  RD_KAFKA_RESP_ERR__PARTITION_EOF,
                                  RD_KAFKA_RESP_ERR__TRANSPORT,
                                  RD_KAFKA_RESP_ERR__TIMED_OUT,
                                  RD_KAFKA_RESP_ERR__ALL_BROKERS_DOWN};
  return std::ranges::count(kErrors, error) > 0;
}

// Whether text is one line that has no second value. A false negative only costs time.
bool IsSingleObjectLine(std::string_view text) {
  if (!text.starts_with('{') || text.size() > kMaxEventSize ||
      FindAnyByte<4>(text, 0, '\n', '\r') != text.size()) {
    return false;
  }
  for (size_t end = text.find('}'); end < text.size() - 1; end = text.find('}', end + 1)) {
    const char next_byte = text[text.find_first_not_of(" \t", end + 1)];
    if (next_byte == '{' || next_byte == '[') return false;
  }
  return true;
}

Status SubscribeToTopic(rd_kafka_t& consumer, const std::string& topic) {
  const KafkaPartitionList topics(rd_kafka_topic_partition_list_new(1));
  rd_kafka_topic_partition_list_add(topics.get(), topic.c_str(), RD_KAFKA_PARTITION_UA);
  const rd_kafka_resp_err_t error = rd_kafka_subscribe(&consumer, topics.get());
  if (error == RD_KAFKA_RESP_ERR_NO_ERROR) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "cannot subscribe to topic {}: {}", topic,
                   rd_kafka_err2str(error));
}

// Returns the JSON values in text, each as one line.
StatusOr<std::vector<std::string>> SplitValues(std::string_view text) {
  std::vector<std::string> lines;
  RecordReader reader(BatchFormat::kJson, ContentEncoding::kIdentity, /*max_window_size=*/0);
  for (Record record;;) {
    ASSIGN_OR_RETURN(const bool has_record, reader.ReadRecord(record));
    if (!has_record) {
      if (reader.IsAtEnd()) return lines;
      reader.DecodeInput(text, /*is_last=*/true);
      continue;
    }
    if (record.text.empty()) return record.MakeSizeError();
    if (!record.text.starts_with('{')) {
      return MakeError(StatusCode::kInvalidArgument, "expected a JSON object, got {}",
                       TruncateText(record.text));
    }
    // Like a line end, a tab is white space between tokens and invalid within a string.
    std::ranges::replace_if(
        lines.emplace_back(record.text), [](char byte) { return byte == '\n' || byte == '\r'; },
        '\t');
  }
}

class KafkaStream final : public BatchStream {
 public:
  KafkaStream(KafkaConsumer consumer, KafkaConsumer reader, const KafkaOptions& options,
              size_t max_event_count)
      : consumer_(std::move(consumer)),
        topic_(options.topic),
        committer_(std::make_unique<KafkaCommitter>(*consumer_, std::move(reader), topic_,
                                                    !options.is_dry_run)),
        max_event_count_(max_event_count) {}
  ~KafkaStream() override {
    if (next_poll_.valid()) next_poll_.wait();
    unchecked_message_.reset();
    // The last commit waits for the broker without a limit, and its loss only repeats records.
    std::packaged_task<void()> close_consumer(
        [consumer = std::move(consumer_), committer = std::move(committer_)]() mutable {
          committer.reset();
          rd_kafka_consumer_close(consumer.get());
          consumer.reset();
        });
    const std::future<void> completion = close_consumer.get_future();
    std::thread(std::move(close_consumer)).detach();
    completion.wait_for(kCloseTimeout);
  }

  StatusOr<InputBatch> ReadBatch() override {
    if (batches_.empty()) {
      RETURN_IF_ERROR(error_);
      PollResult result = next_poll_.valid() ? next_poll_.get() : PollBatches();
      batches_ = std::move(result.batches);
      error_ = std::move(result.status);
      for (std::string& description : result.gaps) AddGap(std::move(description));
      if (!result.records.empty()) {
        offsets_.AddPosition(batch_index_ + batches_.size() - 1, std::move(result.records));
      }
      // Polling costs as much as the caller's work on a batch, so they overlap.
      if (error_.ok())
        next_poll_ = std::async(std::launch::async, [this] { return PollBatches(); });
    }
    InputBatch batch = std::move(batches_.front());
    batches_.pop_front();
    ++batch_index_;
    return batch;
  }

  bool CanReleaseBatches(uint64_t end_index) const override {
    return offsets_.HasPositionBefore(end_index);
  }

  Status ReleaseBatches(uint64_t end_index) override {
    while (CanReleaseBatches(end_index))
      committer_->AddStoredRecords(offsets_.TakeOldestPosition());
    return OkStatus();
  }

  uint64_t GetReadByteCount() const override { return read_size_; }

 private:
  struct PollResult {
    std::deque<InputBatch> batches;  // Each invalid record alone, and then the valid ones.
    RecordDigests records;
    std::vector<std::string> gaps;
    Status status;
  };

  PollResult PollBatches() {
    PollResult result;
    const auto deadline = steady_clock::now() + kMaxBatchDelay;
    InputBatch batch;
    batch.body.reserve(last_body_size_ + last_body_size_ / 8);
    for (size_t count = 0; count < max_event_count_ && !IsBatchFull(batch) &&
                           result.batches.size() < kMaxInvalidRecordCount;) {
      KafkaMessage message = std::move(unchecked_message_);
      if (!message) message.reset(rd_kafka_consumer_poll(consumer_.get(), 0));
      if (!message && steady_clock::now() < deadline) {
        message.reset(rd_kafka_consumer_poll(
            consumer_.get(), count == 0 ? int(kMaxBatchDelay.count()) : kLingerTimeoutMs));
      }
      if (!message) break;
      if (message->err != RD_KAFKA_RESP_ERR_NO_ERROR) {
        result.status = HandleError(*message);
        break;
      }
      if (!CheckForGap(*message, result.gaps)) {
        unchecked_message_ = std::move(message);
        std::this_thread::sleep_until(deadline);
        break;
      }
      ++count;
      AppendRecord(*message, batch, result.batches);
      result.records[message->partition].push_back(ComputeRecordDigest(*message));
    }
    if (!unchecked_message_) UpdateNextOffsets();
    last_body_size_ = batch.body.size();
    result.batches.push_back(std::move(batch));
    return result;
  }

  bool IsBatchFull(const InputBatch& batch) const {
    return batch.positions.GetRecordCount() >= max_event_count_ ||
           batch.body.size() >= kTargetBatchBytes;
  }

  // As of the last fetch. If the broker has not stated it, any offset may have been deleted.
  int64_t GetFirstOffset(int32_t partition) const {
    int64_t first_offset = RD_KAFKA_OFFSET_INVALID;
    int64_t end_offset = 0;
    rd_kafka_get_watermark_offsets(consumer_.get(), topic_.c_str(), partition, &first_offset,
                                   &end_offset);
    return first_offset < 0 ? INT64_MAX : first_offset;
  }

  // The library continues at another offset if the broker has deleted the next one. Compaction and
  // transactions leave holes too, but not below the partition's first offset. Returns false while
  // the group's committed offset is unavailable.
  bool CheckForGap(const rd_kafka_message_t& message, std::vector<std::string>& gaps) {
    int64_t& next_offset = next_offsets_.try_emplace(message.partition, -1).first->second;
    const int64_t first_offset =
        message.offset > next_offset ? GetFirstOffset(message.partition) : 0;
    if (first_offset > 0 && first_offset > next_offset) {
      // Another member, or an earlier command, may have consumed the records since next_offset.
      const KafkaPartitionList partitions(rd_kafka_topic_partition_list_new(1));
      const rd_kafka_topic_partition_t& committed =
          *rd_kafka_topic_partition_list_add(partitions.get(), topic_.c_str(), message.partition);
      if (rd_kafka_committed(consumer_.get(), partitions.get(), kOffsetFetchTimeoutMs) !=
              RD_KAFKA_RESP_ERR_NO_ERROR ||
          committed.err != RD_KAFKA_RESP_ERR_NO_ERROR) {
        return false;
      }
      next_offset = std::max(next_offset, committed.offset);
      if (next_offset >= 0 && next_offset < std::min(first_offset, message.offset)) {
        gaps.push_back(
            fmt::format("{}: partition {}: Kafka has deleted the offsets {} to {} unread", topic_,
                        message.partition, next_offset, message.offset - 1));
      }
    }
    next_offset = message.offset + 1;
    return true;
  }

  // The library's positions also pass the markers of transactions, which it does not return.
  void UpdateNextOffsets() {
    const KafkaPartitionList partitions(
        rd_kafka_topic_partition_list_new(int(next_offsets_.size())));
    for (const auto& [partition, offset] : next_offsets_) {
      rd_kafka_topic_partition_list_add(partitions.get(), topic_.c_str(), partition);
    }
    rd_kafka_position(consumer_.get(), partitions.get());
    for (const rd_kafka_topic_partition_t& entry : std::span(partitions->elems, partitions->cnt)) {
      int64_t& next_offset = next_offsets_[entry.partition];
      if (GetFirstOffset(entry.partition) <= next_offset) {
        next_offset = std::max(next_offset, entry.offset);
      }
    }
  }

  Status HandleError(const rd_kafka_message_t& message) {
    const std::string text = fmt::format("topic {}: {}", topic_, rd_kafka_message_errstr(&message));
    if (!IsTransientError(message.err)) return absl::FailedPreconditionError(text);
    PrintDiagnostic("kafka: " + EscapeText(text));
    // After it has failed to fetch the committed offsets, the library keeps the partitions and
    // never starts them. That error has no topic.
    const bool has_other_cause = message.rkt != nullptr ||
                                 message.err == RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART ||
                                 message.err == RD_KAFKA_RESP_ERR__MAX_POLL_EXCEEDED;
    if (has_other_cause) return OkStatus();
    rd_kafka_unsubscribe(consumer_.get());
    return SubscribeToTopic(*consumer_, topic_);
  }

  void AppendRecord(const rd_kafka_message_t& message, InputBatch& batch,
                    std::deque<InputBatch>& invalid_records) {
    read_size_ += message.len;
    EventOrigin origin{.line = uint64_t(message.offset), .partition = message.partition};
    const std::string_view value(static_cast<const char*>(message.payload), message.len);
    const std::string_view text = TrimTrailingWhitespace(value);
    if (IsSingleObjectLine(text)) return batch.AppendLine(text, origin);
    if (text.empty()) return;  // A tombstone.
    const StatusOr<std::vector<std::string>> lines = SplitValues(text);
    if (!lines.ok()) {
      invalid_records.emplace_back(InputBatch{.event_error = lines.status()})
          .AppendLine(value, origin);
      return;
    }
    for (size_t index = 0; index < lines->size(); ++index) {
      if (lines->size() > 1) origin.array_index = index;
      batch.AppendLine((*lines)[index], origin);
    }
  }

  static constexpr size_t kMaxInvalidRecordCount = 100;

  KafkaConsumer consumer_;
  std::string topic_;
  std::unique_ptr<KafkaCommitter> committer_;
  size_t max_event_count_;
  std::deque<InputBatch> batches_;  // Polled, and not yet returned.
  Status error_;                    // Follows batches_.
  ResumeQueue<RecordDigests> offsets_;
  Offsets next_offsets_;            // After the last polled record, or -1.
  KafkaMessage unchecked_message_;  // It has been polled, and CheckForGap has failed.
  size_t last_body_size_ = 0;
  std::atomic<uint64_t> read_size_ = 0;
  std::future<PollResult> next_poll_;
};

}  // namespace

StatusOr<std::unique_ptr<BatchStream>> OpenKafkaStream(const KafkaOptions& options,
                                                       size_t max_event_count) {
  // The library would read it as a pattern, and offsets are stored by the topic's name.
  if (options.topic.starts_with('^')) {
    return MakeError(StatusCode::kInvalidArgument, "--topic {} is a pattern; expected one name",
                     options.topic);
  }
  ASSIGN_OR_RETURN(KafkaConfig config, BuildConfig(options));
  ASSIGN_OR_RETURN(KafkaConsumer reader, CreateReader(*config));
  ASSIGN_OR_RETURN(KafkaConsumer consumer, CreateConsumer(std::move(config)));
  RETURN_IF_ERROR(SubscribeToTopic(*consumer, options.topic));
  return std::make_unique<KafkaStream>(std::move(consumer), std::move(reader), options,
                                       max_event_count);
}

}  // namespace waybill
