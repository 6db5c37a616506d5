# `--where` misread some conditions

- **Found:** By an independent model tester.
- **Symptom:** `ref=53e1234567890` failed. `x=>1`, `x>=0,5` and two flags with values of one field gave a
  wrong result with exit code 0.
- **Cause:** The value was also sent as a number that no event can have. The others were valid as
  strings, or were joined into one list.
- **Fix:** Such a number is omitted, and the other three forms are refused.
- **Cost:** Scripts with those forms fail; the changelog has their replacements.
- **Test:** `WhereFlagTest`.
- **Two conditions in one flag.** A later tester's `price>=10,price<20` and `price>'10'` were sent as string bounds. A bound with an
  operator or a leading quote is now refused (`RefusesABoundWithAnOperatorOrQuotes`).
