# `erase --wait` took minutes beside an index, and never ended beside a full disk

- **Found by:** an independent model tester.
- **Symptom:** With a field index and live writes it took 85 to over 170 s. With one full disk it waited without naming
  the cause.
- **Cause:** An index pins the inputs of a merge until it has covered them, or has noticed that their output is gone,
  each after a minute. A full node cannot fetch the rewritten parts.
- **Fix:** While a purge waits, an index does both at once. A waiting node reports its full disk, and the purge then
  fails after 20 s without progress.
- **Test:** `ErasurePurgeTest.FieldIndexReleasesRetiredParts`, `test_purge_names_a_full_disk`.
- **Cost:** A few small index runs during a purge.
