# A retention's dry run and `accept-loss` counted too many events

- **Found:** An independent model tester the first; a review the second.
- **Symptom:** The dry run said 1000 to 1000 for 100 events. `salvaged_events` could exceed the events of the lost parts.
- **Cause:** The minimum included erased rows. The salvage added the rows of the best copy to those inserted from unconfirmed copies, which may be the same rows.
- **Fix:** A shard with erasures adds nothing to the minimum. The salvage reports the larger of its two lower bounds.
- **Test:** `RetentionDriverTest.ErasuresMayCoverEveryRowThatWouldExpire`, `SalvageCountsTest`.
- **Cost:** The range is wider. After an interruption `salvaged_events` remains a lower bound, and `lost_events` an upper one.
