# A full target blocked its move and its own replacement

- **Found:** By an independent model tester, in the fix of `bug-move-waits-for-full-disk.md`.
- **Symptom:** A move never ended if its promoted target filled up and restarted. If the source was down or also
  full, `node replace` of the target waited for that move, which waited for the target.
- **Cause:** Only a caught-up target was given up, and a full one cannot catch up after a restart. Without a usable
  source neither replica can be released, and the move kept its claim on both nodes.
- **Fix:** A full replica that lacks parts is given up whether or not it is caught up. If the source is no better, the
  move ends with both replicas once the target is drained, as beside lost nodes. The replacement then removes its
  source after the target's successor is ready. A rollback between two full or lost nodes ends in the same way.
- **Tests:** `PromotedMoveTest`.
