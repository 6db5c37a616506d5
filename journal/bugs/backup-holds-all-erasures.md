# A backup held all erasures of a shard in memory

Found by an independent model tester.

- **Symptom.** 3 million retractions took a node from 254 to 1,281 MiB during a backup. The step was one job, with a timeout of 60 s.
- **Cause.** It concatenated the rows, and built a hash map and all new records before it published one. A restore did likewise.
- **Fix.** Both work on slices of the hash range with about 16 MiB of erasures, one job each. The same run now peaks at 309 MiB, and takes 16 s instead of 15.
  A restore still keeps the set that filters its events, at about 50 bytes for each erasure.
- **Cost.** A slice that proves too large is read again at half its width. A record that spans several slices is read for each.
- **Test.** `SlicesAreSmallAndHaveEachErasureOnce`.
