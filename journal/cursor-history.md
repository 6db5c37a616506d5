# A history id in page cursors, beside release 4.0

A page cursor ended with a cluster id and a log index. A rolled-back log reuses indexes, so the cursor needs the history id that tokens
have. Release 4.0 refuses a cursor with a further word, and runs beside 4.1 in the same cluster version.

| option | verdict |
|---|---|
| Wait for cluster version 5. | It leaves a wrong answer. |
| Refuse a cursor whose own event is absent. | It misses a rollback that kept that event, and a scan's event may have been erased. |
| Append the id while no node has registered with 3.x or 4.0. | Built first. A replaced node of 4.0 disabled it for good, and after that fix the gate's rollback test failed: the first node that returns to the old release refuses the cursors in flight. |
| Put the id into the letter case of the digits, which the earlier releases ignore. | Chosen. It needs no knowledge of the other nodes, and also protects a mixed cluster. |

A cursor has a varying number of letters, so a replica compares as many bits as it has. With the 48 or more random digits of the tie breaker and the
cluster id, a lost history passes with a probability of about (13/16)^48 = 5e-5 or less, by calculation. A cursor in lower case is not checked.

The cursor's record is a second field of `ReadOptions`. Using only the later of it and the token would miss a lost cursor beside a new
token, and a lost token beside a new cursor.

For positions older than a node's 1,024 runs, asking the coordinator for each one needs a new request and makes such reads depend on it.
The coordinator has every run, so it now sends them all to a node that has none of the recent ones. That needs no new field.
