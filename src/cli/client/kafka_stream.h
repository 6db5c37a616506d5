// The records of a Kafka topic, as a member of a consumer group.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cli/client/batch_stream.h"

namespace waybill {

struct KafkaOptions {
  std::string brokers;  // Empty if the input is no topic.
  std::string topic;
  std::string group;
  std::string settings_path;          // Of a file with such lines as settings has.
  std::vector<std::string> settings;  // Each is KEY=VALUE, for librdkafka.
  bool is_dry_run = false;            // It commits no offset of an empty partition either.
};

// A record's value is JSON: objects, or arrays of them. The group's offset passes a record only
// after ReleaseBatches, and the last offsets are committed when the stream is destroyed.
StatusOr<std::unique_ptr<BatchStream>> OpenKafkaStream(const KafkaOptions& options,
                                                       size_t max_event_count);

}  // namespace waybill
