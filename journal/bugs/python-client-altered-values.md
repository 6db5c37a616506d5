# The Python client stored "NaT", and rounded the numbers that it read

Found by an independent model tester.

- **Symptom.** Writing an event that it had read stored a second one. One NaN failed a call despite `on_invalid="report"`.
- **Cause.** `NaT` is a `datetime`, and responses were parsed as floats.
- **Fix.** In an event, NaN, NaT and NA are null, and another value without a JSON form is rejected by its index. One decoder returns a `Decimal` where a float would change the value.
- **Cost.** A Python call for each number that is read.
- **Test.** `test_numbers_are_read_exactly`, `test_missing_value_is_absent_and_an_unknown_one_is_rejected`.
