# Known damage was ignored

**Symptom.** An independent model tester found that a donor dismissed the report of a corrupt
transfer, that damage during `verify` started no other verification, and that a node survived 250
failed syncs.

**Cause.** The donor checked through the page cache, which the transfer had bypassed. Any running
verification suppressed the next. Staged files and the journal were synced outside `JobRunner`.

**Fix.** A suspect part is read both ways. Only damage that a verification finds itself starts no
other. The store observes the syncs of every staged file and of the journals.

**Cost.** A suspect part is read twice.

**Test.** `DamageThatAVerificationHasPassedStartsAnother`, `SuspectPartIsAlsoReadFromTheDisk`,
`FailedSyncOfAStagedFileIsFatal`,
`test_failed_sync_of_a_journal_ends_the_process`.
