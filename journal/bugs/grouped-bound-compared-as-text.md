# `--where 'value>=1 000'` returned 5 and 999

Found by an independent model tester.

- **Symptom.** The bound was compared as text, without a warning.
- **Cause.** The check for misspelled numbers knew only points and commas.
- **Fix.** It also refuses what a query regards as a localized number, and digits with underscores.
- **Cost.** Such a string bound needs the JSON form.
- **Test.** `RefusesWhatItCannotExpress`.
