# A refusal of `safe-to-stop` could hide a cut link

- **Found by:** `test_blocked_connections`, which failed in two of eight runs.
- **Symptom:** Through the node whose link was cut, the refusal said that its peer was down.
- **Cause:** The reasons from the present answers replaced those from the status, and the command picks
  a node at random.
- **Fix:** If the status refuses already, a node with a reported cut link is not called. Listing both
  sets of reasons was tried first, and named each shard twice.
- **Tests:** `test_blocked_connections`, which now also asks through that node.
