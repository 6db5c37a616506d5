# A stopping node waited for its workers without a limit

- **Found by:** an independent model tester.
- **Symptom:** It exited 20 s late during a large merge, and ignored a second signal.
- **Cause:** The thread pool's destructor joined the workers after the event loop, which handles
  signals, had ended.
- **Fix:** If a job remains 0.5 s after the graceful stop, the process exits without destructors.
- **Tests:** `test_follower_with_a_hung_merge_is_reported_and_stops_on_a_signal`.
