# A feed page had one large event of each shard, outside every budget

Found by an independent model tester.

- **Symptom.** With 64 shards and events of 1 MB, a page had 64 MiB. The mirror's target refused it for good, and 60 consumers took a node to 1.4 GiB.
- **Cause.** Each reply has one row even beyond its share, and the gateway kept every reply. Its budget counted pages, not bytes.
- **Fix.** A page keeps at most 8 MiB of rows, and reserves them first. A reply that does not fit is dropped, and its position stays.
  JSON has at most six times a row's size, so a page fits in a request body.
- **Cost.** A dropped reply is read again. If the node's pages exceed 96 MiB, a large page is shorter or gets a 429.
- **Test.** `ChangeReaderTest`.
