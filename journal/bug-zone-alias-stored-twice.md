# A resend under another name of a zone is stored twice

- **Found by:** an independent model tester.
- **Symptom:** Local times sent with `Europe/Kiev`, and again with `Europe/Kyiv` after a `tzdata` update, are stored twice.
- **Cause:** The topology records the used offsets by the name of the zone.
- **Open:** No fix has been tried.
- **Test:** `test_local_time_is_stored_once_across_a_tzdata_update_under_an_alias`, expected to fail.
