# `"where": null` created a key that read every customer

Found by an independent model tester.

- **Symptom.** A null `from`, `to` or `dry_run` also widened an erasure.
- **Cause.** `ReadJsonBody` skipped every null member, and the default of a limit is no limit.
- **Fix.** A null member is a 400 on every route, and so is a null bound of a condition. Only `cursor` and `token` may be null, because a client has neither at first.
- **Cost.** A client that sends null for an unused member must omit it.
- **Test.** `test_null_member_selects_no_default`.
