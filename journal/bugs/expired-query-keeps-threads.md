# An expired query kept its threads

- **Found:** By an independent model tester.
- **Symptom:** Sums over long arrays of numbers with large exponents blocked all other queries for 20 s
  after their timeout.
- **Cause:** A slice was at least one section, its cost ignored the values, and each value computed a
  power of ten.
- **Fix:** A scan can pause after each block, a slice also ends after 20 ms, and the powers come from a
  table.
- **Cost:** About 0.5 MB for the table, at its first use.
- **Test:** `SliceEndsAfterTheBlockInWhichItsTimeEnds`.
