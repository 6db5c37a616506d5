# The unsent file of a mapped pipe reversed equal times

Found by an independent model tester.

- **Symptom.** After its ingest, `delivered` preceded `out_for_delivery`.
- **Cause.** A mapping puts an invalid event's piece first, and each piece saved its whole payloads.
- **Fix.** A batch's payloads are saved once, in their order.
- **Cost.** None.
- **Test.** `SavesMappedPayloadsOnceAndInTheirOrder`.
