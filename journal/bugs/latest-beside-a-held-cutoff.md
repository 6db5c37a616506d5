# `latest` followed a fast clock while the cutoff was held

- **Found:** By an independent model tester, under release 2 coordinators with retention on.
- **Symptom:** The only upgraded node, whose clock was fast, returned an event 200 days ahead.
- **Cause:** A node compares its clock with an older appender's through a dry run of a retention change. While upgraded
  nodes hold the cutoff, that run reveals only the held time, which is no clock.
- **Tried:** Taking the held time for a clock. With right clocks, `latest` then got a 503 in every rolling upgrade, so that
  was undone.
- **Fix:** The cluster status of releases 1 and 2 carries the appender's own clock. A node compares its clock with that
  one until a dry run reveals a time.
- **Cost:** One status request after a start, and one every 10 s during a conflict. Beside a held cutoff, `latest` without
  `to` also gets a 503 if only the appender's clock is wrong, as it does under an upgraded appender.
- **Tests:** `test_latest_ignores_a_fast_clock_while_the_cutoff_is_held`,
  `test_held_cutoff_is_no_conflict_between_right_clocks`.
