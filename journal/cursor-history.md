# A history id in page cursors, beside release 4.0

A page cursor ended with a cluster id and a log index. A rolled-back log reuses indexes, so the cursor needs the history id that tokens
have. Release 4.0 refuses a cursor with a further word, and runs beside 4.1 in the same cluster version.

| option | verdict |
|---|---|
| Wait for cluster version 5. | It leaves a wrong answer. |
| Put the id where 4.0 ignores it. | 4.0 uses each word. Only the letter case of the digits is free, and a cursor need not have enough letters. |
| Refuse a cursor whose own event is absent. | It misses a rollback that kept that event, and a scan's event may have been erased. |
| Append the id while no node has registered with 3.x or 4.0, apart from drained and empty ones. | Chosen. Every node accepts both forms, and the topology already has each binary version. |

The first version counted replaced nodes too, so one that was switched off under 4.0 disabled the check for good.

What remains is a cursor that was issued before a node returned to 4.0. That node gives it a 400, and accepts it without its last 16 characters.

The cursor's record is a second field of `ReadOptions`. Using only the later of it and the token would miss a lost cursor beside a new
token, and a lost token beside a new cursor.

For positions older than a node's 1,024 runs, asking the coordinator for each one needs a new request and makes such reads depend on it.
The coordinator has every run, so it now sends them all to a node that has none of the recent ones. That needs no new field.
