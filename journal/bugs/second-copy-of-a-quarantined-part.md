# A restart kept a second copy of a quarantined part

- **Found:** By simulator seed 203366, which later changes of timing made pass.
- **Symptom:** A node restarted just after it had quarantined an uncommitted part, and then kept a file of it.
- **Cause:** Its segment still had the record. The start took it for an undecided part, which only the shard's next insert decides, and none came.
- **Fix:** A part that has a decided entry goes to the quarantine again, which adds no entry. So no confirmation repeats its erasures either.
- **Test:** `UncommittedPartTest`.
- **Cost:** A listing of the quarantine's directory for each such part.
