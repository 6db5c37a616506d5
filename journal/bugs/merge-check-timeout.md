# The check of a merge could always time out

- **Found by:** an independent model tester, by reading.
- **Symptom:** A merge whose check needed over 10 s and half a second for each MiB was repeated for
  ever.
- **Cause:** The timeout followed the compressed size, but a check decodes every row.
- **Fix:** It also grows by four times the time that the merger took to write the outputs.
- **Cost:** A checker that hangs is given up that much later.
- **Test:** `HealingTest.CheckOfASlowMergeGetsMoreTime`, with slow workers in place of very compressible
  rows.
