# A batch without `Content-Length` got a 200, and nothing was stored

- **Found:** By an independent model tester.
- **Symptom:** The response had `inserted: 0`.
- **Cause:** A request with neither `Content-Length` nor `Transfer-Encoding` has an empty body, which is a valid batch.
- **Fix:** `POST /v1/events` needs one of the two headers.
- **Test:** `test_batch_without_a_body_length_is_refused`.
