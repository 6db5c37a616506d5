# A field's index kept the hash of an erased value

Found by an independent model reviewer.

- **Symptom.** After `erase --wait`, a guessed phone number could be confirmed from a node's index files.
- **Cause.** A field's postings name no part, so the rewrite of a part did not remove them.
- **Fix.** The purge's last stage merges all runs without the postings of every shipment that has an erasure. The parts that still have rows of
  those shipments lose their coverage in the same step, and are indexed again. If the merge fails, the index starts empty.
- **Cost.** `erase --wait` rewrites each field's index on the nodes that have new erasures, seed a replica, or have restarted since the last purge, and on all
  once any replica has moved: a tester found the hash on a node that had held the shard only between two purges. At
  2.5 TB that takes at least 11 minutes an index, by calculation. Until the affected parts are indexed again, queries scan them.
- **Test.** `test_purge_removes_the_hashes_of_erased_values`.

| option | why it was not built |
|---|---|
| Rebuild the index | All replicas of the shard would scan for the whole build, after each purge. |
| Drop a posting if an erasure covers its days | It misses the erasure's own day, and a retraction, whose value another event of the shipment may share. |
| A keyed hash | The key would be on the same disk. |
