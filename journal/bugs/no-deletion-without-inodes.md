# A node without free inodes deleted no expired part

**Symptom.** An independent model tester found that `retention set` freed nothing on a file system with
free bytes and no free inode.

**Cause.** Deletions had been made to wait for the journal's sync, unless the free bytes were below the
reserve. The journal's rewrite needed the inode that a deletion would free.

**Fix.** A journal write that fails for a lack of any resource permits the deletion too.

**Cost.** None.

**Test.** `test_expired_part_is_deleted_without_a_free_inode`.
