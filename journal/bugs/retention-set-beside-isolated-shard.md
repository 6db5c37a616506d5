# `retention set` succeeded while a shard still returned expired events

- **Found:** By reading the manual's caveats.
- **Symptom:** With all replicas of one shard cut off from the coordinators, `set` succeeded, although their
  `bounded` reads keep the previous cutoff.
- **Cause:** `set` waited out the staleness bound, but an agreement of the replicas renews that bound.
- **Fix:** After a confirmed change, the gateway makes a `strong` read of an expired time on every shard. The
  answering replica then has the cutoff, and no agreement can omit it. This works with replicas of every release.
- **Cost:** Such a change gets a 503, although it is in effect, while any shard serves no `strong` read.
- **Not a fault:** The regular advance does not reach a shard that is cut off. Its reads follow the cutoff of their
  manifest version, as promised. A local advance would hide events that a concurrent `set off` has saved.
- **Test:** `test_set_does_not_succeed_while_a_shard_serves_expired_events`.
- **Review:** An independent model reviewer found a race by reading: a coordinator that takes over 6 s to raise the
  cutoff gives a 200 whose `cutoff` shows that. The test now repeats that request, and fails on any other 200.
