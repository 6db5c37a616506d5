# A limited key could not resume an export where other keys could

Found by an independent model tester.

- **Symptom.** A valid cursor got a 400 if its shipment had been erased, or if its ties so far exceeded 4 MiB.
- **Cause.** The gateway finds the stored event of such a cursor by its tie count, and read only one timeline page for that.
- **Fix.** It follows the pages, and resumes at the cursor's time if the key sees no event there. That read is as fresh as the export's own.
- **Left.** After a retraction among the cursor's ties, a limited key still needs the 32 zeros. Only the retracted events show whether
  its count is right, and the key may not learn of hidden ones.
- **Cost.** The lookup is `strong`.
- **Test.** `test_export_resumes_after_an_erased_shipment_and_within_large_ties`.
