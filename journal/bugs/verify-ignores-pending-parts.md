# `verify` succeeded while a pending part made reads fail

- **Found:** By an independent model tester, after an interrupted `accept-loss`.
- **Cause:** It counted only the live parts that a replica lacks.
- **Fix:** A pending part counts as missing and unavailable, as in `status`.
- **Test:** `test_verify_fails_while_a_part_is_pending`.
