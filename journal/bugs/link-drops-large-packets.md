# `safe-to-stop` counted on a link that dropped large packets

- **Found:** By an independent model tester.
- **Symptom:** The stop was approved, and the two remaining replicas could not exchange a part.
- **Cause:** The calls that test a link were small, and succeeded after each reconnection.
- **Fix:** Those to another replica carry 9 KiB of padding, more than a jumbo frame. Older releases skip the field.
  Both ends call, so both directions are tested once both are upgraded.
  Only the first call, one every 5 s and those after a failure are padded.
- **Second cause:** An idle link's fault shows in `status` only after up to 8 s, and a stop was approved meanwhile. Before
  an approval, the remaining replicas now call each other with padding. Older releases make no such call.
- **Cost:** 9 KiB to each peer every 5 s, and another round of calls for an approval.
- **Tests:** `test_stop_does_not_count_on_a_link_that_drops_large_packets`,
  `test_stop_does_not_count_on_a_link_that_has_just_failed`.
