# A large quarantine could not be listed

- **Found by:** an independent model tester, by reading.
- **Symptom:** Above about 100,000 entries on a node, the quarantine commands took that node for
  unreachable.
- **Cause:** One message of at most 32 MiB carried the whole list.
- **Fix:** The gateway asks for pages of 10,000. A purge of more entries than that omits their paths and
  details from its reply, which then has room for about 300,000.
- **Second cause:** On a busy machine the test failed now and then. In the run that was examined, the node had missed a
  probe while it built a page. The gateway now repeats such a call.
- **Regression:** A second model tester found that two dead nodes then made the list time out. The nodes
  were asked one after the other, and each retry had a reconnection window of its own. They are now asked
  at once, and the retries of a page end 1.5 s after its first failure.
- **Cost:** The list takes about 3 s while any nodes are down.
- **Test:** `test_list_works_beyond_the_frame_limit`, `QuarantineListTest`.
