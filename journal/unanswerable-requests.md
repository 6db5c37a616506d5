# Requests that cannot be answered rightly

Each of these had an answer that was usually right, and no way to tell when it was not. They are now refused, with the remedy.

## An export over HTTP/1.0

The body ends with the connection, so whole lines before a crash equal a shorter export. A reset shows only on the last hop, and
nginx, whose default is HTTP/1.0, turned it into a normal end. A trailer line was rejected, since every NDJSON client would
have to skip it. The end byte of `Waybill-Progress` exists already, so HTTP/1.0 now needs that header.

## A cursor without a token

A cursor of cluster version 1 or 2 names no cluster. In a restored one, its position could be before events that the first
page had returned. No serving cluster issues such a cursor any more, so all of them are refused.
