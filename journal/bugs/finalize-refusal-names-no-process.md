# A refused finalize did not name a node that had just been rolled back

- **Found:** By `test_either_finalize_or_a_rollback_wins`, once in CI.
- **Symptom:** `upgrade finalize` said only "the endpoint runs an older binary". Aimed at a starting node of release 1,
  3 of 72 commands did so.
- **Cause:** A node answers HTTP before it registers. The command read the cluster status once, and that still had
  the node's previous binary. For the same reason, a committed finalize whose reply was lost was reported as refused
  if its retry reached such a node.
- **Fix:** After the answer of an older binary, the command polls the status until the race is decided. The
  registration gives the usual refusal. With the new cluster version it repeats the request. After `--timeout` it names
  the endpoint's address. It sends no finalize meanwhile, because that could overtake the rollback.
- **Tests:** `test_finalize_names_an_old_node_that_answers_before_it_registers`,
  `test_committed_finalize_succeeds_although_its_retry_reaches_an_old_node` and
  `test_finalize_names_the_address_of_an_old_node_that_never_registers`.

The other outcomes of the race needed no change:

| outcome | result |
|---|---|
| The old node does not listen yet, exits during a request, or answers 503. | The client retries on the next endpoint. |
| The old binary registers between the gateway's check and the commit. | The coordinator repeats the check, and names it. |
| An old coordinator gets the request. | The gateway answers 503, and the client retries. |
