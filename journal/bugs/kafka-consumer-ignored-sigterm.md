# `ingest --kafka` did not exit while its broker hung

Found by an independent model tester.

- **Symptom.** It still ran 30 s after SIGTERM, without its summary.
- **Cause.** `rd_kafka_consumer_close` waits for the last commit without a limit.
- **Fix.** The command waits 5 s for it.
- **Cost.** Records after the last commit are sent again.
- **Test.** `test_signal_ends_the_command_while_its_broker_hangs`.
