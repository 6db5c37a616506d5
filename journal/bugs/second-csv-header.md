# Rows after a second CSV header filled the wrong fields

Found by an independent model tester.

- **Symptom.** With a renamed required column, or in Windows-1252, the header was one rejected row.
- **Cause.** Only a valid header counted as one.
- **Fix.** A row without a time is a header if it has two column names, or one and no digit. A header
  that shares no name with the first cannot be told from an invalid event.
- **Cost.** An invalid event with two column names as values ends the input.
- **Test.** `SecondHeaderWithoutTheRequiredNamesEndsTheInput`.
