# A lost reply hid the first key

Found by an independent model tester.

- **Symptom.** The retry of the first `keys create` got a 401, and the enforced key was never shown.
- **Cause.** The retry had no key, and any error discarded the generated one.
- **Fix.** After any 401 the command repeats the request with the new key, since a proxy may have made the
  retry, or the command may hold another cluster's key. If the outcome of its own attempt stays unknown, or the
  key cannot be written, it shows an admin key and fails.
- **Cost.** One more request after a 401, which is retried for 3 s.
- **Tests.** `test_first_key_is_shown_although_its_reply_is_lost`, `test_first_key_is_shown_if_its_creation_is_unconfirmed`,
  `test_first_key_is_shown_although_the_command_has_another_clusters_key`, `test_refused_creation_saves_no_key`.
