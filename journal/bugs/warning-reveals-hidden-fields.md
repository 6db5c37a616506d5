# A query's warning revealed the size of hidden fields

Found by an independent model tester.

- **Symptom.** A limited key was told "none of the 2 newest events" of 30 if a hidden field had 400 kB.
- **Cause.** The warning's sample ends at 1 MiB, and counted whole rows, as [pages once did](page-size-reveals-hidden-fields.md).
- **Fix.** The sample's request has the key's visible fields. The gateway builds no other scan with a byte limit.
- **Test.** `test_warning_does_not_depend_on_hidden_fields`.
