# Saved input meant something else than the input

Found by independent model testers.

- **Symptom.** The spool file of a killed `retract -`, ingested as the manual said, stored the events that it was to remove. The
  spool file and the unsent file of a pipe with `"12,5"` and later `1.250` had lost the first row, so 1,250 kg was stored as 1.25.
- **Cause.** A saved file had neither its command nor the row that made a later one ambiguous.
- **Fix.** A retraction's files are `waybill-retract-*`, which `ingest` refuses. The spool, unsent and unparsed files repeat the first
  row with a decimal comma, which is a duplicate there.
- **Cost.** The new names. A spool file of `retract` 4.0 still has the old one.
- **Test.** `test_files_of_a_retraction_are_not_ingested`, `FileKeepsTheRowThatShowsADecimalComma`, `RepeatsTheRowThatShowsADecimalComma`.
