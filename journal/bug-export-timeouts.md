# `export` waits too briefly for a slow page, and too long for absent nodes (open)

- **Found:** By an independent model tester.
- **Symptom:** A page that took 28 s on every node failed the command. With all nodes down, `--timeout 10` took 20 s.
- **Cause:** The attempt that is abandoned for the next endpoint counts toward `--timeout`. That is a cost of
  `bug-stalled-export-tries-one-endpoint.md`, which stays fixed because one stalled node is the likelier fault. And
  `StreamExport` starts its timeout only after `FetchBody` has retried for the same time.
- **Not fixed:** No code was tried.
- **Tests:** Both in `test_known_issues_export.py` are expected to fail.
