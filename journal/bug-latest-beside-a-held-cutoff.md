# `latest` follows a fast clock while the cutoff is held (open)

- **Found:** By an independent model tester, under release 2 coordinators with retention on.
- **Symptom:** The only upgraded node, whose clock was fast, returned an event 200 days ahead.
- **Cause:** A node compares its clock with an older appender's through a dry run of a retention change. While upgraded
  nodes hold the cutoff, that run reveals only the held time, which is no clock.
- **Tried:** Taking the held time for a clock. With right clocks, `latest` then got a 503 in every rolling upgrade, so that
  was undone. Not tried: repeating the dry run after the first survey, which would end only the 10 s after a start.
- **Test:** `test_latest_ignores_a_fast_clock_while_the_cutoff_is_held` is expected to fail. It passes without retention.
