# `mirror` exited if one target node's clock was a day behind

Found by an independent model tester.

- **Symptom.** The node refused an erasure as too far in the future, with a final 400.
- **Cause.** It compared `to` only with its own clock.
- **Fix.** Before it refuses, it asks for the time of the majority.
- **Cost.** None.
- **Test.** `test_erasure_is_checked_against_the_time_of_the_cluster`.
