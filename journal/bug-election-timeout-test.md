# The test of the election timeout asserted the speed of the machine

`test_slow_syncs_lengthen_the_election_timeout_while_they_last` failed on busy machines, in its wait for the normal timeout.

- **Cause.** A launcher resets the timeout after 10 s of commits under 50 ms, and slow intervals subtract fourfold. With slow
  commits for over a fifth of the time, it rightly keeps the longer timeout.
- **Fix.** The test measures the commits itself, and counts its 120 s as a launcher counts fast time. Only the reset passes.
  If commits stay slow for 240 s, it checks the history and ends as an expected failure. As root it runs in a tmpfs, so that
  only the injected delay slows the syncs.
- **Check.** Independent model testers proposed this count. They would fail the test on a slow machine instead, which was not
  adopted because it asserts speed: at 55% CPU steal, one launcher had not reset after 13 minutes, even without writers.
