# `Waybill-Request-Id` accumulated over a keep-alive connection

- **Found by:** an independent model tester.
- **Symptom:** On a reused connection, a batch that nginx repeated counted as `duplicates`, and a resend without the header
  as `inserted`. 8,000 requests with an id of 15 KB took a node from 8 to 240 MiB. No release has the header.
- **Cause:** A connection reuses its `ServerRequest`. The parser did not clear `request_id`, and appended each value.
- **Fix:** It clears that field too. It already reset every other header field.
- **Test:** `HttpRequestParserTest.KeepsNoRequestIdOfThePreviousRequest`.
