# Extra times without seconds compared by their bytes

Found by an independent model tester.

- **Symptom.** For `2026-03-05T13:18+09:00` and `2026-03-05T07:18-05:00`, `min` and `max` were swapped, and a range returned the wrong event.
- **Cause.** Queries parsed only RFC 3339, while ingest accepts further spellings. Two times of an unknown spelling compared as bytes.
- **Fix.** Queries use ingest's parser. A time in any other spelling is ordered by its date, and a query that needs more gets a 400.
- **Also.** The first fix read the window `2026-03-05 08:00-12:00` as a time at UTC-12, which another tester found. Such text is now ordered
  only where both readings agree.
- **Cost.** `min`, `max` and close ranges over text such as `2026-03-05 1:18 pm` now get a 400. A replica of 4.0 still compares ranges as bytes.
- **Test.** `test_each_spelling_of_event_time_compares_as_a_time`, `test_time_in_an_unknown_spelling_is_compared_only_by_its_date`, `ValueOrderTest`.
