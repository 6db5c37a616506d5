# A node gave up a slow `CompleteMultipartUpload`

Found by an independent model tester.

- **Symptom.** With a completion of 50 s that sent a space every 2 s, the nodes cut 8 completions, and the backup never finished.
- **Cause.** libcurl's stall timeout needs one byte a second over 10 s. S3 answers 200 at once, and then sends only white space.
- **Fix.** A completion times out after a period without any byte: 10 s before the 200, and a minute after it. It may take 15 minutes in all.
- **Cost.** A server that hangs after the 200 is noticed after a minute instead of 10 s.
- **Test.** `test_node_waits_for_a_slow_multipart_completion`.
