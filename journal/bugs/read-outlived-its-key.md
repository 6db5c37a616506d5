# A revoked key received events that were saved 15 s after its revocation

Found by an independent model tester.

- **Symptom.** A waiting feed request returned them with a 200. A query could do the same for 300 s.
- **Cause.** The gateway checked the key again only for a streamed response.
- **Fix.** It checks it after the handler of every read, also before an error.
- **Cost.** One more SHA-256 of the key for each read; not measured.
- **Test.** `test_waiting_feed_request_ends_with_its_key`.
