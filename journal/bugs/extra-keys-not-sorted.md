# Extra keys were not always sorted

- **Found:** By an independent model tester.
- **Symptom:** `price (eur)` came before `price`.
- **Cause:** Rows sort the quoted text, in which a space precedes the closing quote. Row identity is
  frozen.
- **Fix:** An event with such a key is sorted again when it is rendered. Its line still ingests as a
  duplicate.
- **Cost:** One pass over the extra fields of each rendered event.
- **Test:** `EventsHaveTheirExtraKeysInByteOrder`.
