# Audit lines were suppressed

Found by an independent model tester.

- **Symptom.** One key's 400 refusals hid another's, and `log_level = "warning"` turned the audit log off.
- **Cause.** Refusals shared one rate limit, and the level applied to every line.
- **Fix.** Refusals are audit lines, to which neither applies.
- **Cost.** A key without a role can fill the log as one with it can, but needs a connection for each line.
- **Tests.** `test_every_refusal_is_in_the_audit_log`, `LogLevelDoesNotApplyToAuditLines`.
