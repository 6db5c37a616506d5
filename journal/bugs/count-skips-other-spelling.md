# `count:weight_kg` skipped text under another spelling

- **Found by:** an independent model tester.
- **Symptom:** An event with only `"Weight_KG": "12 kg"` was not counted, and matched `weight_kg: null`. So did
  `"Status": true` for `status`.
- **Cause:** `KnownFieldFallback` left a value absent if the type of the known field could not hold it.
- **Fix:** It lists those rows, and counts and conditions treat them as present. A group key has the type of the known
  field, so theirs stays `null`.
- **Test:** `test_a_known_field_is_present_with_another_spelling_and_type`.
