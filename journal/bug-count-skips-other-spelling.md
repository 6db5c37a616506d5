# `count:weight_kg` skipped text under another spelling

- **Found by:** an independent model tester.
- **Symptom:** An event with only `"Weight_KG": "12 kg"` was not counted, and matched `weight_kg: null`. So did
  `"Status": true` for `status`.
- **Cause:** `KnownFieldFallback` left a value absent if the type of the known field could not hold it.
- **Fix:** It lists those rows, and counts and conditions treat them as present. A group key has the type of the known
  field, so theirs stays `null`.
- **Ruled out:** `amount>0` omits the string `"+50"`, but no sum counts it. The manual says that only a JSON number in a
  string is a number (`test_numeric_strings_count_as_numbers`), and a sum gets a 400
  (`test_a_sum_refuses_text_that_may_be_a_number`).
- **Test:** `test_a_known_field_is_present_with_another_spelling_and_type`.
