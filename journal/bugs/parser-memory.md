# Compressed batches took eight times their budget

Found by an independent model tester.

- **Symptom.** 300 gzip requests with one event of 900 KB grew a node to 700 MiB.
- **Cause.** Each waiting parse kept the buffers of its `EventParser`, which no reservation covered.
- **Fix.** A step frees them if they exceed 16 KiB, so only running steps have any. The peak was then 231 MiB.
- **Cost.** A batch of large events allocates them once per step.
- **Test.** `test_many_compressed_batches_with_a_large_event`.
