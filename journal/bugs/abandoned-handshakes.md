# Handshakes of clients that had left prolonged an overload

Found by an independent model tester.

- **Symptom.** Short of CPU time, a cluster with TLS answered nothing, also for 12 s after the load had gone.
- **Cause.** A connection is not read while its handshake step is queued, so its close went unnoticed.
- **Fix.** The worker polls the socket before the key exchange, and skips it if the peer has closed.
- **Cost.** One system call for each accepted connection.
- **Test.** `SkipsTheKeyExchangeOfAClientThatHasClosed`.
