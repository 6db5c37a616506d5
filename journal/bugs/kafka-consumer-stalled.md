# A Kafka consumer stalled, or stopped at one record for good

Found by an independent model tester.

- **Symptom.** It consumed nothing after one NOT_COORDINATOR reply to OffsetFetch. A record with 10,500 invalid events ended it at each start, and objects on one line were rejected.
- **Cause.** librdkafka reports that reply and never starts the partitions. A record could exceed `--batch-size`, and a node reports 10,000 invalid events. Any single line passed as one event.
- **Fix.** The consumer subscribes again after such an error. A batch is split to `--batch-size`. A line with a second value is split.
- **Cost.** A rebalance after such an error, and one more scan of each record for `}`.
- **Test.** `test_ingest_kafka.py`.
