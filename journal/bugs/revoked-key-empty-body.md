# A revoked key worked through an empty chunked body

Found by an independent model tester.

- **Symptom.** A request whose last chunk followed the revocation read events and revoked other keys.
- **Cause.** The key was checked again only if the body had bytes.
- **Fix.** It is always checked before the handler, and a stream checks it after each page is read.
- **Cost.** One more SHA-256 for a request without a body.
- **Test.** `RefusesAnEmptyChunkedBodyWhoseKeyWasRevokedMeanwhile`.
