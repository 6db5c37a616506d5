# Slow syncs on a starved machine left etcd without a leader

`test_slow_syncs_lengthen_the_election_timeout_while_they_last` failed on busy machines, once without any service for 120 s.

**A wrong fix.** One failure was in the wait for the normal timeout, which a launcher rightly withholds while commits take over
50 ms. The test was made to end as an expected failure then, against the advice of independent model testers. It could
no longer fail for a missing reset on a slow machine, and the outage stayed unexplained. Its strict wait is back.

**Reproduction.** Three copies of the test on two CPUs of a machine with a load average near 140: 9 of 15 runs had no growth or no
service within 40 s. The original failure left no log, so it is only likely to have had these causes.

**Causes.** The launcher inferred failed elections from requests with timeouts of 250 ms and 1 s.

- A missed probe counted as "no quorum", and began the count again. Two runs held 17 and 21 terms in 40 to 50 s at 100 ms, and no timeout grew.
- A restarted member answers no client before its first commit, so one with a leader still counted as failing. It was killed
  4 s after an election that had succeeded, and each such restart took 10 to 20 s.

**Fix.** The launcher reads etcd's log anyway, and follows the Raft library's messages. Six terms in a row without a leader grow the timeout,
whatever the probes say; with pre-vote, a new term proves a quorum. A starting member with a leader is not failing. If a later etcd words the
messages differently, only the probes remain.

**Result.** The same 15 runs passed, at a load average near 150, each with service within 20 s of its start. The two series were not
alternated, and the load on those two CPUs was not controlled. The reset still needs commits under 50 ms, so the test fails on a machine that has none.
