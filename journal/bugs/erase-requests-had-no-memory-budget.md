# Erase requests collected future events outside every budget

Found by an independent model tester.

- **Symptom.** 40 concurrent dry runs, for shipments with 57 MiB of future events, took a node to 2.4 GiB.
- **Cause.** Each request held up to 64 MiB of rows without a reservation, and rendered them on the event loop.
- **Fix.** The rows are reserved from the budget of `latest` requests, and a worker renders them or makes their retractions.
- **Cost.** Concurrent large erasures, and large `latest` requests beside them, can get a 429.
- **Test.** `FutureEventsOfErasuresShareThatBudget`.
