# Records that replace a truncated end of a Kafka log are skipped

Found by an independent model tester, with a proxy before librdkafka's mock cluster. Open.

- **Symptom.** A log of 1,000 consumed records returned to 600 and got 1,000 new ones. 400 were never stored, with no message.
- **Cause.** The position is an offset alone. It takes a loss in Kafka: an unclean leader election, or a power loss of all replicas.
- **Options, none built.** Leader epochs need librdkafka 2.1, and Debian 12 has 2.0.2. A digest of the last record in the offset's metadata would cover
  a restart, but not a consumer that is running, because the library reconnects unnoticed.
- **Test.** `test_records_that_replace_a_truncated_log_are_stored`, an expected failure.
