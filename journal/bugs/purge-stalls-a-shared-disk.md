# `erase --wait` delayed writes by seconds at 48 x 3

- **Found by:** the benchmark `background_work.py`.
- **Symptom:** On one machine, a purge of 100 shipments made writes wait 0.7 to 11 s.
- **Cause:** All nodes replaced their parts and segments at the same moment, which stalled their disk.
- **Fix:** Nodes that have writes start each stage in turn. See [the trace](../maintenance-at-full-size.md#the-purge).
- **Test:** `PurgeStartTest`.
- **Cost:** Under load, a purge takes up to 200 ms longer for each node: 31 s instead of 5 at 48 x 3.
