# Records that replaced a truncated end of a Kafka log were skipped

Found by an independent model tester, with a proxy before librdkafka's mock cluster.

- **Symptom.** A log of 1,000 consumed records returned to 600 and got 1,000 new ones. 400 were never stored, with no message.
- **Cause.** The position was an offset alone. It takes a loss in Kafka: an unclean leader election, or a power loss of all replicas.
- **Fix.** An offset is committed only after a second read has returned the same records, and the commit has a digest of the last one. See [kafka-truncation.md](../kafka-truncation.md).
- **Cost.** Each record is fetched twice.
- **Test.** `test_ingest_kafka_truncation.py`.
