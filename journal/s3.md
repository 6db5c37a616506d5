# Backups in S3, and partial restores

## Problem

A backup needed one file system on every node. The protocol of [backup-integrity.md](backup-integrity.md) rests on
renames: stage a file, check the lock, rename it. S3 has no rename.

## One protocol for both

| option | outcome |
|---|---|
| A `FileSystem` over S3, whose rename is a copy and a delete | My first plan, since no backup code would change. Not built: a part was renamed twice and written with overlapping offsets, a versioned bucket would keep every staged copy, and a copy that has started is not stopped by the removal of its source. |
| `PutObject` under the final key | Atomic, but a paused node can publish after a prune. A part of 128 MiB would be in memory. Not built. |
| A staged file is an incomplete multipart upload | Chosen. The completion is the rename, and the abort is the removal. `test_delayed_completion_publishes_nothing_after_a_forced_prune` holds a completion in a proxy to show that. |

`BackupStorage` has the seven operations that differ. Reads, listings and lock files go through `FileSystem`, so the part
readers, the salvager, the catalog and the deletion are unchanged. A small file costs three requests instead of one.

A listing of uploads shows no metadata, so the end of a backup aborts all of them. A late abort then hits the next
backup, whose task gets a retryable error. If the response to a completion is lost, the repetition may get `NoSuchUpload`.
The object's size cannot show who wrote it, since a repair replaces a file by one of equal size, so each upload carries a token.

A deletion cannot make its request depend on its lock. [part-generations.md](part-generations.md) has the loss that this caused.

## What S3 documents

| assumption | source | consequence |
|---|---|---|
| `CompleteMultipartUpload` can fail within a 200, after whitespace. | API reference | Every XML response is checked for `Error`. |
| A chunk in flight may outlive an abort. | API reference | The writer aborts again, and so does the next backup or prune. |
| `If-None-Match: *` gives 412, or 409 in a race. | User guide | The first means "exists", and the second is repeated. |
| `DeleteObjects` takes 1,000 keys, needs `Content-MD5`, and reports errors by key. | API reference | A failed key is deleted singly. |
| A `HEAD` has no error body. | HTTP | Opening is a `GET` of 4 KiB, which tells `NoSuchBucket` from `NoSuchKey`. A 404 without a code is never "missing". |

None of this ran against Amazon S3. SeaweedFS 4.18 gives 416 for a range of an empty object, 412 for the condition, and no
`NextKeyMarker` in a listing of uploads.

## libcurl 7.88

I recomputed the signatures of nine requests to a loopback server.

| request | signature |
|---|---|
| Unsorted parameters, `?uploads` without `=`, an unescaped `/` in a value, or `+` in the path | Wrong: it signs the target as it is. `FormatTarget` makes it canonical. |
| With `Expect:` suppressed | Wrong: it signs the header that it does not send. So the header stays, with a wait of 100 ms. |
| With `x-amz-content-sha256` | Right, and it hashes nothing itself. It does not add the header, which S3 requires. |

The tests' proxy verifies the signature and both body hashes of every request.

Preloading libcurl beside gRPC and librdkafka raised the CPU time of an empty process from 16.2, 14.1 and 16.3 ms to 28.0,
25.8 and 24.2 ms (100 starts each, alternately, on a busy machine). It brings GnuTLS, Kerberos and LDAP. So it is loaded
with `dlopen` at the first request. Expat is linked.

## Requests

At 30 ms each, one request for each part would take the commit of a million parts eight hours. Presence is now checked
in sorted groups of 256, which one page of a listing usually answers, and a deletion sends 1,000 keys at once. The part readers
kept no file open between chunks; they now do, and an object is read in aligned windows that grow to 4 MiB.

The 60 s timeout of a job exists because a file system can hang. A request has its own, and reading years of erasure
files can take longer, so a job in a bucket gets an hour.

One shard of 444 MiB in 23 parts, SeaweedFS on the same disk, one run each at a load average of 40 to 100 on 32 cores. Seconds:

| | directory | bucket | through a Python proxy that adds 30 ms (requests) |
|---|---|---|---|
| backup | 2.2 | 3.9 | 8.1 (218) |
| the next backup | 0.35 | 0.40 | 2.2 (56) |
| `list` | 0.04 | 0.04 | 0.24 (6) |
| `verify` | 0.56 | 1.35 | 2.5 (250) |
| restore | 4.3 | 4.9 | 7.2 (228) |
| restore of one shipment | 0.25 | 3.8 | 8.3 (140) |
| `delete` | 0.14 | 0.14 | 1.4 (39) |

The nodes' CPU time was 1.4 to 1.6 s for each backup. The worst gap is the shipment: it reads the parts that have its hash
one after the other, with about six dependent requests for each.

## The flags of `backup` and `restore`

If they reached the nodes, any admin key could make a node read a file and sign requests to another host with its
contents. So the nodes use only their own settings, and the flags check the location from the command's machine.

## Partial restores

A filter skips the parts outside its period by their manifest entries, and narrows the hash range to one hash for a
shipment. A part that it selects whole is still attached.

A restore proves its completeness by its row count, which is unknown for a filter without reading the skipped parts'
indexes. The errors of files are lost when a node restarts between two reports. A partial restore therefore counts them in
its checkpoint, beside the position that has passed them.

## Not done

- Virtual-hosted URLs, an HTTP proxy, and server-side encryption headers.
- Object Lock needs `Content-MD5` on every upload, and would refuse the removal of locks.
- After a split, a backup counts the rows of each shared part from its index in the bucket, one part at a time.
