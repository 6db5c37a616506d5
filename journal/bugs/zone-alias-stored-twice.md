# A resend under another name of a zone was stored twice

- **Found by:** an independent model tester.
- **Symptom:** Local times sent with `Europe/Kiev`, and again with `Europe/Kyiv` after a `tzdata` update, were stored
  twice.
- **Cause:** The topology records the used offsets by the name of the zone.
- **Fix:** A node compares its rules with the records of every name of the zone. It takes the links from `tzdata.zi`,
  which also has those that a distribution no longer installs, and from symbolic links. Recording a canonical name was
  rejected, because an update can change that name.
- **Test:** `test_local_time_is_stored_once_across_a_tzdata_update_under_an_alias`.
