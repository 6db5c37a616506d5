# The Python client stored another field name beside a Decimal or a NaN

Found by an independent model tester.

- **Symptom.** A key of a `(str, Enum)` class was stored as `Field.STATUS`, and `True` as `True`, only in events with such a value.
- **Cause.** The encoder's fallback wrote `str(key)`, and its fast path the spelling of the `json` module.
- **Fix.** The fallback lets that module spell each key that it accepts.
- **Cost.** An event that an earlier client stored under the other name is a new event if it is resent.
- **Test.** `test_field_names_do_not_depend_on_the_values`.
