# What a client accepts as evidence

## Problem

Testers showed three losses with one shape: a client took the absence of an error for proof. A write to a reused address was
acknowledged by another cluster (15 to 20 of 60 events), a cursor passed lines in a kernel buffer (160 of 200), and a Kafka offset
passed deleted records (48,000 of 100,010). The options below were compared by reasoning; only the chosen ones were built, and no cost was measured.

## Which cluster has answered

| option | result |
|---|---|
| Fetch the routing map only from the endpoints. | A discovered address can still be reused between two fetches, and so can an endpoint. |
| Compare the cluster id in a write's token. | It needs no new header, but the other cluster has then stored the events or the erasure, and reads have no token. |
| **A header in both directions.** | Chosen. A node refuses before it acts, and an `ingest` key, which may read nothing, learns the id from its first write. |

An older node neither sends nor checks the header. So the Python client trusts a response without it only from an endpoint. A client now
stays with its first cluster, also through a failover behind one name; its tokens were invalid there already.

## What has been delivered

An empty pipe proves that the bytes were read, not that they were processed, and holding the cursor back by a page proves no more. So the
manual's first recipe writes a file, whose sync is proof. The first version also failed for a file that never had a name, which a parent
process may pass; only the loss of a name is a deletion.

## What Kafka has deleted

`auto.offset.reset=error` would report each reset exactly, but stops the partition, also for every new group. A jump in the offsets alone is
normal under compaction and transactions. So a gap is a jump from below the partition's first offset, which each fetch reports.

## Exact numbers in Python

Returning `Decimal` for every fraction breaks all arithmetic with floats. Returning it only where a float would round was the first fix, and was
worse: sums of ordinary floats failed on some data only. A subclass of `float` that keeps its text changes no working program.
