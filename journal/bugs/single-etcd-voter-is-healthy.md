# One etcd voter counted as healthy

- **Found by:** a CI failure, and an independent model tester's review.
- **Symptom:** `local up` returned on a status that listed one voter, and `safe-to-stop` then counted no
  remaining member. After a promotion, `status` lacked the new voter for up to 16 s.
- **Cause:** The problem was raised for exactly two voters. The member list was also not refreshed while
  a promotion ran, and Raft drops a second promotion without a reply. `safe-to-stop` returned cached
  obstacles without asking the processes, so its reasons depended on timing after a takeover.
- **Fix:** One or two voters are `etcd_voter_missing`. The promotion has its own task, which ends when
  the list has three voters. `safe-to-stop` always asks the processes; their answers can add to a
  refusal but never lift it.
- **Tests:** `ClusterHealthTest.SingleEtcdVoterIsNotHealthy`; `test_health.py`, with its assertions
  unchanged.
