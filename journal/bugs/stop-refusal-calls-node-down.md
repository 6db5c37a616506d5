# A refusal to stop called a running node down

- **Found:** By an independent model tester.
- **Symptom:** Asked through a node behind a cut link, `safe-to-stop` said that the other end "is down".
- **Cause:** Any node that did not answer the check counted as down.
- **Fix:** If the node sends heartbeats and a link to it is down, the refusal says so. It remains a refusal,
  since the caller cannot know that the node is not stopping; another node can approve. A link from a
  spare is not monitored, so for any other node with a recent heartbeat it names both possible causes.
- **Test:** `test_refusal_behind_a_cut_link_does_not_call_a_running_node_down`.
