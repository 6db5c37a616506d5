# A disk that hangs most of the time is not rebuilt

- **Found:** By an independent model tester.
- **Symptom:** Syncs took 12 s, except for 2 s in every 16. The node was never rebuilt, and `safe-to-stop`
  counted on it in each gap.
- **Cause:** One timely probe cleared the error, which restarted the rebuild delay.
- **Failed attempt:** After a second hang within a minute, the node reported a failed disk until its probes had
  succeeded for 30 s. Another independent model tester showed that hangs of 7 s in every 30 s then gave a false
  outage in `status`, and blocked `node replace`, because both treat `disk_error` as a current failure. It was undone.
- **Open:** The probation needs a field of its own, which only the stop check and the rebuild delay read.
- **Test:** `test_stop_does_not_count_on_a_disk_that_hangs_repeatedly`, expected to fail.
