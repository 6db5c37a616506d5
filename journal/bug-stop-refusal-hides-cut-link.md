# A refusal of `safe-to-stop` could hide a cut link

- **Found by:** `test_blocked_connections`, which failed now and then.
- **Symptom:** Through the node whose link was cut, the refusal said only that its peer was down.
- **Cause:** The reasons from the present answers replaced those from the status, and the command picks
  a node at random.
- **Fix:** The refusal lists both. It still calls a process down that does not answer the asking node.
- **Tests:** `test_blocked_connections`, which now also asks through that node.
