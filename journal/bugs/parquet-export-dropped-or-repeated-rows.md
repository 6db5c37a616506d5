# `export_parquet` dropped rows, repeated one, or raised

Found by an independent model tester.

- **Symptom.** A limited key got 1 of 5 rows. A progress tab within a line raised, or repeated the row after a resumption. The year 0000 raised.
- **Cause.** It took lines for unique, removed only leading tabs, and used `datetime`'s range.
- **Fix.** It removes every tab, and after a resumption drops each line as often as it has received it. The year 0000 is shifted by 400 years.
- **Cost.** None.
- **Test.** `test_client_parity.py`, `test_year_zero_has_a_parquet_time`.
