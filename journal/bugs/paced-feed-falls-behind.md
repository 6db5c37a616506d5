# A paced consumer fell behind for good

- **Found:** An independent model tester, as a regression against release 4.0.
- **Symptom:** On a busy machine with an ack p50 of 13 ms, a mirror of 60,000 events a second was 25 s behind after 25 s. Release 4.0 was 1 s behind.
- **Cause:** The feed's pauses had a fixed floor of about five pages a second for each node.
- **Fix:** `FeedRateFloor` starts the pages of a consumer that is behind at [1.5 times the write rate](../background-work.md#the-feed) of its hash range, whatever the pauses.
- **Test:** `BackgroundWorkTest.ConsumerKeepsUpWithTheWrites`.
- **Cost:** Consumers that catch up take that much CPU time from the writes. A node without a replica keeps the fixed floor.
