# One page of a scan had a retracted event and its replacement

Found by an independent model tester.

- **Symptom.** Beside a client that corrects one event continuously, 41 to 47 of 60 pages had two of its revisions.
- **Cause.** A shard with more than its share of the page is asked again. The gateway added the second reply to the first, which is right only while no row can disappear.
- **Fix.** The second reply replaces its range's rows. The end key stays, since other shards' rows beyond it are gone. If the page is then
  short of rows, it is read again with a whole page from each shard, which needs no second round.
- **Cost.** That third round, after a removal within a page's two rounds.
- **Test.** `RepeatedReadReplacesTheEarlierRowsOfItsShard`.
