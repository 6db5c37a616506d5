# A node that could not store a part downloaded it without end

- **Found by:** an independent model tester.
- **Symptom:** With an unwritable `parts/`, a node flooded its peers with fetches.
- **Cause:** A local write error counted as the donor's, so the node tried each donor, and again after 50 ms.
- **Fix:** Such an error ends the attempt. The part is retried after 1 s, doubling up to 16 s. Large and bulk
  transfers keep their slots meanwhile, which bounds the traffic of a backlog.
- **Cost:** A part arrives up to 16 s after the repair. Large parts that always fail can delay other ones.
- **Test:** `test_node_that_cannot_store_a_part_backs_off`.
