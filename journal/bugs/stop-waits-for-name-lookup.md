# A stopping server waited for a name lookup

- **Found:** By an independent model tester.
- **Symptom:** With silent name servers, a node or a coordinator exited 18 s after SIGTERM.
- **Cause:** The destructors join the threads that run the lookups.
- **Fix:** The process exits a second after its event loop has ended, whatever the destructors wait for.
  A later tester found the same wait in the lookup of `--listen`, so a signal before the loop runs ends it at once.
- **Cost:** None; nothing is stored after that point.
- **Test:** `test_server_stops_while_its_name_server_is_silent`.
