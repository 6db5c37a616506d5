# `accept-loss` fails for one half of a split

**Status.** Fixed with [pending parts](../pending-parts.md). Its test passes.

- **Found by:** an independent model tester.
- **Symptom:** After a split of a shard with a lost part and a restart of its nodes, it removed the part, waited 30 s and
  exited with 1. Readable merge inputs were salvaged only by a repetition after the other half's `accept-loss`.
- **Cause:** By reading, `CountRetainedCopies` counts the parts that the retired shard keeps for the other half.
- **Left in release 3:** No fix was tried, for lack of time.
- **Test:** `test_accept_loss_succeeds_for_one_half_of_a_split_after_a_restart`, then expected to fail.
