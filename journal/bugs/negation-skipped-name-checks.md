# Under `ne`, an invalid name or time matched every event

Found by an independent model tester.

- **Symptom.** `{"day": {"ne": "2026-03-05"}}` returned the events that it was meant to exclude. Names within `match` were never checked.
- **Cause.** Names were checked only after an empty result. `Event_Time` also parsed its bounds by other rules than `event_time`.
- **Fix.** One walk lists every use of a name. Each suspect one is checked, unless the result itself shows an event with that field. Both
  spellings of the time share one conversion.
- **Cost.** A first page or an aggregate with `ne` or `null` on a name such as `date` runs one more count. For a page, that count
  first covers only the page's times.
- **Test.** `test_invalid_name_or_time_is_refused_whatever_matches`, and the two tests after it.
