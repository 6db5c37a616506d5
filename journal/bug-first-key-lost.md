# A lost reply hid the first key

Found by an independent model tester.

- **Symptom.** The retry of the first `keys create` got a 401, and the enforced key was never shown.
- **Cause.** The retry had no key, and any error discarded the generated one.
- **Fix.** After an unconfirmed attempt the command repeats the request with the new key. If the outcome
  stays unknown, it shows the key and fails.
- **Cost.** None.
- **Tests.** `test_first_key_is_shown_although_its_reply_is_lost`, `test_first_key_is_shown_if_its_creation_is_unconfirmed`.
