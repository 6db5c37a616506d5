# A killed purge left erased rows in a temporary file

- **Found:** By an independent model tester.
- **Symptom:** A node was killed while it rewrote a quarantine entry. A later `erase --wait` of another shipment succeeded, but `ID.data.tmp` kept that shipment's events.
- **Cause:** The temporary file is in the quarantine's directory, and no start removed it. Listings show only `*.data`.
- **Fix:** The store removes such files when it opens. Their sources still exist.
- **Test:** `DiscardsTheUnfinishedFileOfAQuarantineEntry`.
- **Cost:** One more listing of the quarantine at a start.
