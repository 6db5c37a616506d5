// Owning pointers to librdkafka's objects.
#pragma once

#include <librdkafka/rdkafka.h>

#include <memory>

namespace waybill {

template <auto kDestroy>
struct KafkaDeleter {
  void operator()(auto* object) const { kDestroy(object); }
};

using KafkaConfig = std::unique_ptr<rd_kafka_conf_t, KafkaDeleter<rd_kafka_conf_destroy>>;
using KafkaConsumer = std::unique_ptr<rd_kafka_t, KafkaDeleter<rd_kafka_destroy>>;
using KafkaMessage = std::unique_ptr<rd_kafka_message_t, KafkaDeleter<rd_kafka_message_destroy>>;
using KafkaPartitionList = std::unique_ptr<rd_kafka_topic_partition_list_t,
                                           KafkaDeleter<rd_kafka_topic_partition_list_destroy>>;

}  // namespace waybill
