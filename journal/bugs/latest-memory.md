# Concurrent latest requests had no memory bound

- **Found:** By an independent model tester.
- **Symptom:** 32 requests for 60 MB each took 2 GiB.
- **Cause:** The rows were collected over many replies without a reservation.
- **Fix:** They are charged to a budget of the node as they arrive. An aggregate result that waits for
  the check of its field names is charged too. A timeline page has one reply, and is charged in the same
  turn of the event loop.
- **Cost:** Concurrent large requests get their 429 earlier.
- **Test:** `UnfinishedLatestRequestsShareABudget`.
