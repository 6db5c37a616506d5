# A limited key learned how many batches other tenants saved

Found by an independent model tester.

- **Symptom.** The error for a forged token quoted the log's index.
- **Cause.** A replica compared the token with the log. Without the text, a 200 or a 400 for each guess still gives the index by bisection. So does accepting only tokens beyond the log, because a wrong history id is refused below the index alone.
- **Fix.** For a limited key, the gateway replaces a token by a read of the newest version, so no replica sees it, of any release.
- **Cost.** Such a read asks a coordinator, or else all replicas of the shard. It no longer notices a token of a history that was rolled back.
- **Test.** `test_token_reveals_nothing_of_the_log`.
