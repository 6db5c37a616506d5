# Retries stayed in a hung rack

Found by an independent model tester.

- **Symptom.** With six endpoints and one paused rack, a third of all commands failed.
- **Cause.** The fixed stride after a timeout shared a factor with the number of endpoints. The timeouts
  of a connect and of a TLS handshake did not count as timeouts.
- **Fix.** A distant and an adjacent endpoint follow in turn, and one that has just timed out comes last.
  Any failure after 4 s without a response counts as a timeout. `query` has time for three attempts.
- **Cost.** None.
- **Tests.** `LeavesAHungRackWithinThreeAttempts`, `NewRequestsAvoidAnEndpointWhoseConnectionFailedSlowly`,
  `test_query_fails_over_from_a_hung_endpoint`.
