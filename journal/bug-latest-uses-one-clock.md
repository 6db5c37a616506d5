# Latest depended on one node's clock

- **Found:** By an independent model tester.
- **Symptom:** Through a node whose clock was an hour behind, `latest` omitted writes that the token
  covered.
- **Cause:** The default `to` came from the wall clock of the gateway.
- **Fix:** A periodic sync reply carries the median of the nodes' clocks once most have reported. A node
  uses it instead of its own time, and advances it with its monotonic clock.
- **Cost:** One field in the reply. Until its first such reply, as under an older coordinator, a node has
  only its own clock.
- **Test:** `test_latest_clock.py`.
