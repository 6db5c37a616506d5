# The Python client stored "NaT", and rounded the numbers that it read

Found by an independent model tester.

- **Symptom.** Writing an event that it had read stored a second one. One NaN failed a call despite `on_invalid="report"`.
- **Cause.** `NaT` is a `datetime`, and responses were parsed as floats.
- **Fix.** In an event, NaN, NaT and NA are null, and another value without a JSON form is rejected by its index. One decoder returns a subclass of `float` that keeps the text where a float would change the value. The first fix returned a `Decimal`, and a tester showed that sums of ordinary floats then broke `* 1.5` and `json.dumps` on some data.
- **Cost.** A Python call for each number that is read. Once a process has read such a number, each write searches its events for one.
- **Test.** `test_numbers_are_read_exactly`, `test_missing_value_is_absent_and_an_unknown_one_is_rejected`.
