# An erasure that got a 503 commits when a partition heals (open)

- **Found:** By an independent model tester, in the last check of a recorded history.
- **Symptom:** An event in the erased range was acknowledged after the refusal, and disappeared up to 27 s after the erasure was sent, in 6 of 6 runs.
- **Cause, by reading:** `Peer::CloseConnection` closes a silent connection gracefully, so TCP keeps retransmitting the request, whose deadline counts from its arrival.
- **Open:** No fix was tried: it was found after the last risky change. A reset on close would shorten the window to about 2 s. The guarantees allow a failed request to be saved later.
- **Test:** `test_refused_erasure_does_not_commit_after_a_partition` is expected to fail.
