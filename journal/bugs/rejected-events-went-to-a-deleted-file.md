# Kafka offsets passed rejected records that no file had

Found by an independent model tester.

- **Symptom.** After `rm` of the rejects file, later records were written to the deleted file and committed.
- **Cause.** The file was opened once. The same held for `waybill-rejected-*`.
- **Fix.** Both are created again when they are gone.
- **Cost.** Three system calls for each rejected event.
- **Test.** `test_deleted_file_of_rejected_records_is_created_again`.
