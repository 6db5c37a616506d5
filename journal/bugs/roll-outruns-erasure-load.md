# A roll restarted the next replica while the previous one loaded its erasures

- **Found:** By an independent model tester.
- **Symptom:** With 3 million erasures in one shard and on a busy machine, `local upgrade` delayed writes by up to 2.2 s, against 0.13 s without erasures.
- **Cause:** A restarted replica has caught up once it has its parts, but can neither read nor write until it has read their erasures. The check before a stop counted on it.
- **Fix:** Until then it reports such a part as missing, which the check of every release refuses.
- **Measured:** With 7 million erasures, in two alternating runs of four rolls at a load average of 35 to 82: the longest write took 5.4 and 3.4 s before, and 0.08 and 0.15 s after.
- **Rejected, by reasoning:** Not to be caught up until then. The replica could not be a holder meanwhile, so writes would wait if another replica were down.
- **Test:** `test_stop_does_not_count_on_a_node_that_loads_its_erasures`.
- **Cost:** Each step of a roll waits for the load.
