# `ingest /dev/stdin` lost what its producer wrote during a stop

Found by an independent model tester.

- **Symptom.** After SIGTERM, 289 of 361 events whose write had succeeded were neither stored nor saved.
- **Cause.** The path opens the pipe again. The inherited descriptor stayed a reader, so the producer got no EPIPE.
- **Fix.** Opening a pipe replaces every inherited descriptor that reads it by `/dev/null`. A reader in another process still hides the stop.
- **Cost.** None.
- **Test.** `ClosingAPipeThatWasOpenedByItsPathDisconnectsTheProducer`.
