# A continued `upgrade roll` kept an earlier build of its release

Found by an independent model tester.

- **Symptom.** If one build replaced another while the roll was halted, the finished processes kept the first, and the command exited with
  0.
- **Cause.** A process reported only its release.
- **Fix.** The roll asks each process that it has restarted for a hash of its ELF build id, and forgets the finished ones if that changes.
  The topology could not carry it, because an older coordinator drops unknown fields of a registration.
- **Cost.** One call after each restart. Builds of release 4.0 stay indistinguishable.
- **Test.** `test_continued_run_replaces_another_build_of_its_release`.
