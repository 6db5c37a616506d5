# Keys that are limited to events and fields

## Problem

Any read key saw every customer. A limited key must learn nothing of other events or fields, on any route, and a
cluster must hold one key for each of 10,000 customers. The limit was 256, because each change logged the whole set.

## Where the limit is enforced

| option | result |
|---|---|
| The gateway filters the rows that it gets. | A page's cursor and `has_more` would follow hidden rows, and `latest` would need a timeline for each shipment. Not built. |
| Every read becomes a query with the key's conditions. | One filter, but a customer's lookup would wait in the queries' scheduler. Not built. |
| A hidden row counts as erased, in the scans of a part. | It would disable the recent rows and the cached matches, or add the key to each. Not built. |
| **The conditions travel in `ReadOptions`.** | Chosen. `LoadReadOptions` adds them to every read, and so to the queries that a gateway makes to word a warning or an error. A replica applies them with the `RowFilter` of a query. |

- **Deny by default.** A limited key has a role of its own, which includes no other. A route accepts it only by naming that role.
- **Release 3** gives an unknown role no right, refuses to store one, and reads no bucket. Creation also needs cluster version 4.
- **Only lists of strings.** A number or a range can be ambiguous, and that error quotes the value of an event.
- **One rule for names.** A query reads `Status` for `status`, and the key `a.b` for the path `a.b`. So a name in a query and a key in an event
  pass the same test, and whatever a query can read is also shown. `.a` is refused, since it can select the empty key.
- **Cursors are encrypted.** A cursor has an unkeyed digest of the whole event, against which a client could try values of a hidden
  field, and the log's index. The read is the cipher's associated data, because the parser of another read's cursor would quote the plaintext.
- **An export's cursor** is computed by the client. The gateway finds its event among the visible ones, and only then asks for the
  page, so a right guess of a hidden event gets the answer of a wrong one. Unlike another key's, this cursor is refused if its event
  or an earlier tie has been retracted.

Response times remain observable. [An export's chunks](bugs/export-chunks-show-hidden-data.md) follow the visible bytes.

## The size of a page

A page ended at 4 MiB of whole rows, so its length showed the size of the hidden fields. So did the 413 of a large `latest` request.

| option | result |
|---|---|
| A fixed row count that fits the largest events | Four events a page. |
| The gateway reads on until the visible bytes fill a page | The page would span versions, and could have a retracted event and its replacement. |
| **The replicas remove the hidden fields** | Chosen. The order and the cursors need the tie breaker of the whole row, so a response carries those. |

A replica of release 4.0 returns whole rows, and the gateway then computes the tie breakers as before.

## Storing 10,000 keys

As messages in the topology, each creation would log and send over 1 MB, a checkpoint page and a recovery's first record would pass etcd's
request limit, and each of the many copies of a topology would allocate for every key. So the keys are packed into 256 buckets. A record, a delta and a checkpoint page
carry one bucket, and a recovery writes a record for each. A node still stores and copies all of them at each change of the topology.

The first test with 100 concurrent creations never finished. Each takes a record, and those that had waited 600 ms counted as a failure of etcd, so
the coordinators kept taking over from each other. Key changes now wait in an admission queue, one at a time. 10,000 creations, a restart and a recovery then took
111 s on a busy machine, on tmpfs.

Keys that carry their own signed limit would need no storage, but could not be listed, and would change the key's format. Not built.

## The test

Random reads with a limited key must return, byte for byte apart from cursors, what a second cluster with only the visible events and
fields returns, errors and warnings included.
