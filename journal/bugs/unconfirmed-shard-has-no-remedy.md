# `status` did not say why a shard with two absent replicas was down

An independent model tester found it. After a restart of all coordinators, a shard of four or five replicas
with one rack down refused every request, and `status` said to wait for the running replicas.

**Cause.** [The log is confirmed](restored-log-served.md) by all replicas but one. That must stay: any two
may be the only holders of a write, since a writer waits for a second rack only up to a timeout.

**Fix.** The problem `shard_unconfirmed` names the cause, the absent nodes and the remedies. A second tester
followed the first text with one running replica, where `recover` cannot finish; it is now named only with two
(`test_status_does_not_advise_a_recovery_from_one_replica`).

**Test.** `test_status_names_the_remedies_for_a_shard_without_enough_witnesses`.
