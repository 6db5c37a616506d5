# An invalid first line selected the encoding of a whole batch

Found by an independent model tester.

- **Symptom.** `ingest` exited with 0 without 3,000 valid lines that followed a UTF-16 byte order mark.
- **Cause.** The node detects the encoding of each body, and the command never compared the counts.
- **Fix.** NDJSON bodies start with two spaces, and `BatchOutcome` fails unless a response accounts for every record.
- **Cost.** Two bytes a batch.
- **Tests.** `InvalidFirstLineDoesNotSelectTheEncodingOfABatch`, `FailsIfAResponseOmitsRecords`.
