# Large pages took several times their memory budget

- **Found:** By an independent model tester.
- **Symptom:** Concurrent pages of 4 MiB took a node with a budget of 40 MiB to almost 500 MiB.
- **Cause:** The budget covered only the gateway's copy. A replica built eight pages at once, each in a
  doubling buffer, and queued up to 32 MiB for each gateway. `latest` requests grew one buffer each.
- **Fix:** A lookup that passes 1 MiB starts again in one of two slots, once its caller's connection has
  a backlog of less than 4 MiB. A large scan page waits for that too, within its query's slot. `latest`
  keeps the replies as they arrive.
- **Cost:** A large lookup reads its first 1 MiB twice, and gets a 429 after waiting a second for its
  connection. A replica still holds up to two pages for each gateway that reads slowly.
- **Test:** `test_large_pages_stay_within_the_stated_memory`.

The highest peak of any node in one run on a busy machine, in MiB. An idle node has 36.

| clients | before | after |
|---|---|---|
| 64 of timeline pages, on one gateway | 236 | 107 |
| 300 of timeline pages, on six gateways | 497 | 124 |
| 64 of scan pages | 218 | 112 |
| 32 of `latest`, 60 MB each | 435 | 185 |
