# A client wrote to another cluster at a reused address

Found by an independent model tester.

- **Symptom.** 15 to 20 of 60 acknowledged events of the Python client were only in the other cluster. The commands had the same flaw for a reused endpoint, and `mirror` noticed only after it had written a page.
- **Cause.** No request named its cluster.
- **Fix.** Responses have `Waybill-Cluster`. Both clients keep the first value and send it, and a node refuses another with a 421, before it checks the key. The Python client also accepts an answer from a discovered address only with that header.
- **Cost.** 35 bytes in each request and response. After a failover behind one address, running clients need a restart. The Python client discovers no node before 4.1, and such a node does not check the header.
- **Test.** `test_no_write_goes_to_another_cluster`, `test_discovered_address_must_prove_its_cluster`.
