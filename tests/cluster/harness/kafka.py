"""librdkafka's mock cluster, which speaks Kafka's protocol on a loopback port.

It creates a topic with four partitions at its first use, and keeps about 5 MiB of each.
"""

import contextlib
import ctypes

import confluent_kafka

from harness.waiting import TIMEOUT_SECONDS

PARTITION_COUNT = 4
TOPIC = "scans"
GROUP = "waybill"
# The mock cluster waits for the session timeout, less a second, in each later rebalance.
SESSION_OPTIONS = ("session.timeout.ms=6000", "heartbeat.interval.ms=500")


class MockKafka:
    def __init__(self):
        # confluent_kafka has no access to the mock's faults.
        self.library = library = ctypes.CDLL("librdkafka.so.1")
        library.rd_kafka_new.restype = library.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
        library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
        self.handle = ctypes.c_void_p(library.rd_kafka_new(0, None, None, ctypes.c_size_t(0)))
        self.cluster = ctypes.c_void_p(library.rd_kafka_mock_cluster_new(self.handle, 1))
        self.address = library.rd_kafka_mock_cluster_bootstraps(self.cluster).decode()
        self.producer = confluent_kafka.Producer(
            {"bootstrap.servers": self.address, "compression.type": "zstd", "linger.ms": 50}
        )
        self.producer.list_topics(TOPIC, TIMEOUT_SECONDS)
        self.observer = confluent_kafka.Consumer(
            {"bootstrap.servers": self.address, "group.id": GROUP, "enable.auto.commit": False}
        )
        options = (f"--kafka-option={option}" for option in SESSION_OPTIONS)
        self.flags = ("--kafka", self.address, "--topic", TOPIC, "--group", GROUP, *options)

    def produce_records(self, values, partition=None):
        """Without a partition, use each in turn."""
        for index, value in enumerate(values):
            selected_partition = index % PARTITION_COUNT if partition is None else partition
            self.producer.produce(TOPIC, value, partition=selected_partition)
            if index % 50_000 == 49_999:
                self.producer.flush(TIMEOUT_SECONDS)
        assert self.producer.flush(TIMEOUT_SECONDS) == 0

    def fail_next_request(self, api_key, error_code):
        arguments = ctypes.c_int16(api_key), ctypes.c_size_t(1), (ctypes.c_int * 1)(error_code)
        self.library.rd_kafka_mock_push_request_errors_array(self.cluster, *arguments)

    def delay_responses(self, delay_ms):
        self.library.rd_kafka_mock_broker_set_rtt(self.cluster, 1, delay_ms)

    def count_committed_records(self):
        partitions = [confluent_kafka.TopicPartition(TOPIC, n) for n in range(PARTITION_COUNT)]
        committed = self.observer.committed(partitions, TIMEOUT_SECONDS)
        return sum(max(partition.offset, 0) for partition in committed)


@contextlib.contextmanager
def start_mock_kafka():
    kafka = MockKafka()
    try:
        yield kafka
    finally:
        kafka.observer.close()
        del kafka.observer, kafka.producer
        kafka.library.rd_kafka_mock_cluster_destroy(kafka.cluster)
        kafka.library.rd_kafka_destroy(kafka.handle)
