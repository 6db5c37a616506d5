# Empty etcd members wait for a replaced host without naming `members`

**Status.** Fixed: the launcher's warning names the setting. Its test passes.

- **Found by:** an independent model tester.
- **Symptom:** After a `coordinator replace` and the loss of every etcd directory, the members whose `members` still listed
  the removed host asked for its start. With TLS, `recover` exited with "missing selected ALPN property". Neither message
  names `members`. Nothing was lost, and `recover` succeeds with an updated setting.
- **Cause:** If no directory has a membership, `ListAbsentPeers` requires every configured peer, and `DescribeAbsenceRemedy`
  returns no remedy.
- **Tried:** No change of the messages, for lack of time. Step 1 of the manual's procedure names `members`.
- **Test:** `test_empty_member_that_waits_for_a_replaced_host_names_the_setting` checks the launcher's warning, and was expected
  to fail.
